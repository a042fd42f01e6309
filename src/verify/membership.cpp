#include "verify/membership.hpp"

#include <utility>

namespace kestrel::verify {

using namespace std::chrono_literals;

Membership::Membership(CheckContext& context) : context_(context) { update(); }

Membership::Onset Membership::onset(const PausingClock& clock) const {
  return {std::max(context_->situation.now(), 0ns), clock.time};
}

void Membership::on_fault(const record::Fault& fault) {
  if (fault.kind != vehicle::FaultKind::omission && fault.kind != vehicle::FaultKind::misled) {
    last_fault_ = fault;
    // Without a quorum every node counts as cut off, but this one's own fault is what it will be removed for.
    if (fault.node != kNoNode &&
        failures_[fault.node].onset.clock == context_->situation.removal_clock().time)
      failed_ &= ~only(fault.node);
  }
  update();
}

void Membership::update() {
  const Situation& situation = context_->situation;
  time_overdue_removals();
  for_each_node(situation.health().failed & ~failed_, [&](NodeId node) {
    // One fault that ends at the instant when another begins, as at a restart with the wrong plan, is no
    // break.
    if (failures_[node].ended != situation.now())
      failures_[node] = {onset(situation.removal_clock()), last_fault_};
  });
  for_each_node(failed_ & ~situation.health().failed,
                [&](NodeId node) { failures_[node].ended = situation.now(); });
  failed_ = situation.health().failed;
  const NodeSet babbling = situation.health().babbling & situation.view();
  for_each_node(babbling & ~babbling_,
                [&](NodeId node) { babbles_[node] = onset(situation.removal_clock()); });
  babbling_ = babbling;
  for_each_node(context_->vehicle.all_nodes() & ~situation.health().babbling,
                [&](NodeId node) { babbles_[node].at = kNever; });

  const Conditions& conditions = situation.timeline().now();
  const NodeSet waiting = situation.quorum_lost_at()
                              ? 0
                              : conditions.correct & ~conditions.in_group & ~situation.health().leaving;
  for_each_node(waiting & ~waiting_, [&](NodeId node) { waits_[node] = onset(situation.rejoin_clock()); });
  for_each_node(waiting_ & conditions.in_group, [&](NodeId node) {
    context_->verdict[Promise::recovery].tested |= contains(been_members_, node) || waits_[node].at > 0ns;
  });
  been_members_ |= conditions.in_group;
  admitted_ &= waiting & situation.view();
  waiting_ = waiting;
  late_back_ &= waiting;

  next_due_ = kNever;
  overdue_ = 0;
  for_each_node(failed_, [&](NodeId node) {
    judge_removal(node);
    if (failures_[node].reported && slow_to_remove(node) != 0) overdue_ |= only(node);
  });
  for_each_node(waiting_ & ~late_back_, [&](NodeId node) { judge_return(node); });
}

// No view may ever end the wait: the node can come back first, or the member that counts it can leave.
void Membership::time_overdue_removals() {
  for_each_node(overdue_, [&](NodeId node) { note_removal(failures_[node].onset, false); });
}

bool Membership::expired(const Onset& onset, const PausingClock& clock, Nanos allowed) {
  const Situation& situation = context_->situation;
  const Nanos left = allowed - (clock.time - onset.clock);
  if (left < 0ns) return true;
  // While the clock is paused, the next change of situation is soon enough to look again.
  if (clock.runs) next_due_ = std::min(next_due_, std::max(situation.now(), 0ns) + left + 1ns);
  return false;
}

// The loss of a quorum has paused the clock, so it earns no grace on top.
NodeSet Membership::slow_to_remove(NodeId node) const {
  const Situation& situation = context_->situation;
  if (situation.crosswise().unsettled()) return 0;
  const NodeSet slow =
      situation.timeline().now().members() & ~situation.recovering_alone() & counted_by_[node];
  // Brief crosswise cuts may leave a node behind the group. They give the group itself no more time.
  const NodeSet computers = context_->vehicle.computers() & situation.timeline().now().members();
  const bool group_has_it = 2 * std::popcount(computers & slow) < std::popcount(computers);
  return group_has_it ? slow & ~situation.crosswise().catching_up(situation.now()) : slow;
}

void Membership::judge_removal(NodeId node) {
  Failure& failure = failures_[node];
  const Nanos allowed = context_->vehicle.bound.removal;
  const Situation& situation = context_->situation;
  const PausingClock clock = situation.removal_clock();
  if (failure.reported || !expired(failure.onset, clock, allowed) || !clock.runs) return;
  const NodeSet slow = slow_to_remove(node);
  if (slow == 0) return;
  failure.reported = true;
  const Nanos now = situation.now();
  context_->breach(Promise::membership, "removal-time", now - 1ns, [&]() -> CheckContext::Description {
    const Nanos paused = now - failure.onset.at - (clock.time - failure.onset.clock);
    return {
        fmt::format(
            "{} failed at {}, and {} later{} was still in the view of {}", context_->name(node),
            millis(failure.onset.at), millis(now - failure.onset.at),
            paused > 0ns ? fmt::format(", {} of it in an outage or without a quorum,", millis(paused)) : "",
            context_->names(slow)),
        context_->line(failure.cause)};
  });
}

void Membership::judge_return(NodeId node) {
  if (!expired(waits_[node], context_->situation.rejoin_clock(), context_->vehicle.hardware.rejoin_time()))
    return;
  late_back_ |= only(node);
  context_->situation.on_overdue(node);
  const Nanos due = context_->situation.now() - 1ns;
  context_->breach(Promise::recovery, "rejoin-time", due, [&]() -> CheckContext::Description {
    return {fmt::format("{} was healthy and had a quorum from {}, but was not a member {} later",
                        context_->name(node), millis(waits_[node].at), millis(due - waits_[node].at))};
  });
}

void Membership::on_left(NodeId node) {
  for (NodeSet& members : counted_by_) members &= ~only(node);
}

void Membership::note_removal(const Onset& onset, bool of_babbler) {
  Verdict& verdict = context_->verdict;
  const Nanos took = context_->situation.now() - onset.at;
  verdict[Promise::membership].tested |= !of_babbler;
  if (!of_babbler) verdict.max_owed_removal = std::max(verdict.max_owed_removal, took);
  if (!of_babbler && context_->situation.timeline().last_beyond(context_->situation.now()) < onset.at)
    verdict.max_removal_within_bound = std::max(verdict.max_removal_within_bound, took);
  if (took <= verdict.max_removal) return;
  verdict.max_removal = took;
  verdict.max_removal_paused = took - (context_->situation.removal_clock().time - onset.clock);
}

void Membership::on_view(NodeSet nodes, NodeSet members) {
  for_each_node((failed_ | context_->situation.health().babbling) & ~members, [&](NodeId removed) {
    if ((nodes & slow_to_remove(removed)) == 0) return;
    if (contains(failed_, removed)) {
      note_removal(failures_[removed].onset, false);
    } else if (babbles_[removed].at != kNever) {
      note_removal(babbles_[removed], true);
    }
  });
  for_each_node(context_->vehicle.all_nodes(), [&](NodeId node) {
    counted_by_[node] = contains(members, node) ? counted_by_[node] | nodes : counted_by_[node] & ~nodes;
  });
}

NodeSet Membership::beyond_suspicion() const {
  const Timeline& timeline = context_->situation.timeline();
  const Nanos now = context_->situation.now();
  const Conditions conditions = timeline.throughout(now, now);
  return conditions.calm && context_->vehicle.hardware.promises_times()
             ? (timeline.now().members() | admitted_) & conditions.established
             : 0;
}

void Membership::on_new_view(Nanos at, NodeId node, record::Position position,
                             const record::HistoryEntry& view) {
  const NodeSet wronged = beyond_suspicion() & ~view.members();
  if (wronged == 0) return;
  on_wrong(wronged, {at,
                     "correct-removed",
                     {fmt::format("a view removed {}, which was correct", context_->names(wronged)),
                      context_->line(at, node, position, view)}});
}

void Membership::on_excluded(const record::Event& event) {
  if (!contains(beyond_suspicion() & ~admitted_, event.node)) return;
  on_wrong(only(event.node),
           {event.at,
            "correct-excluded",
            {fmt::format("{} stopped being a member although it was correct", context_->name(event.node)),
             context_->line(event)}});
}

void Membership::on_wrong(NodeSet nodes, Wrong wrong) {
  held_.push_back(std::move(wrong));
  if (context_->situation.may_be_restarting_freely()) return;
  context_->situation.on_wronged(nodes);
  judge_held(false);
}

void Membership::judge_held(bool restart_excused) {
  if (restart_excused) held_.clear();
  if (context_->situation.may_be_restarting_freely()) return;
  for (const Wrong& wrong : std::exchange(held_, {}))
    context_->breach(Promise::membership, wrong.check.c_str(), wrong.at, [&] { return wrong.description; });
}

}  // namespace kestrel::verify
