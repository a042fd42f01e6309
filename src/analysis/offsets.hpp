// Searches for offsets under which a vehicle is proved.
#pragma once

#include "analysis/analysis.hpp"

namespace kestrel::analysis {

// The vehicle with such offsets and no other change, or nothing if none were found. It changes few, and tries
// first to keep all that are given. The same input always gives the same result.
std::optional<vehicle::Vehicle> with_proving_offsets(const vehicle::Vehicle& vehicle,
                                                     std::string_view protocol, const Faults& faults);

}  // namespace kestrel::analysis
