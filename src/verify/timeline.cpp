#include "verify/timeline.hpp"

#include <algorithm>

namespace kestrel::verify {

void Timeline::set(Nanos at, const Standing& standing) {
  const Step& last = steps_.back();
  if (standing == last.standing) return;
  steps_.push_back({at, last.standing.within_bound ? last.last_beyond : at, standing});
}

// Changes at the very instant `from` count too: the history does not say which came first.
Standing Timeline::combine(Nanos from, Nanos to) const {
  auto step = std::ranges::lower_bound(steps_.begin() + 1, steps_.end(), from, {}, &Step::since) - 1;
  Standing held = step->standing;
  for (++step; step != steps_.end() && step->since <= to; ++step) {
    held.correct &= step->standing.correct;
    held.in_group &= step->standing.in_group;
    held.unhindered &= step->standing.unhindered;
    held.alive &= step->standing.alive;
    held.unpaused &= step->standing.unpaused;
    held.established &= step->standing.established;
    held.steady &= step->standing.steady;
    held.reaching_disks &= step->standing.reaching_disks;
    held.within_bound &= step->standing.within_bound;
    held.calm &= step->standing.calm;
    held.group_stands &= step->standing.group_stands;
    held.no_outage &= step->standing.no_outage;
  }
  return held;
}

Nanos Timeline::last_beyond(Nanos at) const {
  const Step& step = steps_.back().since <= at ? steps_.back() : *step_at(at);
  return step.standing.within_bound ? step.last_beyond : at;
}

void Timeline::forget_before(Nanos at) {
  while (steps_.size() > 1 && steps_[1].since < at) steps_.pop_front();
}

}  // namespace kestrel::verify
