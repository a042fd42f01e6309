#include "adversary/opening.hpp"

#include <algorithm>

#include "node/traffic_schedule.hpp"

namespace kestrel::adversary {
namespace {

using namespace std::chrono_literals;

constexpr int kSeedsTried = 40;
// In bit times: how far into a run the pile-up is looked for, and how long the run goes on after it.
constexpr int kSettling = 10'000;
constexpr int kShortestHorizon = 20'000;
constexpr int kLongestHorizon = 100'000;
constexpr int kAftermath = 12'000;
// A computer that has missed so much gets a refill for which the others make room.
constexpr int kLongAbsence = 280'000;

struct PileUp {
  Nanos backlog{};
  Nanos at{};
};

// The most bus time that is ever waiting in classes up to `last_class`, on a bus that carries nothing else.
PileUp worst_pile_up(const vehicle::Vehicle& vehicle, int last_class, std::uint64_t seed, Nanos from,
                     Nanos horizon) {
  std::vector<std::pair<Nanos, Nanos>> releases;  // when, and how much
  for (StreamId id = 0; id < vehicle.streams.size(); ++id) {
    const vehicle::Stream& stream = vehicle.streams[id];
    if (stream.class_index > last_class || stream.is_report || stream.is_state) continue;
    const Nanos work = stream.burst * vehicle.framing.frames_for(stream.bytes) *
                       vehicle.framing.worst_bits(std::min<int>(stream.bytes, vehicle.framing.max_bytes)) *
                       vehicle.bit_time();
    node::ReleaseSchedule schedule(stream, id, seed);
    schedule.skip_to(from);
    for (; schedule.next() < horizon; schedule.advance()) {
      releases.emplace_back(schedule.next(), work);
    }
  }
  std::ranges::sort(releases);
  PileUp worst;
  PileUp now;
  for (const auto& [at, work] : releases) {
    now = {std::max(0ns, now.backlog - (at - now.at)) + work, at};
    if (now.backlog >= worst.backlog) worst = now;
  }
  return worst;
}

}  // namespace

Setting draw_setting(const vehicle::Vehicle& vehicle, const Budget& budget, int climb,
                     vehicle::Random& random) {
  Setting setting;
  const auto add = [&](vehicle::FaultKind kind) -> vehicle::Fault& {
    vehicle::Fault& fault = setting.at_power_on.emplace_back();
    fault.kind = kind;
    fault.at = vehicle::kAtPowerOn;
    return fault;
  };
  if (budget.faults.one_bus_out) {
    vehicle::Fault& dead_bus = add(vehicle::FaultKind::bus_down);
    dead_bus.bus = budget.other();
    if (climb % 4 >= 2) dead_bus.stuck = vehicle::Stuck::dominant;
  }
  // Climbs come in pairs, one for each bus.
  const int pair = climb / 2;
  setting.early = pair % 4 == 2;
  if (pair % 4 == 3 && budget.absent > 0) {
    if (pair % 12 == 11 && budget.nodes_return) setting.refill = kLongAbsence * vehicle.bit_time();
    // Mostly they leave room for a computer to fail.
    const int most = budget.absent - (budget.absent > 1 && budget.faults.crashes > 0 && random.chance(0.7));
    for_each_node(random.pick_nodes(vehicle.computers(), random.between(1, most)), [&](NodeId node) {
      vehicle::Fault& absence = add(vehicle::FaultKind::crash);
      absence.node = node;
      if (budget.nodes_return && random.chance(0.3))
        absence.restart_after = random.between(kShortestHorizon, kLongestHorizon) * vehicle.bit_time();
      if (setting.refill > 0ns)
        absence.restart_after = setting.refill - kLongestHorizon / 2 * vehicle.bit_time();
    });
  }
  // Any other nodes may be absent too. A tick then lacks frames.
  if (pair % 6 == 1 && pair > 1 && budget.absent > 0 && !budget.faults.counts_until_rejoin()) {
    const NodeSet others = vehicle.all_nodes() & ~vehicle.computers() & ~vehicle.retired_nodes();
    NodeSet urgent = 0;
    for (const vehicle::Stream& stream : vehicle.streams)
      urgent |= stream.class_index == 0 ? only(stream.sender) : 0;
    const NodeSet some = random.chance(0.5) ? others & urgent : others;
    for_each_node(random.pick_nodes(some, random.between(0, std::popcount(some))),
                  [&](NodeId node) { add(vehicle::FaultKind::crash).node = node; });
  }
  return setting;
}

vehicle::Scenario opening(const vehicle::Vehicle& vehicle, Target target, const Setting& setting,
                          vehicle::Random& random) {
  const Nanos bit = vehicle.bit_time();
  const Nanos deadline = target.class_index ? vehicle.classes[*target.class_index].deadline : 0ns;
  const Nanos horizon = setting.refill + random.between(kShortestHorizon * bit,
                                                        std::clamp(10 * deadline, 2 * kShortestHorizon * bit,
                                                                   kLongestHorizon * bit));
  vehicle::Scenario scenario{
      .duration = horizon + 40ms, .seed = random.below(1'000'000), .faults = setting.at_power_on};
  if (setting.early) {
    const Nanos removal = target.class_index ? 0ns : vehicle.bound.removal;
    scenario.duration = removal + random.between(kAftermath * bit / 4, kAftermath * bit);
    return scenario;
  }
  if (!target.class_index) return scenario;

  Nanos most{0};
  for (int tried = random.between(1, kSeedsTried); tried > 0; --tried) {
    const std::uint64_t seed = random.below(1'000'000);
    const PileUp found =
        worst_pile_up(vehicle, *target.class_index, seed, setting.refill + kSettling * bit, horizon);
    if (found.backlog <= most) continue;
    most = found.backlog;
    scenario.seed = seed;
    scenario.duration =
        found.at + found.backlog + std::clamp(deadline, kAftermath * bit / 2, 8 * kAftermath * bit);
  }
  return scenario;
}

}  // namespace kestrel::adversary
