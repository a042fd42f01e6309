#include "analysis/recovery.hpp"

namespace kestrel::analysis {

// A retransmission, a slow frame that slips in, a recall and its answer.
Nanos omission(const Rounds& rounds) {
  const protocol::core::Timing& timing = rounds.plan.timing;
  return kErrorBits * timing.bit + 4 * timing.frame + rounds.worst_frame(8) + timing.hold;
}

// Silence, promises that report votes, a recall and another proposal.
Nanos failed_node(const Rounds& rounds) {
  const protocol::core::Timing& timing = rounds.plan.timing;
  return timing.hold + rounds.plan.majority() * (rounds.gap + rounds.worst_frame(8)) + rounds.length();
}

}  // namespace kestrel::analysis
