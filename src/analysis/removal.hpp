// From a node's failure to the view without it.
#pragma once

#include "analysis/recovery.hpp"

namespace kestrel::analysis {

// Of one node, even if the bound allows for none.
StreamBound removal_bound(const Rounds& rounds, Faults faults);

}  // namespace kestrel::analysis
