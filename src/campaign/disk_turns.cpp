#include "campaign/disk_turns.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "campaign/fault_draw.hpp"
#include "campaign/trial.hpp"
#include "can/frame.hpp"
#include "sim/in_memory.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using vehicle::Fault;
using vehicle::FaultKind;

constexpr int kRehearsalBits = 300'000;
constexpr int kLatestTurnBits = 5'000'000;  // each refill is longer than the last, as the log grows
constexpr double kSpareStep = 0.05;         // so that a small change to a protocol leaves a seed as it was

class Turns {
 public:
  Turns(const vehicle::Vehicle& vehicle, double spare, vehicle::Random& random)
      : vehicle_(vehicle), spare_(spare), random_(random), scenario_(blank_scenario(random)) {}

  std::optional<vehicle::Scenario> draw(std::optional<Nanos> duration) {
    const Nanos latest = duration.value_or(kLatestTurnBits * vehicle_.bit_time());
    // The last turns come when none of the first copies is left.
    int turns_after_all = random_.between(0, 2);
    NodeSet harmed = 0;
    Nanos last_turn{};
    for (Nanos at = bit_times(20'000, 200'000); at < latest;) {
      if (!duration && harmed == vehicle_.computers() && turns_after_all-- == 0) break;
      const NodeSet disks = next_disks(harmed);
      harmed |= disks;
      last_turn = at;
      at = add_turn(at, disks);
    }
    if (std::popcount(harmed) <= vehicle_.bound.crashes) return std::nullopt;
    scenario_.duration =
        duration.value_or(std::chrono::ceil<std::chrono::milliseconds>(last_turn + 400ms + settling()));
    std::ranges::stable_sort(scenario_.faults, {}, &Fault::at);
    return std::move(scenario_);
  }

 private:
  Nanos bit_times(int least, int most) { return random_.between(least, most) * vehicle_.bit_time(); }
  // To boot and rejoin, which comes before any copying.
  Nanos settling() { return bit_times(30'000, 200'000) * (vehicle_.hardware.rejoin_time() / 1ms) / 200; }

  NodeSet next_disks(NodeSet harmed) {
    const int most = vehicle_.bound.crashes;
    const NodeSet unharmed = vehicle_.computers() & ~harmed;
    return random_.pick_nodes(unharmed != 0 ? unharmed : vehicle_.computers(),
                              random_.chance(0.7) ? most : random_.between(1, most));
  }

  // Returns when the disks count as refilled.
  Nanos add_turn(Nanos at, NodeSet disks) {
    Targets targets = Targets::draw(vehicle_, disks, false, random_);
    targets.frail = 0;
    FaultDraw draw(vehicle_, random_, Severity::gentle, targets);
    const Nanos back = add_harm(draw, at, disks);
    const Nanos copying = refill_time(vehicle_, back, spare_) * random_.between(100, 130) / 100;
    const Nanos begun = back + settling();
    const Nanos delay = random_.chance(0.4) ? add_episode(draw, begun + draw.within(copying)) : 0ns;
    return std::chrono::ceil<std::chrono::microseconds>(begun + copying + delay);
  }

  // Returns when they are all running again.
  Nanos add_harm(FaultDraw& draw, Nanos at, NodeSet disks) {
    Fault fault;
    fault.at = at;
    fault.disk = draw.disk_fate();
    const Nanos away = draw.span(1ms, 100ms);
    if (random_.chance(0.25)) {
      fault.kind = FaultKind::power_cycle;
      fault.nodes = disks;
      fault.length = away;
      scenario_.faults.push_back(fault);
      return end_of(fault);
    }
    fault.restart_after = away;
    const Nanos spread = draw.spread();
    for_each_node(disks, [&](NodeId node) {
      fault.node = node;
      fault.at = at + draw.within(spread);
      scenario_.faults.push_back(fault);
    });
    return at + spread + away;
  }

  // Returns how long it holds up the refill, the copying of what is logged meanwhile included.
  Nanos add_episode(FaultDraw& draw, Nanos start) {
    const Nanos spread = draw.spread();
    Nanos calm = start;
    for (Fault fault : draw.episode_within_bound(draw_spare_bus(vehicle_, random_))) {
      if (!can_strike(vehicle_, fault)) continue;
      fault.at = start + draw.within(spread);
      fault.class_index.reset();  // or it might wait for its frame until a later turn
      calm = std::max(calm, end_of(fault));
      scenario_.faults.push_back(fault);
    }
    const Nanos lost = calm - start + vehicle_.bound.grace() + settling();
    return lost + refill_time(vehicle_, lost, spare_);
  }

  const vehicle::Vehicle& vehicle_;
  double spare_;
  vehicle::Random& random_;
  vehicle::Scenario scenario_;
};

}  // namespace

double spare_capacity(sim::Job job, const deploy::Deployment* deployment) {
  for (vehicle::Node& node : job.vehicle.nodes) node.program.clear();
  job.vehicle.plant.reset();
  job.scenario = {};
  job.scenario.duration = kRehearsalBits * job.vehicle.bit_time();
  job.scenario.payload = vehicle::Payload::stuffed;
  const auto rehearse = [&] {
    double spare = std::popcount(job.vehicle.hardware.buses());
    for (const auto& uses : sim::run_in_memory(job, {{}, {}, deployment}).load)
      spare -= std::reduce(uses.begin(), uses.end());
    return Json(spare);
  };
  const double spare = isolate(rehearse, patience(job)).result.value_or(0);
  return std::floor(spare / kSpareStep) * kSpareStep;
}

Nanos refill_time(const vehicle::Vehicle& vehicle, Nanos age, double spare) {
  double bits = 0;
  double frames = 0;
  for (const vehicle::Stream& stream : vehicle.streams) {
    const double releases = Seconds(age) / Seconds(stream.period) + 1;
    bits += releases * stream.burst * vehicle.framing.mean_message_bits(stream.bytes, true);
    frames += releases * stream.burst * vehicle.framing.frames_for(stream.bytes);
  }
  return std::max<Nanos>(
      std::llround(bits / spare) * vehicle.bit_time(),
      vehicle.hardware.is_stock() ? std::lround(2 * frames) * vehicle.hardware.reaction : 0ns);
}

std::optional<vehicle::Scenario> disks_in_turn(const vehicle::Vehicle& vehicle, double spare,
                                               std::optional<Nanos> duration, vehicle::Random& random) {
  if (spare < kSpareStep || vehicle.bound.crashes == 0) return std::nullopt;
  return Turns(vehicle, spare, random).draw(duration);
}

}  // namespace kestrel::campaign
