// The breaches that a run has reported. Its record keeps them, since their evidence may go: the disks change,
// and a kill takes the record's last moments.
#pragma once

#include "verify/verdict.hpp"

namespace kestrel::verify {

std::vector<std::uint8_t> save_findings(const Findings& findings);
Findings load_findings(ByteSpan saved);

// Adds each check that failed then and has not failed now. No count of breaches ends up lower than it was.
void add_reported(const Findings& reported, Findings& findings);

}  // namespace kestrel::verify
