// Worst-case times of the streams that cross a gateway: from a device to delivery, and from a submit to a
// device.
#pragma once

#include "analysis/analysis.hpp"

namespace kestrel::analysis {

// `analysis` has the streams' bounds on the main buses.
std::vector<CrossingBound> crossing_bounds(const vehicle::Vehicle& vehicle, const Analysis& analysis);
std::string assumption_about(const vehicle::Segment& segment);

}  // namespace kestrel::analysis
