// Plain CAN: one 11-bit frame for each message, in the order of classes and then of the file.
#pragma once

#include "analysis/analysis.hpp"

namespace kestrel::analysis {

Analysis analyze_native(const vehicle::Vehicle& vehicle, int omissions);

}  // namespace kestrel::analysis
