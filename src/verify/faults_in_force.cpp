#include "verify/faults_in_force.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::verify {
namespace {

using record::Fault;
using vehicle::FaultKind;

NodeSet node_of(const Fault& fault) { return fault.node == kNoNode ? 0 : only(fault.node); }

}  // namespace

NodeSet disks_harmed(const Fault& fault) {
  if (fault.disk == vehicle::DiskFate::kept) return 0;
  return fault.kind == FaultKind::power_cycle ? fault.side : node_of(fault);
}

FaultsInForce::FaultsInForce(const vehicle::Vehicle& vehicle, BusSet buses_in_use)
    : all_(vehicle.all_nodes()),
      retired_(vehicle.retired_nodes()),
      computers_(vehicle.computers()),
      cables_(vehicle.hardware.buses()),
      buses_in_use_(buses_in_use),
      crosswise_(vehicle.bound.grace()) {}

void FaultsInForce::add(const Fault& fault) {
  if (fault.is_on_cross_link()) return;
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
      end(FaultKind::driven_off, killed);
      break;
    }
    case FaultKind::restart:
      crashed_ &= ~(fault.node == kNoNode ? all_ : node_of(fault));
      break;
    case FaultKind::leave:
    case FaultKind::switch_off:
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
    case FaultKind::driven_off:
    case FaultKind::bus_down:
    case FaultKind::split:
    case FaultKind::noise:
    case FaultKind::babble:
    case FaultKind::surge:
    case FaultKind::disk_full:
    case FaultKind::sync_fail:
      lasting_.push_back(fault);
      break;
    case FaultKind::misled:
      lasting_.push_back(fault);
      lasting_.back().until = std::max(fault.until == kNever ? fault.at : fault.until, fault.at + Nanos{1});
      break;
    case FaultKind::garbled:
      free_restarts_.grant(fault.at, FreeRestarts::Cause::garbled);
      break;
    default:  // the others count only through the omissions that they cause
      break;
  }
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

NodeSet FaultsInForce::under(FaultKind kind, BusId bus) const {
  NodeSet nodes = 0;
  for (const Fault& fault : lasting_) {
    if (fault.kind == kind && (fault.buses & bus_bit(bus)) != 0) nodes |= node_of(fault);
  }
  return nodes;
}

NodeSet FaultsInForce::unplugged(BusId bus) const {
  return under(FaultKind::link_down, bus) | under(FaultKind::bus_off, bus) |
         under(FaultKind::driven_off, bus);
}

std::vector<NodeSet> FaultsInForce::segments(BusId bus, NodeSet without) const {
  if ((buses_in_use_ >> bus & 1) == 0) return {};
  std::vector<NodeSet> parts{all_ & ~without};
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

void FaultsInForce::add_lasting(Health& health) const {
  BusSet dead = 0;
  bool others = (health.crashed & ~retired_) != 0;
  for (const Fault& fault : lasting_) {
    health.next_change = std::min(health.next_change, fault.until);
    if (fault.kind == FaultKind::pause) health.paused |= node_of(fault);
    if (fault.kind == FaultKind::misled) health.misled |= node_of(fault);
    if (fault.kind == FaultKind::babble) {
      health.babbling |= node_of(fault);
      health.babbled |= fault.buses;
    }
    if (fault.kind == FaultKind::split || fault.kind == FaultKind::bus_down) health.broken |= fault.buses;
    if (fault.kind == FaultKind::surge && fault.factor > 1 && fault.class_index >= 0)
      health.surging |= std::uint64_t{1} << fault.class_index;
    if (fault.kind == FaultKind::disk_full || fault.kind == FaultKind::sync_fail)
      health.bad_disks |= node_of(fault);
    if (fault.kind == FaultKind::disk_full) health.full_disks |= node_of(fault);
    if (fault.kind == FaultKind::bus_down) dead |= fault.buses;
    others |= fault.kind != FaultKind::bus_down && fault.kind != FaultKind::noise &&
              fault.kind != FaultKind::misled;
  }
  health.only_dead_buses = (dead & cables_) == cables_ && !others;
}

// The running nodes of the segment that holds a majority of the computers, if there is one.
NodeSet FaultsInForce::quorate_in(const std::vector<NodeSet>& segments, const Health& health) const {
  const auto found = std::ranges::find_if(
      segments, [&](NodeSet segment) { return majority(segment & health.answering, computers_); });
  return found != segments.end() ? *found & ~health.crashed : 0;
}

// A node that cannot send on a bus still hears it. So such faults on opposite buses part nobody, as long as
// all hear both.
Cuts FaultsInForce::find_cuts(const Health& health) const {
  const auto only_hearing = [&](BusId bus) {
    return under(FaultKind::bus_off, bus) & ~under(FaultKind::link_down, bus) & ~unplugged(1 - bus) &
           ~health.crashed;
  };
  if (only_hearing(0) != 0 && only_hearing(1) != 0) {
    Cuts heard{segments(0, unplugged(0) & ~only_hearing(0)), segments(1, unplugged(1) & ~only_hearing(1))};
    const NodeSet together = quorate_in(heard[0], health);
    if (together != 0 && together == quorate_in(heard[1], health)) return heard;
  }
  return {segments(0, unplugged(0)), segments(1, unplugged(1))};
}

void FaultsInForce::find_correct(Nanos now, Health& health) {
  const NodeSet running = all_ & ~health.crashed;
  const Cuts cuts = find_cuts(health);
  const std::array quorate{quorate_in(cuts[0], health), quorate_in(cuts[1], health)};
  const bool crosswise = (quorate[0] & ~quorate[1]) != 0 && (quorate[1] & ~quorate[0]) != 0;
  health.next_change = std::min(health.next_change, crosswise_.follow(now, crosswise, cuts, free_restarts_));

  NodeSet kept = 0;
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    for_each_node(all_, [&](NodeId node) { health.segment_of[bus][node] = only(node); });
    if ((crosswise_.usable() & bus_bit(bus)) == 0) continue;
    kept |= quorate[bus];
    for (const NodeSet segment : cuts[bus])
      for_each_node(segment, [&](NodeId node) { health.segment_of[bus][node] = segment; });
  }
  health.passed_over = (quorate[0] | quorate[1]) & ~kept;
  health.cut_off = running & ~kept;
  health.failed = all_ & ~(kept & ~health.paused);
  health.hindered = running & (health.failed | health.misled);
  health.connected = kept & ~health.paused & ~health.babbling;
  health.correct = health.connected & ~health.misled;
  // With stock adapters, an error cuts off the nodes that it misleads.
  if (cables_ != kBothBuses) health.connected = health.correct;
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (std::ranges::any_of(cuts[bus], [&](NodeSet segment) { return (health.correct & ~segment) == 0; }))
      health.joining |= bus_bit(bus);
  }
}

Health FaultsInForce::health_at(Nanos now) {
  std::erase_if(lasting_, [&](const Fault& fault) { return fault.until <= now; });
  Health health;
  health.crashed = crashed_ | wrong_plan_;
  health.leaving = leaving_;
  health.broken = kBothBuses & ~buses_in_use_;
  health.noisy = noisy_buses();
  add_lasting(health);
  const NodeSet silent = health.crashed | health.paused | health.babbling;
  health.answering = computers_ & ~silent;
  health.disabled = (all_ & silent) | health.misled | (unplugged(0) & unplugged(1));
  find_correct(now, health);
  return health;
}

}  // namespace kestrel::verify
