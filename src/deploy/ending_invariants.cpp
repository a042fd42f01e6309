#include "deploy/ending_invariants.hpp"

#include "protocol/core/log/pages.hpp"

namespace kestrel::deploy {

using protocol::Range;

void EndingInvariants::note_synced(const Follower& node, Position end) {
  if (end > node.frontier.safe()) synced_[node.context.self] = end;
}

const char* EndingInvariants::check_mark(const Follower& node, const protocol::core::Witness& witness,
                                         const Seen& seen) {
  const protocol::Store& store = *node.context.ports.store;
  const protocol::core::Plan& plan = node.context.plan;
  const Position end = synced_[node.context.self];
  if (end <= store.retained_from() || protocol::core::stock_from(store, end - 1).held) return nullptr;
  // Positions go back only past the limits. A disk that takes no write is still the old one.
  is_past_limit_ |= end > node.chain.given() || seen.has_failed;
  if (const protocol::core::Evidence evidence = witness.evidence(); evidence.from < end) {
    const int missing = plan.seats() - std::popcount(evidence.heard);
    is_past_limit_ |= missing + ++old_disks_[node.frontier.first()] > plan.crashes;
  }
  // A founding may hear a further computer only after this one has asked to join.
  const bool is_marked = store.witness_mark(end > node.frontier.first()).from >= end;
  return is_marked || is_past_limit_ ? nullptr : "no member's disk is a witness of what it has lost";
}

const char* EndingInvariants::check_bars(const Follower& node, Seen& seen) {
  Position& accepted_end = accepted_[node.frontier.first()];
  accepted_end = std::max(accepted_end, node.frontier.safe());
  const Range bar = protocol::core::bar_from(*node.context.ports.store, seen.bars_end);
  if (bar.first == protocol::core::kLastPosition || is_past_limit_) return nullptr;
  seen.bars_end = bar.end;
  for (auto era = std::make_reverse_iterator(accepted_.lower_bound(bar.end));
       era != accepted_.rend() && era->second > bar.first; ++era) {
    if (era->second > era->first) return "no disk bars an accepted entry";
  }
  return nullptr;
}

}  // namespace kestrel::deploy
