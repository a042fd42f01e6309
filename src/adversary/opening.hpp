// Chooses phases: a seed and a duration under which the target's releases pile up.
#pragma once

#include "adversary/trial.hpp"
#include "vehicle/random.hpp"

namespace kestrel::adversary {

// It has no fault, unless the budget has one bus out.
vehicle::Scenario opening(const vehicle::Vehicle& vehicle, Target target, const Budget& budget,
                          vehicle::Random& random);

}  // namespace kestrel::adversary
