#include "campaign/proof_watch.hpp"

namespace kestrel::campaign {
namespace {

using record::FaultKind;

// Errors on the wire count by their omissions.
bool is_crash_or_omission(const record::Fault& fault) {
  using enum FaultKind;
  constexpr std::array kKinds{crash, restart,  bus_down, flip,   last_bit, noise,
                              burst, omission, repair,   misled, garbled};
  return std::ranges::count(kKinds, fault.kind) != 0 && fault.disk == vehicle::DiskFate::kept;
}

// The model "all" lets a bus be dead, stuck, cut or noisy, but only one of those in any window.
bool fails_in_one_way(std::span<const record::Fault> faults, BusId bus, Nanos window) {
  const record::Fault* way = nullptr;
  Nanos until = kLongAgo;
  for (const record::Fault& fault : faults) {
    if (way != nullptr && fault.repairs(*way)) until = fault.at;
    if (fault.buses != bus_bit(bus) || !vehicle::lasts(fault.kind)) continue;
    if (way != nullptr && fault.at - window < until &&
        std::tie(fault.kind, fault.node, fault.side) != std::tie(way->kind, way->node, way->side))
      return false;
    way = &fault;
    until = std::max(until, fault.until);
  }
  return true;
}

}  // namespace

bool keeps_to_proof(const adversary::FaultTape& tape, const vehicle::Vehicle& vehicle) {
  const analysis::Faults model = analysis::faults_of(vehicle, {.proof = true});
  BusSet dead = 0;
  for (const record::Fault& fault : tape.faults) {
    if (fault.is_on_cross_link()) continue;
    if (model.crashes_only() ? !is_crash_or_omission(fault) : fault.kind == FaultKind::surge) return false;
    if (fault.kind == FaultKind::bus_down) dead |= fault.buses;
  }
  const auto is_good = [&](BusId bus) {
    const adversary::Budget budget{.faults = model, .window = vehicle.bound.window, .good_bus = bus};
    return (dead & bus_bit(bus)) == 0 && budget.covers(tape.faults, tape.views) &&
           (model.crashes_only() || fails_in_one_way(tape.faults, 1 - bus, budget.window));
  };
  return is_good(0) || is_good(1);
}

}  // namespace kestrel::campaign
