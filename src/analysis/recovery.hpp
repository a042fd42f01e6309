// The most that one fault adds to a round: the longest of the protocol's recoveries from it.
#pragma once

#include "analysis/rounds.hpp"

namespace kestrel::analysis {

Nanos omission(const Rounds& rounds);
// Crashed, paused or cut off.
Nanos failed_node(const Rounds& rounds);

}  // namespace kestrel::analysis
