#include "campaign/fault_draw.hpp"

#include <algorithm>
#include <array>

namespace kestrel::campaign {

using namespace std::chrono_literals;
using enum vehicle::FaultKind;
using vehicle::BusChoice;
using vehicle::DiskFate;
using vehicle::Fault;
using vehicle::FaultKind;

Targets Targets::draw(const vehicle::Vehicle& vehicle, NodeSet frail, bool keeps_quorum,
                      vehicle::Random& random) {
  const bool old_disks = frail != 0 && random.chance(0.25);
  const int missing_from_a_quorum = (std::popcount(vehicle.computers()) - 1) / 2;
  const bool confined = old_disks || (!keeps_quorum && missing_from_a_quorum > vehicle.bound.crashes);
  return {vehicle.all_nodes() & ~(confined ? vehicle.computers() & ~frail : 0), frail, old_disks};
}

BusChoice draw_spare_bus(const vehicle::Vehicle& vehicle, vehicle::Random& random) {
  return random.chance(0.5) && !vehicle.hardware.is_stock() ? BusChoice::a : BusChoice::b;
}

bool can_strike(const vehicle::Vehicle& vehicle, const Fault& fault) {
  return fault.bus != BusChoice::b || !vehicle.hardware.is_stock();
}

vehicle::Scenario blank_scenario(vehicle::Random& random) {
  vehicle::Scenario scenario;
  scenario.seed = random.below(1'000'000'000);
  if (random.chance(0.15))
    scenario.payload = random.chance(0.7) ? vehicle::Payload::zeros : vehicle::Payload::stuffed;
  return scenario;
}

Nanos end_of(const Fault& fault) {
  return fault.at + fault.length.value_or(0ns) + fault.restart_after.value_or(0ns);
}

FaultDraw::FaultDraw(const vehicle::Vehicle& vehicle, vehicle::Random& random, Severity severity,
                     Targets targets, Kinds kinds)
    : vehicle_(vehicle), random_(random), severity_(severity), targets_(targets), kinds_(std::move(kinds)) {}

Nanos FaultDraw::span(Nanos least, Nanos most) {
  const auto doublings = static_cast<int>(std::bit_width(static_cast<std::uint64_t>(most / least)));
  const Nanos low = least * (1 << random_.below(doublings));
  return std::chrono::floor<std::chrono::microseconds>(random_.between(low, std::min(2 * low, most)));
}

Nanos FaultDraw::outage() {
  if (severity_ == Severity::relentless) return span(1ms, 100ms);
  return span(1ms, random_.chance(0.05) ? 4000ms : 400ms);
}

Nanos FaultDraw::recovery() {
  return vehicle_.hardware.rejoin_time() * 5 / 4 + span(50ms, vehicle_.hardware.deadline_recovery());
}

Nanos FaultDraw::spread() {
  return random_.pick(std::array{300, 1'000, 3'000, 10'000, 50'000}) * vehicle_.bit_time();
}

Nanos FaultDraw::within(Nanos spread) {
  return std::chrono::floor<std::chrono::microseconds>(random_.between(0ns, spread));
}

DiskFate FaultDraw::disk_fate() {
  return targets_.old_disks && random_.chance(0.7) ? DiskFate::old : DiskFate::empty;
}

bool FaultDraw::allows(FaultKind kind) const {
  if (!kinds_.contains(kind)) return false;
  switch (kind) {
    case disk_corrupt:
      return targets_.old_disks && targets_.frail != 0;
    case disk_full:
    case sync_fail:
      return (targets_.exposed & vehicle_.computers()) != 0;
    case crash:
    case pause:
    case link_down:
    case bus_off:
    case babble:
    case split:
    case leave:
    case wrong_plan:
      return targets_.exposed != 0;
    default:
      return true;
  }
}

NodeId FaultDraw::victim() {
  const NodeSet computers = targets_.exposed & vehicle_.computers();
  if (anyone_may_fail() && random_.chance(0.6))
    return random_.chance(2.0 / 3) ? vehicle::kLeaderNode : vehicle::kAnyNode;
  return random_.pick_node(computers != 0 && random_.chance(0.5) ? computers : targets_.exposed);
}

// Never none, and never the whole vehicle.
NodeSet FaultDraw::some_of(NodeSet nodes) {
  const int most = std::max(1, std::min(std::popcount(nodes), std::popcount(vehicle_.all_nodes()) - 1));
  if (const NodeSet computers = nodes & vehicle_.computers(); computers != 0 && random_.chance(0.3))
    return random_.pick_nodes(computers, random_.between(1, std::min(most, 3)));
  return random_.pick_nodes(nodes, random_.pick(std::array{1, most, random_.between(1, most)}));
}

// A class that has streams, the most urgent more often than the others.
int FaultDraw::some_class() {
  if (vehicle_.streams.empty()) return 0;
  return vehicle_.streams[random_.chance(0.5) ? 0 : random_.below(vehicle_.streams.size())].class_index;
}

void FaultDraw::fill_restart(Fault& fault) {
  if (severity_ != Severity::rough || random_.chance(0.95)) fault.restart_after = outage();
}

void FaultDraw::fill_crash(Fault& fault) {
  fault.node = victim();
  fault.mid_frame = random_.chance(0.4);
  fill_restart(fault);
  if (targets_.frail == 0 || !random_.chance(targets_.old_disks ? 0.5 : 0.2)) return;
  fault.node = random_.pick_node(targets_.frail);
  fault.disk = disk_fate();
}

void FaultDraw::fill_aimed(Fault& fault) {
  if (random_.chance(0.4)) fault.class_index = some_class();
  if (fault.kind == burst) {
    fault.frames = random_.chance(0.5) ? random_.between(20, 50) : random_.between(1, 100);
  } else if (fault.kind == flip) {
    fault.bit = random_.chance(0.5) ? -random_.between(1, random_.chance(0.7) ? 3 : 12)
                                    : random_.between(0, 46 + 8 * vehicle_.framing.max_bytes);
    if (random_.chance(0.8)) fault.nodes = some_of(vehicle_.all_nodes());
  } else {
    fault.nodes = some_of(vehicle_.all_nodes());
    fault.crash_sender =
        severity_ != Severity::gentle && anyone_may_fail() && allows(crash) && random_.chance(0.4);
    if (fault.crash_sender) fill_restart(fault);
  }
}

void FaultDraw::fill_power_cycle(Fault& fault) {
  if (targets_.frail == 0 || random_.chance(targets_.old_disks ? 0.2 : 0.6)) return;
  fault.nodes = targets_.frail;
  fault.disk = disk_fate();
}

void FaultDraw::fill_noise(Fault& fault) {
  // The two heaviest drive any sender bus-off.
  constexpr std::array kRates{0.001, 0.01, 0.05, 0.2, 0.5};
  const bool may_take_out = anyone_may_fail() || severity_ == Severity::gentle;
  fault.frame_error_rate = kRates[random_.below(kRates.size() - (may_take_out ? 0 : 2))];
  fault.last_bit_share = random_.pick(std::array{0.0, 0.3, 1.0});
}

Fault FaultDraw::fault(FaultKind kind, BusChoice bus) {
  Fault fault;
  fault.kind = kind;
  const auto is = [kind](auto... kinds) { return ((kind == kinds) || ...); };
  if (!is(crash, pause, surge, power_cycle, disk_full, sync_fail, disk_corrupt, leave, wrong_plan))
    fault.bus = bus;
  if (!is(crash, flip, last_bit, burst, disk_corrupt, leave)) fault.length = outage();
  if (is(pause, link_down, bus_off, babble, leave, wrong_plan)) fault.node = victim();
  if (is(leave)) fill_restart(fault);
  if (is(disk_full, sync_fail)) fault.node = random_.pick_node(targets_.exposed & vehicle_.computers());
  if (is(disk_corrupt)) fault.node = random_.pick_node(targets_.frail);
  if (is(crash)) fill_crash(fault);
  if (is(flip, last_bit, burst)) fill_aimed(fault);
  if (is(power_cycle)) fill_power_cycle(fault);
  if (is(noise)) fill_noise(fault);
  if (is(bus_down)) fault.stuck = static_cast<vehicle::Stuck>(random_.below(2));
  if (is(split)) fault.nodes = some_of(targets_.exposed);
  if (is(babble)) fault.own_frames = random_.chance(0.7);
  if (fault.own_frames) fault.newest = random_.chance(0.3);
  if (is(surge)) {
    fault.class_index = some_class();
    fault.factor = random_.pick(std::array{1.5, 2.0, 5.0, 20.0});
  }
  return fault;
}

std::vector<Fault> FaultDraw::episode_within_bound(BusChoice spare_bus) {
  std::vector<Fault> faults;
  const FaultKind trouble = random_.pick(std::array{bus_down, split, burst, noise, link_down, bus_off});
  if (allows(trouble) && random_.chance(0.5)) faults.push_back(fault(trouble, spare_bus));
  int omissions = vehicle_.bound.omissions;
  for (int failed = 0; failed < vehicle_.bound.crashes && random_.chance(0.8); ++failed) {
    const FaultKind kind =
        random_.pick(std::array{crash, crash, crash, pause, pause, link_down, bus_off, babble, leave,
                                wrong_plan, anyone_may_fail() ? last_bit : crash});
    Fault& failure = faults.emplace_back(fault(kind, BusChoice::both));
    failure.crash_sender = kind == last_bit;
    if (failure.crash_sender) failure.restart_after = outage();
    if (failure.mid_frame || failure.crash_sender) --omissions;
  }
  for (; omissions > 0 && random_.chance(0.8); --omissions) {
    const FaultKind kind = random_.pick(std::array{flip, last_bit, last_bit, burst});
    faults.emplace_back(fault(kind, BusChoice::both)).frames = 1;
  }
  return faults;
}

}  // namespace kestrel::campaign
