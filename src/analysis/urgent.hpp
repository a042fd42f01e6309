// Delivery times of the classes that start a round of their own, with worst-case stuffing.
#pragma once

#include "analysis/recovery.hpp"

namespace kestrel::analysis {

// From rank 1, and without the late flag's margin.
std::vector<StreamBound> urgent_bounds(const Rounds& rounds, Faults faults);

}  // namespace kestrel::analysis
