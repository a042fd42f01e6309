// What a vehicle's operators do to it: taking a node out on purpose, and loading the wrong software.
#include "sim/injector.hpp"

namespace kestrel::sim {
namespace {

// From when a node has left until it is switched off. The bus has heard of it by then, however lazily it
// wakes the node.
constexpr int kSwitchOffBits = 400;
static_assert(kSwitchOffBits > Engine::kLongestPutOffBits);

}  // namespace

Injector::Miss Injector::leave(const vehicle::Fault& fault) {
  const NodeId id = fault.node;
  if (!contains(engine_.running(), id)) return name(id) + " is not running";
  engine_.catch_up(only(id));
  if (engine_.leaving(id)) return name(id) + " is leaving already";
  nodes_[id].back_after = fault.restart_after;
  engine_.order(id, {.order = node::Order::leave});
  if (engine_.leaving(id)) return std::nullopt;
  nodes_[id].back_after.reset();
  return name(id) + " cannot be spared, or the protocol has no way to leave";
}

void Injector::on_left(NodeId id, Nanos at) {
  const Nanos off = at + kSwitchOffBits * vehicle_.bit_time() + vehicle_.hardware.reaction;
  engine_.at(off, [this, id, life = nodes_[id].life] {
    if (nodes_[id].life != life || !contains(engine_.alive(), id)) return;
    vehicle::Fault switch_off;
    switch_off.restart_after = nodes_[id].back_after;
    crash(id, switch_off);
  });
}

Injector::Miss Injector::load_wrong_plan(const vehicle::Fault& fault) {
  if (!deployment_.checks_plan()) return "the protocol has no fingerprint";
  const NodeId id = fault.node;
  if (nodes_[id].wrong_plan++ == 0) reboot(id);
  at_end_of(fault, [this, id] {
    if (--nodes_[id].wrong_plan == 0) reboot(id);
  });
  return std::nullopt;
}

// A node that is dead gets the change when it next starts.
void Injector::reboot(NodeId node) {
  if (!contains(engine_.alive(), node)) return;
  vehicle::Fault reset;
  reset.restart_after = std::chrono::milliseconds(1);
  crash(node, reset);
}

}  // namespace kestrel::sim
