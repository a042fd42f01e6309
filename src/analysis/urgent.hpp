// Delivery times of the classes that start a round of their own, with worst-case stuffing.
#pragma once

#include "analysis/analysis.hpp"
#include "analysis/rounds.hpp"

namespace kestrel::analysis {

struct Faults {
  int omissions = 0;  // in each window
  int crashes = 0;
};

// By rank.
std::vector<StreamBound> urgent_bounds(const Rounds& rounds, Faults faults);

}  // namespace kestrel::analysis
