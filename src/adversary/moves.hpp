// Small changes to a scenario, aimed at the frames that its last run really sent.
#pragma once

#include "adversary/trial.hpp"
#include "vehicle/random.hpp"

namespace kestrel::adversary {

// Adds, moves or drops a fault, within the budget.
vehicle::Scenario mutate(const vehicle::Vehicle& vehicle, const Budget& budget, const Trial& trial,
                         vehicle::Random& random);

// The scenario without each of its faults in turn.
std::vector<vehicle::Scenario> simplifications(const vehicle::Scenario& scenario);

}  // namespace kestrel::adversary
