// The default protocol on stock adapters, where each frame costs its node a round trip.
#pragma once

#include "analysis/analysis.hpp"

namespace kestrel::analysis {

Analysis analyze_stock(const vehicle::Vehicle& vehicle, const deploy::CoreLayout& layout, Faults faults);

}  // namespace kestrel::analysis
