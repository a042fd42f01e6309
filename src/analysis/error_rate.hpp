// How often random errors take a vehicle past its declared k.
#pragma once

#include "vehicle/vehicle.hpp"

namespace kestrel::analysis {

// Times a second.
struct Excesses {
  double one_bus = 0;
  double two_buses = 0;  // both at once, which is what it takes to leave the bound
};

// Each frame fails independently with the chance `error_rate`, on each bus.
Excesses excesses(const vehicle::Bound& bound, double frames_per_second, double error_rate);

}  // namespace kestrel::analysis
