#include "verify/leavers.hpp"

namespace kestrel::verify {

using Description = CheckContext::Description;

constexpr int kRemovalTimesToLeave = 10;

void Leavers::on_fault(const record::Fault& fault) {
  using vehicle::FaultKind;
  free_since_.fill(kNever);
  if (fault.node == kNoNode) return;
  if (fault.kind == FaultKind::leave && !contains(leaving(), fault.node)) {
    asked_at_[fault.node] = fault.at;
    reported_ &= ~only(fault.node);
  }
  if (fault.kind == FaultKind::switch_off) switched_off_ |= only(fault.node);
  if (fault.kind == FaultKind::switch_off) context_->switched_off_at[fault.node] = fault.at;
  if (fault.kind == FaultKind::restart) switched_off_ &= ~only(fault.node);
  if (fault.kind == FaultKind::left) left_ |= only(fault.node);
  if (fault.kind == FaultKind::restart) left_ &= ~only(fault.node);
  if (fault.kind != FaultKind::crash || !contains(left_, fault.node) || !submits_->any_open(fault.node))
    return;
  context_->breach_by(
      only(fault.node), Promise::no_silent_failure, "left-early", fault.at, [&]() -> Description {
        return {fmt::format("{} left before all its messages had their outcomes", context_->name(fault.node)),
                context_->line(fault)};
      });
}

void Leavers::on_outcome(const record::Event& event, const Message& message) {
  if (!contains(leaving(), event.node) || message.submitted <= asked_at_[event.node]) return;
  if (context_->vehicle.is_from_device(context_->vehicle.original(event.stream))) return;
  if (message.refused() && event.at == message.submitted) return;
  context_->breach_by(only(event.node), Promise::membership, "leave-refusal", event.at, [&]() -> Description {
    return {
        fmt::format("{} was not refused at once, although its sender was leaving", submits_->name(message)),
        context_->line(event)};
  });
}

void Leavers::on_excluded(const record::Event& event) {
  const bool again = contains(reported_, event.node);
  reported_ |= only(event.node);
  if (!again && !submits_->any_open(event.node)) return;
  context_->breach_by(
      only(event.node), Promise::membership, "leave-excluded", event.at, [&]() -> Description {
        return {fmt::format("{} was leaving, and reported `excluded` {}", context_->name(event.node),
                            again ? "twice" : "before all its messages had their outcomes"),
                context_->line(event)};
      });
}

void Leavers::judge_stay(NodeId node, const record::Delivery& delivery) {
  const Conditions& now = context_->situation.timeline().now();
  // A gateway may pass readings on while it must stay, but they are no reason to stay until they are overdue.
  const Nanos overdue = delivery.at - context_->vehicle.hardware.accept_time();
  // Of leavers that the group cannot all spare, any may be the one to go.
  const bool free =
      now.within_bound && !submits_->any_open(node, overdue) &&
      majority(now.members() & ~only(node) & ~(leaving() & reported_), context_->vehicle.computers());
  Nanos& since = free_since_[node];
  since = free ? std::min(since, delivery.at) : kNever;
  if (delivery.at - since <= kRemovalTimesToLeave * context_->vehicle.bound.grace()) return;
  context_->breach(Promise::membership, "leave-stayed", delivery.at, [&]() -> Description {
    return {fmt::format("{} was leaving and free to go from {}, but stayed a member", context_->name(node),
                        millis(since)),
            context_->line(delivery.at, node, delivery.first, delivery.entries.front())};
  });
  since = kNever;
}

void Leavers::on_delivery(const record::Delivery& delivery) {
  for_each_node(delivery.nodes & leaving() & ~reported_, [&](NodeId node) { judge_stay(node, delivery); });
  const NodeSet back = delivery.nodes & reported_ & leaving();
  if (back == 0) return;
  reported_ &= ~back;
  context_->breach_by(back, Promise::membership, "leave-rejoin", delivery.at, [&]() -> Description {
    return {
        fmt::format("{} was leaving and had reported `excluded`, but joined again", context_->names(back)),
        context_->line(delivery.at, lowest(back), delivery.first, delivery.entries.front())};
  });
}

}  // namespace kestrel::verify
