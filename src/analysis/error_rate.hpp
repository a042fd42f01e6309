// How often random errors take a vehicle past the k that is proved.
#pragma once

#include "analysis/faults.hpp"

namespace kestrel::analysis {

// Times a second.
struct Excesses {
  double one_bus = 0;
  double two_buses =
      0;  // "all": both at once, which is what it takes to leave the bound. "crashes": together.
};

// Each frame fails independently with the chance `error_rate`, on each bus.
Excesses excesses(const Faults& faults, Nanos window, double frames_per_second, double error_rate);

}  // namespace kestrel::analysis
