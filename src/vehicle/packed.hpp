// A vehicle as it lies in memory, for another process of this version on this machine. To parse the file of
// 2,000 streams takes fifty times as long, and each program would have to.
#pragma once

#include <string>
#include <string_view>

#include "vehicle/vehicle.hpp"

namespace kestrel::vehicle {

std::string pack_vehicle(Vehicle vehicle);
// It checks only the lengths, and throws InputError.
Vehicle unpack_vehicle(std::string_view bytes);

}  // namespace kestrel::vehicle
