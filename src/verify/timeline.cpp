#include "verify/timeline.hpp"

#include <algorithm>

namespace kestrel::verify {

void Timeline::set(Nanos at, const Conditions& conditions) {
  const Step& last = steps_.back();
  if (conditions == last.conditions) return;
  at = std::max(at, kept_through_ + Nanos{1});
  steps_.push_back({at, last.conditions.within_bound ? last.last_beyond : at, conditions});
}

void Timeline::end_grace(NodeId node, Nanos at) {
  const auto before = step_at(at);
  const Step split{at, last_beyond(at), before->conditions};
  for (auto step = steps_.insert(before + 1, split);
       step != steps_.end() && !contains(step->conditions.steady, node); ++step)
    step->conditions.steady |= only(node);
}

// Changes at the very instant `from` count too: the history does not say which came first.
Conditions Timeline::combine(Nanos from, Nanos to) const {
  auto step = step_at(from - Nanos{1});
  Conditions held = step->conditions;
  for (++step; step != steps_.end() && step->since <= to; ++step) {
    held.correct &= step->conditions.correct;
    held.in_group &= step->conditions.in_group;
    held.entitled &= step->conditions.entitled;
    held.unhindered &= step->conditions.unhindered;
    held.alive &= step->conditions.alive;
    held.unpaused &= step->conditions.unpaused;
    held.established &= step->conditions.established;
    held.steady &= step->conditions.steady;
    held.reaching_disks &= step->conditions.reaching_disks;
    held.reaching_copies &= step->conditions.reaching_copies;
    held.within_bound &= step->conditions.within_bound;
    held.calm &= step->conditions.calm;
    held.group_stands &= step->conditions.group_stands;
  }
  return held;
}

Nanos Timeline::last_beyond(Nanos at) const {
  const Step& step = steps_.back().since <= at ? steps_.back() : *step_at(at);
  return step.conditions.within_bound ? step.last_beyond : at;
}

void Timeline::forget_before(Nanos at) {
  while (steps_.size() > 1 && steps_[1].since < at) steps_.pop_front();
}

}  // namespace kestrel::verify
