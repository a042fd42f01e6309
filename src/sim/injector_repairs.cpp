// Ending the faults that have no end of their own, and restarting dead nodes.
#include <algorithm>

#include "sim/injector.hpp"

namespace kestrel::sim {
namespace {

using vehicle::BusChoice;
using vehicle::Fault;
using vehicle::FaultKind;

bool is_ended_by(const Fault& repair, const Fault& open) {
  // Software that babbles cannot be mended on one bus and not on the other.
  const bool in_part = open.bus == BusChoice::both && repair.bus != BusChoice::link &&
                       vehicle::is_on_bus(open.kind) && open.kind != FaultKind::babble;
  const bool anywhere = !repair.segment && repair.node == kNoNode && repair.bus == BusChoice::both;
  return (anywhere || repair.segment == open.segment) && repair.ends.value_or(open.kind) == open.kind &&
         (repair.node == kNoNode || repair.node == open.node) &&
         (!repair.class_index || repair.class_index == open.class_index) &&
         (repair.bus == BusChoice::both || repair.bus == open.bus || in_part);
}

Fault without_timing(Fault fault) {
  fault.at = {};
  fault.every.reset();
  return fault;
}

}  // namespace

void Injector::at_end_of(const Fault& fault, std::function<void()> action) {
  if (fault.length) {
    engine_.at(engine_.now() + *fault.length, std::move(action));
  } else {
    open_.push_back({without_timing(fault), std::move(action)});
  }
}

bool Injector::is_open(const Fault& fault) const {
  return std::ranges::find(open_, without_timing(fault), &Open::fault) != open_.end();
}

Injector::Miss Injector::repair(const Fault& fault) {
  const auto others = [&](const Open& open) { return !is_ended_by(fault, open.fault); };
  const auto tail = std::ranges::stable_partition(open_, others);
  const std::vector<Open> ended(tail.begin(), tail.end());
  open_.erase(tail.begin(), tail.end());
  std::vector<record::Fault> endings;
  for (const Open& open : ended) {
    record::Fault noted = line(open.fault);
    noted.ends = std::exchange(noted.kind, FaultKind::repair);
    if (open.fault.kind != FaultKind::force) write_down(open.fault, noted);
    if (!open.fault.segment && open.fault.kind != FaultKind::force) endings.push_back(noted);
    open.end();
  }
  restate_after(endings);
  // What was on both buses stays on the one that was not repaired.
  for (const Open& open : ended) {
    if (fault.bus == BusChoice::both || open.fault.bus != BusChoice::both) continue;
    Fault rest = open.fault;
    rest.bus = fault.bus == BusChoice::a ? BusChoice::b : BusChoice::a;
    if (!is_open(rest)) strike_wire(rest);
  }
  return ended.empty() ? Miss("no such fault without for_ms is in force") : std::nullopt;
}

// A line of the record ends every fault that looks alike there: two babbles of a node, or a real mishap and
// an injected one. So those that go on are written down again.
void Injector::restate_after(const std::vector<record::Fault>& endings) {
  const auto restate = [&](record::Fault lasting) {
    const auto ends_it = [&](const record::Fault& ending) {
      return ending.repairs(lasting) || (ending.kind == FaultKind::resume &&
                                         lasting.kind == FaultKind::pause && lasting.node == ending.node);
    };
    lasting.at = engine_.now();
    if (lasting.until > lasting.at && std::ranges::any_of(endings, ends_it)) recorder_.add(lasting);
  };
  for_each_node(vehicle_.all_nodes(), [&](NodeId id) {
    const Node& node = nodes_[id];
    for (const Stall& stall : node.stalls) restate(stall.line);
    if (node.stopped_from_outside) restate({.kind = FaultKind::pause, .node = id});
    if (node.medium_fails) restate({.kind = FaultKind::sync_fail, .node = id});
  });
  for (const Open& open : open_) {
    if (open.fault.kind == FaultKind::sync_fail) restate(line(open.fault));
  }
}

Injector::Miss Injector::restart(const Fault& fault, vehicle::Random& random) {
  NodeSet nodes = vehicle_.all_nodes() & ~vehicle_.retired_nodes() & ~engine_.alive();
  if (fault.node == vehicle::kAnyNode) {
    nodes = random.pick_nodes(nodes, 1);
  } else if (fault.node != kNoNode) {
    nodes &= only(fault.node);
  }
  if (nodes == 0) return fault.node < kMaxNodes ? name(fault.node) + " is not dead" : "no node is dead";
  for_each_node(nodes, [&](NodeId id) {
    Node& node = nodes_[id];
    ++node.deaths;
    node.restart_due = false;
    node.disk = std::max(node.disk, fault.disk);
  });
  return start(nodes) == 0 ? Miss("no process could be started") : std::nullopt;
}

// It is down already, so what is left of the crash is its restart.
Injector::Miss Injector::crash_the_dead(const Fault& fault) {
  Node& node = nodes_[fault.node];
  if (node.restart_due || !fault.restart_after) return name(fault.node) + " is dead already";
  node.disk = std::max(node.disk, fault.disk);
  restart_after(only(fault.node), fault.restart_after);
  return std::nullopt;
}

}  // namespace kestrel::sim
