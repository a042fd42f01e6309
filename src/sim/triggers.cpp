#include "sim/triggers.hpp"

#include <algorithm>

namespace kestrel::sim {
namespace {

// The record puts faults first within an instant, and a fault must not seem to come before its cause.
constexpr Nanos kLeastDelay = std::chrono::microseconds(1);
constexpr std::size_t kMostBootEvents = 100'000;

NodeId first_node_of(NodeSet nodes) {
  return nodes == 0 ? kNoNode : static_cast<NodeId>(std::countr_zero(nodes));
}

}  // namespace

void Triggers::begin_boot() {
  booting_ = true;
  watch();
}

void Triggers::await(const vehicle::Trigger& trigger, Fire fire) {
  // What has happened so far must not count, however late the bus hears of it.
  engine_.survey();
  if (trigger.kind == Kind::view && !awaits(Kind::view)) find_view();
  waiting_.push_back({trigger, std::move(fire)});
  watch();
  engine_.survey();  // each node now says anew when it needs a turn
}

void Triggers::end_boot() {
  booting_ = false;
  for (const Event& event : std::exchange(boot_events_, {})) count(engine_.now(), event);
  watch();
}

// As the member has it that is furthest on.
void Triggers::find_view() {
  view_ = 0;
  next_position_ = 0;
  for_each_node(engine_.running(), [&](NodeId node) {
    if (!engine_.status(node).member || engine_.next_position(node) < next_position_) return;
    next_position_ = engine_.next_position(node);
    view_ = engine_.status(node).view;
  });
}

void Triggers::watch() {
  NodeSet nodes = 0;
  for (const auto& [trigger, fire] : waiting_) {
    if (trigger.kind == Kind::reached) nodes |= vehicle_.programmed_nodes();
    if (trigger.kind == Kind::view) nodes = vehicle_.all_nodes();
    if (trigger.kind != Kind::submit) continue;
    for (StreamId id = 0; const vehicle::Stream& stream : vehicle_.streams) {
      const std::string& original = vehicle_.streams[vehicle_.original(id++)].name;
      nodes |= stream.name == trigger.name || original == trigger.name ? only(stream.sender) : 0;
    }
  }
  engine_.watch(booting_ || !waiting_.empty() ? this : nullptr, nodes);
}

bool Triggers::awaits(Kind kind) const {
  return std::ranges::any_of(waiting_, [&](const Waiting& one) { return one.trigger.kind == kind; });
}

void Triggers::on_lines(const node::Reply& lines) {
  const auto bus_time = [&](Nanos at) { return booting_ ? Nanos{0} : recorder_.zero() + at; };
  for (const node::Claim& claim : lines.claims) {
    if (claim.kind == node::Claim::Kind::reached)
      count(bus_time(claim.at), {Kind::reached, std::string(claim.words()), claim.node});
  }
  for (const record::Event& event : lines.events) {
    if (event.kind != record::EventKind::submit) continue;
    for (StreamId named = event.stream; named <= vehicle_.original(event.stream); ++named)
      count(bus_time(event.at), {Kind::submit, vehicle_.streams[named].name, event.node});
  }
  if (booting_ || !awaits(Kind::view)) return;
  const record::HistoryEntry* entry = lines.entries.data();
  for (const node::Delivered& delivered : lines.deliveries) {
    for (std::uint32_t index = 0; index < delivered.entries; ++index, ++entry) {
      if (entry->is_view())
        on_view(bus_time(delivered.batch.at), delivered.batch.first + index, entry->members());
    }
  }
}

// One view can both shrink and grow.
void Triggers::on_view(Nanos at, record::Position position, NodeSet members) {
  if (position < next_position_) return;
  next_position_ = position + 1;
  const NodeSet before = std::exchange(view_, members);
  if (const NodeSet gone = before & ~members; gone != 0)
    count(at, {Kind::view, std::string(vehicle::Trigger::kShrinks), first_node_of(gone)});
  if (const NodeSet come = members & ~before; come != 0)
    count(at, {Kind::view, std::string(vehicle::Trigger::kGrows), first_node_of(come)});
}

void Triggers::on_frame(const wire::Report& received) {
  // The two buses, or the parts of a cut one, may each tell of one frame.
  if (booting_ || !awaits(Kind::frame) ||
      std::exchange(last_frame_at_, received.event.at) == received.event.at)
    return;
  const record::KindName kind = record::kind_name(deployment_.label(received.event.frame).name);
  count(received.event.at, {Kind::frame, *kinds_of_frame_.emplace(kind.data()).first,
                            first_node_of(received.senders & vehicle_.all_nodes())});
}

void Triggers::count(Nanos at, const Event& event) {
  if (booting_) {
    if (boot_events_.size() < kMostBootEvents) boot_events_.push_back(event);
    return;
  }
  const std::size_t fired = waiting_.remove_if([&](Waiting& one) {
    vehicle::Trigger& trigger = one.trigger;
    if (trigger.kind != event.kind || trigger.name != event.name || --trigger.nth > 0) return false;
    one.fire(std::max(at + std::max(trigger.delay, kLeastDelay), engine_.now()), event.node);
    return true;
  });
  if (fired != 0) watch();
}

}  // namespace kestrel::sim
