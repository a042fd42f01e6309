// Whether a run kept to its vehicle's [proof], by its record. The checker knows only the whole bound.
#pragma once

#include "adversary/budget.hpp"

namespace kestrel::campaign {

bool keeps_to_proof(const adversary::FaultTape& tape, const vehicle::Vehicle& vehicle);

}  // namespace kestrel::campaign
