// Changes the offsets in a vehicle file's text, and leaves its comments and layout as they are.
#pragma once

#include <string>

#include "vehicle/vehicle.hpp"

namespace kestrel::vehicle {

// `changed` is the vehicle of that text, in which some streams have gained an offset or have another.
std::string with_offsets(std::string text, const Vehicle& changed);

}  // namespace kestrel::vehicle
