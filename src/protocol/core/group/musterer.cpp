#include "protocol/core/group/musterer.hpp"

#include "protocol/core/codec/control.hpp"

namespace kestrel::protocol::core {

void Musterer::begin() {
  count_ = {.open = context_.plan.musters.nodes != 0 && machine_.roster().slot() == 0 &&
                    machine_.roster().view() != 0};
  suspects_ = checked_ = 0;
}

void Musterer::on_beat(NodeSet doubted) {
  const Plan& plan = context_.plan;
  const Roster& roster = machine_.roster();
  if (roster.slot() >= kCallBeats) count_.open = false;
  if (roster.slot() != 0 || plan.musters.nodes == 0) return;
  beyond_cut_ = (beyond_cut_ | suspects_) & count_.on_one_cable & roster.view();
  begin();
  doubted &= roster.view();
  const NodeSet later = doubted & -(last_checked_ << 1);
  const NodeSet left = later != 0 ? later : doubted;
  checked_ = last_checked_ = left & -left;
}

// If the gates give no results, everybody sends life-signs instead.
void Musterer::on_frame(bool own) {
  const Plan& plan = context_.plan;
  second_ ^= own;
  if (!count_.open) return;
  count_.results_due = kBusCount;
  count_.missing.reset();
  if (++count_.frames > 2 * plan.musters.needed + plan.errors_in_a_row) close(plan.musters.nodes);
}

void Musterer::on_result(const can::Event& event) {
  if (!count_.open || count_.results_due == 0) return;
  if (event.working != 0) {
    const NodeSet missing = missing_in(event);
    count_.on_one_cable |= count_.missing.value_or(missing) ^ missing;
    count_.missing = missing_on_both(count_.missing.value_or(missing), missing);
  }
  if (--count_.results_due == 0 && count_.missing) vote(*count_.missing);
}

NodeSet Musterer::missing_in(const can::Event& result) const {
  NodeSet missing = 0;
  std::uint64_t answers = word_of(result.frame);
  for (NodeSet left = context_.plan.musters.nodes; left != 0; left &= left - 1, answers >>= 1)
    missing |= (answers & 1) == 0 ? left & -left : 0;
  return missing & machine_.roster().view();
}

// Either cable may be the bad one, and forge answers. But to call all that a cut cable lacks would bring
// their life-signs back. So one is ignored if it alone lacks more members than can have failed, and one of
// those has outlived a call. If both are cut, the log must sort them out.
NodeSet Musterer::missing_on_both(NodeSet one, NodeSet other) const {
  const auto is_cut = [&](NodeSet lacks) {
    return std::popcount(lacks) > most_failed() && (lacks & beyond_cut_) != 0;
  };
  const bool one_is_cut = is_cut(one & ~other);
  const bool other_is_cut = is_cut(other & ~one);
  return one_is_cut == other_is_cut ? one | other : one_is_cut ? other : one;
}

void Musterer::vote(NodeSet missing) {
  const int needed = context_.plan.musters.needed;
  for (NodeSet& missed : count_.missed_over) missing &= std::exchange(missed, missed | missing);
  if (++count_.votes < needed) return;
  const NodeSet absent = count_.missed_over[needed - 1];
  if (count_.missed_over[count_.votes - needed] == absent) close(absent);
}

void Musterer::close(NodeSet suspects) {
  count_.open = false;
  suspects_ = suspects != 0 ? suspects : checked_;
}

// The next frame starts before software can act on a result. So if the muster that is under way should close
// the count, it goes by the outcome that it expects. A wrong call costs only a few life-signs.
std::optional<NodeSet> Musterer::outcome(bool beats) const {
  if (!count_.open) return suspects_;
  const int omissions = context_.plan.musters.needed - 1;
  if (count_.results_due == 0) return std::nullopt;
  if (omissions > 0 && count_.votes == 2 * omissions) {
    const NodeSet doubtful = count_.missed_over[omissions - 1];
    if (std::popcount(doubtful) <= most_failed()) return doubtful;
  }
  // If somebody is missing after all, a slower frame slips in. That must not be a vouch for the next beat.
  const bool regular = count_.votes == omissions && count_.frames == omissions + 1;
  return regular && !beats ? std::optional<NodeSet>(0) : std::nullopt;
}

void Musterer::poll(bool beats) {
  const Plan& plan = context_.plan;
  const std::optional<NodeSet> suspects = outcome(beats);
  if (!suspects) return transmitter_.want(Kind::muster, muster_frame(plan, context_.seat, second_));
  const NodeSet named = *suspects & machine_.roster().callable(plan);
  if (named == 0 || machine_.roster().beaters() != 0) return transmitter_.cancel(Kind::muster);
  transmitter_.want(Kind::muster, call_of(plan.id(Kind::muster, 2 * context_.seat + 1), named));
}

int Musterer::events_to_come() const {
  const int frames = context_.plan.musters.needed - count_.frames;
  return count_.results_due + (frames > 0 ? frames + (frames - 1) * kBusCount : 0);
}

}  // namespace kestrel::protocol::core
