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

struct PileUp {
  Nanos backlog{};
  Nanos at{};
};

// The most bus time that is ever waiting in classes up to `last_class`, on a bus that carries nothing else.
PileUp worst_pile_up(const vehicle::Vehicle& vehicle, int last_class, std::uint64_t seed, Nanos horizon) {
  std::vector<std::pair<Nanos, Nanos>> releases;  // when, and how much
  for (StreamId id = 0; id < vehicle.streams.size(); ++id) {
    const vehicle::Stream& stream = vehicle.streams[id];
    if (stream.class_index > last_class) continue;
    const Nanos work = stream.burst * can::frames_for(stream.bytes) *
                       can::worst_bits(std::min(stream.bytes, 8)) * vehicle.bit_time();
    node::ReleaseSchedule schedule(stream, id, seed);
    schedule.skip_to(kSettling * vehicle.bit_time());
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

vehicle::Scenario opening(const vehicle::Vehicle& vehicle, Target target, const Budget& budget,
                          vehicle::Random& random) {
  const Nanos bit = vehicle.bit_time();
  const Nanos deadline = target.class_index ? vehicle.classes[*target.class_index].deadline : 0ns;
  const Nanos horizon = random.between(
      kShortestHorizon * bit, std::clamp(10 * deadline, 2 * kShortestHorizon * bit, kLongestHorizon * bit));
  vehicle::Scenario scenario{.duration = horizon + 40ms, .seed = random.below(1'000'000), .faults = {}};
  if (budget.one_bus_out) {
    vehicle::Fault& dead_bus = scenario.faults.emplace_back();
    dead_bus.kind = vehicle::FaultKind::bus_down;
    dead_bus.bus = budget.other();
    dead_bus.at = vehicle::kAtPowerOn;
  }
  if (!target.class_index) return scenario;

  Nanos most{0};
  for (int tried = random.between(1, kSeedsTried); tried > 0; --tried) {
    const std::uint64_t seed = random.below(1'000'000);
    const PileUp found = worst_pile_up(vehicle, *target.class_index, seed, horizon);
    if (found.backlog <= most) continue;
    most = found.backlog;
    scenario.seed = seed;
    scenario.duration =
        found.at + found.backlog + std::clamp(deadline, kAftermath * bit / 2, 8 * kAftermath * bit);
  }
  return scenario;
}

}  // namespace kestrel::adversary
