#include "protocol/core/group/dismisser.hpp"

namespace kestrel::protocol::core {

Nanos Dismisser::poll(bool first) {
  const Timing& timing = context_.timing;
  const Roster& roster = machine_.roster();
  const bool needed = first && roster.beaters() == 0 && roster.overdue(context_.plan) != 0;
  const Nanos from = needed ? pacer_.dismisses_from() : kNever;
  if (context_.now < from) {
    if (std::exchange(watches_, false)) transmitter_.cancel(Kind::dismissal);
    return from;
  }
  watches_ = true;
  // It would be too late to take back after the last life-sign. So it waits for a slower frame or an idle
  // bus, for as long as it can, or after two errors for as long as it takes.
  const bool slot_is_over = line_.last_hurried() == kLongAgo && line_.last_error() < line_.last_heard() &&
                            line_.last_heard() >= pacer_.passed_at() + timing.lull;
  const Nanos grid = pacer_.next_beat();
  const bool held_up = line_.last_error_but_one() >= grid - timing.beat;
  const Nanos latest = std::min(held_up ? kNever : grid - last_notice(timing), line_.idle_at());
  if (!slot_is_over && context_.now < latest && !transmitter_.has(Kind::dismissal)) return latest;
  transmitter_.want(Kind::dismissal, machine_.dismissal());
  return kNever;
}

// A goodbye can wait for the next beat's vouches too, if silence would have been no quicker, unless the log
// has lately stood still.
Nanos Dismisser::vouch_by(Kind cause, NodeSet removed, Nanos at) const {
  const Nanos next_round = std::max(at, pacer_.next_beat() + context_.timing.lead);
  if (cause == Kind::dismissal) return next_round;
  bool waits = pacer_.dismisses_from() != kNever;
  for_each_node(removed, [&](NodeId node) {
    const int aged = context_.plan.seats_in(only(node)) != 0 ? 1 : 0;  // even though it has said goodbye
    waits &= machine_.roster().silent(node) - aged < context_.plan.quiet_beats;
  });
  return waits ? next_round : at;
}

}  // namespace kestrel::protocol::core
