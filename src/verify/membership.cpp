#include "verify/membership.hpp"

#include <utility>

namespace kestrel::verify {

using namespace std::chrono_literals;

Membership::Membership(CheckContext& context) : context_(context) { update(); }

Membership::Onset Membership::onset() const {
  return {std::max(context_.situation.now(), 0ns), context_.situation.clock()};
}

void Membership::on_fault(const record::Fault& fault) {
  if (fault.kind != vehicle::FaultKind::omission) {
    last_fault_ = fault;
    // Without a quorum every node counts as cut off, but this one's own fault is what it will be removed for.
    if (fault.node != kNoNode && failures_[fault.node].onset.clock == onset().clock)
      failed_ &= ~only(fault.node);
  }
  update();
}

void Membership::update() {
  const Situation& situation = context_.situation;
  for_each_node(situation.health().failed & ~failed_, [&](NodeId node) {
    // One fault that ends at the instant when another begins, as at a restart with the wrong plan, is no
    // break.
    if (failures_[node].ended != situation.now()) failures_[node] = {onset(), last_fault_};
  });
  for_each_node(failed_ & ~situation.health().failed,
                [&](NodeId node) { failures_[node].ended = situation.now(); });
  failed_ = situation.health().failed;

  const Conditions& conditions = situation.timeline().now();
  const NodeSet waiting = situation.quorum_lost_at() ? 0 : conditions.correct & ~conditions.in_group;
  for_each_node(waiting & ~waiting_, [&](NodeId node) { waits_[node] = onset(); });
  waiting_ = waiting;
  late_back_ &= waiting;
  held_up_by_disks_ = situation.restart_lacks_disks() ? waiting : held_up_by_disks_ & waiting;

  next_due_ = kNever;
  for_each_node(failed_, [&](NodeId node) { judge_removal(node); });
  for_each_node(waiting_ & ~late_back_, [&](NodeId node) { judge_return(node); });
}

bool Membership::expired(const Onset& onset, Nanos allowed) {
  const Situation& situation = context_.situation;
  const Nanos left = allowed - (situation.clock() - onset.clock);
  if (left < 0ns) return true;
  // While the clock is paused, the next change of situation is soon enough to look again.
  if (situation.clock_runs()) next_due_ = std::min(next_due_, std::max(situation.now(), 0ns) + left + 1ns);
  return false;
}

// The loss of a quorum has paused the clock, so it earns no grace on top.
NodeSet Membership::owing_views() const {
  return context_.situation.timeline().now().members() & ~context_.situation.recovering_alone();
}

void Membership::judge_removal(NodeId node) {
  Failure& failure = failures_[node];
  const Nanos allowed = context_.vehicle.bound.removal;
  if (failure.reported || !expired(failure.onset, allowed)) return;
  const Situation& situation = context_.situation;
  if (!situation.clock_runs()) return;
  const NodeSet slow = owing_views() & counted_by_[node];
  if (slow == 0) return;
  failure.reported = true;
  const Nanos now = situation.now();
  context_.breach(Promise::membership, "removal-time", now - 1ns, [&]() -> CheckContext::Description {
    const Nanos paused = now - failure.onset.at - (situation.clock() - failure.onset.clock);
    return {
        fmt::format(
            "{} failed at {}, and {} later{} was still in the view of {}", context_.name(node),
            millis(failure.onset.at), millis(now - failure.onset.at),
            paused > 0ns ? fmt::format(", {} of it in an outage or without a quorum,", millis(paused)) : "",
            context_.names(slow)),
        context_.line(failure.cause)};
  });
}

void Membership::judge_return(NodeId node) {
  if (!expired(waits_[node], kRejoinTime)) return;
  late_back_ |= only(node);
  const Nanos due = context_.situation.now() - 1ns;
  const bool disks = contains(held_up_by_disks_, node);
  const char* check = disks ? "rejoin-without-disks" : "rejoin-time";
  context_.breach(Promise::recovery, check, due, [&]() -> CheckContext::Description {
    return {fmt::format("{} was healthy and had a quorum from {}, but was not a member {} later{}",
                        context_.name(node), millis(waits_[node].at), millis(due - waits_[node].at),
                        disks ? "; too few disks could be written for the group to restart" : "")};
  });
}

void Membership::on_view(Nanos at, NodeSet nodes, NodeSet members) {
  // A node that is back in the same life has not left after all.
  for_each_node(nodes, [&](NodeId node) {
    const auto departure = std::exchange(departures_[node], std::nullopt);
    if (departure && departure->life == context_.lives[node]) report_exclusion(*departure);
  });
  const NodeSet owing = nodes & owing_views();
  for_each_node(failed_ & ~members, [&](NodeId removed) {
    if ((owing & counted_by_[removed]) == 0) return;
    context_.verdict.max_removal = std::max(context_.verdict.max_removal, at - failures_[removed].onset.at);
  });
  for_each_node(context_.vehicle.all_nodes(), [&](NodeId node) {
    counted_by_[node] = contains(members, node) ? counted_by_[node] | nodes : counted_by_[node] & ~nodes;
  });
}

NodeSet Membership::beyond_suspicion() const {
  const Timeline& timeline = context_.situation.timeline();
  const Nanos now = context_.situation.now();
  const Conditions conditions = timeline.throughout(now, now);
  return conditions.calm ? timeline.now().members() & conditions.established : 0;
}

void Membership::on_new_view(Nanos at, NodeId node, record::Position position,
                             const record::HistoryEntry& view) {
  const NodeSet wronged = beyond_suspicion() & ~view.members();
  if (wronged == 0) return;
  context_.situation.on_wronged(wronged);
  context_.breach(Promise::membership, "correct-removed", at, [&]() -> CheckContext::Description {
    return {fmt::format("a view removed {}, which was correct", context_.names(wronged)),
            context_.line(at, node, position, view)};
  });
}

void Membership::on_excluded(const record::Event& event, bool by_choice) {
  if (!contains(beyond_suspicion(), event.node)) return;
  if (by_choice) {
    departures_[event.node] = event;
    return;
  }
  context_.situation.on_wronged(only(event.node));
  report_exclusion(event);
}

void Membership::report_exclusion(const record::Event& event) {
  context_.breach(Promise::membership, "correct-excluded", event.at, [&]() -> CheckContext::Description {
    return {fmt::format("{} stopped being a member although it was correct", context_.name(event.node)),
            context_.line(event)};
  });
}

}  // namespace kestrel::verify
