// A vehicle as C++ constants, for an application in firmware.
#pragma once

#include <string>

#include "vehicle/vehicle.hpp"

namespace kestrel::deploy {

// A header that defines plan::kVehicle. It has no programs or signals.
std::string to_source(const vehicle::Vehicle& vehicle);

}  // namespace kestrel::deploy
