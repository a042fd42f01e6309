// From the first submit of a chain of streams to its last delivery.
#pragma once

#include "analysis/analysis.hpp"

namespace kestrel::analysis {

// The analysis must have every stream's bound.
StreamBound bound_of(const vehicle::Vehicle& vehicle, const vehicle::Chain& chain, const Analysis& analysis);

}  // namespace kestrel::analysis
