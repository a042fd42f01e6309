#include "verify/faults_in_force.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::verify {
namespace {

using record::Fault;
using vehicle::FaultKind;

NodeSet node_of(const Fault& fault) { return fault.node == kNoNode ? 0 : only(fault.node); }

// All that share a segment with one of `nodes`.
NodeSet neighbours(NodeSet nodes, const std::vector<NodeSet>& segments) {
  NodeSet reached = nodes;
  for (const NodeSet segment : segments) reached |= (segment & nodes) != 0 ? segment : 0;
  return reached;
}

}  // namespace

NodeSet disks_harmed(const Fault& fault) {
  if (fault.disk == vehicle::DiskFate::kept) return 0;
  return fault.kind == FaultKind::power_cycle ? fault.side : node_of(fault);
}

FaultsInForce::FaultsInForce(const vehicle::Vehicle& vehicle, BusSet buses_in_use)
    : all_(vehicle.all_nodes()), computers_(vehicle.computers()), buses_in_use_(buses_in_use) {}

void FaultsInForce::add(const Fault& fault) {
  const auto end = [this](FaultKind kind, NodeSet nodes) {
    std::erase_if(lasting_,
                  [&](const Fault& one) { return one.kind == kind && (node_of(one) & nodes) != 0; });
  };
  switch (fault.kind) {
    case FaultKind::crash:
    case FaultKind::power_cycle: {
      const NodeSet killed = fault.kind == FaultKind::crash ? node_of(fault) : all_;
      crashed_ |= killed;
      leaving_ &= ~killed;
      wrong_plan_ &= ~killed;
      end(FaultKind::pause, killed);
      end(FaultKind::babble, killed);
      break;
    }
    case FaultKind::restart:
      crashed_ &= ~(fault.node == kNoNode ? all_ : node_of(fault));
      break;
    case FaultKind::leave:
      leaving_ |= node_of(fault);
      break;
    case FaultKind::wrong_plan:
      wrong_plan_ |= node_of(fault);
      break;
    case FaultKind::repair:
      std::erase_if(lasting_, [&](const Fault& one) { return fault.repairs(one); });
      break;
    case FaultKind::resume:
      end(FaultKind::pause, node_of(fault));
      if (fault.node == kNoNode) lasting_.clear();
      break;
    case FaultKind::pause:
    case FaultKind::link_down:
    case FaultKind::bus_off:
    case FaultKind::bus_down:
    case FaultKind::split:
    case FaultKind::noise:
    case FaultKind::babble:
    case FaultKind::surge:
    case FaultKind::disk_full:
    case FaultKind::sync_fail:
      lasting_.push_back(fault);
      break;
    default:  // the others count only through the omissions that they cause
      break;
  }
}

Nanos FaultsInForce::next_end() const {
  Nanos next = kNever;
  for (const Fault& fault : lasting_) next = std::min(next, fault.until);
  return next;
}

BusSet FaultsInForce::noisy_buses() const {
  BusSet noisy = 0;
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    double surviving = 1;
    for (const Fault& fault : lasting_) {
      if (fault.kind == FaultKind::noise && (fault.buses & bus_bit(bus)) != 0) surviving *= 1 - fault.factor;
    }
    if (surviving < 0.5) noisy |= bus_bit(bus);
  }
  return noisy;
}

NodeSet FaultsInForce::unplugged(BusId bus) const {
  NodeSet nodes = 0;
  for (const Fault& fault : lasting_) {
    const bool unplugs = fault.kind == FaultKind::link_down || fault.kind == FaultKind::bus_off;
    if (unplugs && (fault.buses & bus_bit(bus)) != 0) nodes |= node_of(fault);
  }
  return nodes;
}

std::vector<NodeSet> FaultsInForce::segments(BusId bus, NodeSet able) const {
  if ((buses_in_use_ >> bus & 1) == 0) return {};
  std::vector<NodeSet> parts{able & ~unplugged(bus)};
  for (const Fault& fault : lasting_) {
    if ((fault.buses >> bus & 1) == 0) continue;
    if (fault.kind == FaultKind::bus_down) return {};
    if (fault.kind == FaultKind::split) {
      for (const NodeSet part : std::exchange(parts, {}))
        parts.insert(parts.end(), {part & fault.side, part & ~fault.side});
      std::erase(parts, 0);
    }
  }
  return parts;
}

// A node's own pause does not count: the disks are there for it to ask when it wakes.
void FaultsInForce::find_reach(Health& health) const {
  const NodeSet answering = computers_ & ~(health.crashed | health.paused | health.babbling);
  const std::array by_bus{segments(0, all_), segments(1, all_)};
  for_each_node(all_, [&](NodeId node) {
    const NodeSet on_a = neighbours(only(node), by_bus[0]);
    const NodeSet on_b = neighbours(only(node), by_bus[1]);
    for (BusSet jammed = 0; const NodeSet reached : {on_a | on_b, on_b, on_a, only(node)})
      health.in_reach[jammed++][node] = reached & answering;
  });
}

Health FaultsInForce::health_at(Nanos now) {
  std::erase_if(lasting_, [&](const Fault& fault) { return fault.until <= now; });
  Health health;
  health.crashed = crashed_ | wrong_plan_;
  health.leaving = leaving_;
  health.broken = kBothBuses & ~buses_in_use_;
  for (const Fault& fault : lasting_) {
    if (fault.kind == FaultKind::pause) health.paused |= node_of(fault);
    if (fault.kind == FaultKind::babble) {
      health.babbling |= node_of(fault);
      health.babbled |= fault.buses;
    }
    if (fault.kind == FaultKind::split || fault.kind == FaultKind::bus_down) health.broken |= fault.buses;
    if (fault.kind == FaultKind::surge && fault.factor > 1 && fault.class_index >= 0)
      health.surging |= std::uint64_t{1} << fault.class_index;
    if (fault.kind == FaultKind::disk_full || fault.kind == FaultKind::sync_fail)
      health.bad_disks |= node_of(fault);
  }
  health.noisy = noisy_buses();
  find_reach(health);

  const NodeSet awake = all_ & ~health.crashed & ~health.paused;
  const std::array by_bus{segments(0, awake), segments(1, awake)};
  std::vector<NodeSet> both = by_bus[0];
  both.insert(both.end(), by_bus[1].begin(), by_bus[1].end());
  NodeSet reaching = 0;
  for_each_node(awake, [&](NodeId node) {
    const NodeSet reached = neighbours(only(node), both) & ~health.babbling;
    if (majority(reached, computers_)) reaching |= only(node);
  });
  health.disabled = (all_ & ~awake) | health.babbling | (unplugged(0) & unplugged(1));
  health.correct = reaching & ~health.babbling;
  health.hindered = all_ & ~health.crashed & ~reaching;
  health.failed = all_ & ~reaching;
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (std::ranges::any_of(by_bus[bus], [&](NodeSet part) { return (health.correct & ~part) == 0; })) {
      health.joining |= 1U << bus;
    }
  }
  return health;
}

}  // namespace kestrel::verify
