// Babblers that repeat any recent frame.
#pragma once

#include "sim/simulation.hpp"

namespace kestrel::campaign {

// Makes some of the job's babblers such, or with `always` all of them, and then adds more. Its draws are its
// own, so a seed's other faults stay as they are.
void vary_babblers(sim::Job& job, bool always, std::uint64_t seed);

}  // namespace kestrel::campaign
