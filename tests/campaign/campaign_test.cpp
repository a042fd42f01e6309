#include <gmock/gmock.h>

#include <csignal>
#include <set>

#include "campaign/disk_turns.hpp"
#include "campaign/fault_mix.hpp"
#include "campaign/isolation.hpp"
#include "campaign/placements.hpp"
#include "campaign/shrink.hpp"
#include "campaign/suite.hpp"
#include "campaign/vehicle_generator.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using vehicle::Fault;
using vehicle::FaultKind;

sim::Job random_job(std::uint64_t seed, std::optional<Nanos> duration = {}) {
  vehicle::Random random(seed);
  sim::Job job;
  job.vehicle = generate_vehicle(random_recipe(random), "made", random);
  job.scenario = random_scenario(job.vehicle, duration, random);
  return job;
}

NodeSet disks_harmed(const Fault& fault) {
  if (fault.disk == vehicle::DiskFate::kept && fault.kind != FaultKind::disk_corrupt) return 0;
  return fault.kind == FaultKind::power_cycle ? fault.nodes : only(fault.node);
}

// Those that the fault could keep from a restart of the group, or give an old disk.
NodeSet unfit_for_a_restart(const Fault& fault) {
  if (fault.crash_sender || fault.node == vehicle::kAnyNode || fault.node == vehicle::kLeaderNode)
    return ~NodeSet{0};
  if (fault.node != kNoNode) return only(fault.node);
  return fault.kind == FaultKind::split ? fault.nodes : disks_harmed(fault);
}

TEST(FaultMix, UsesEveryKindAndReplaysFromItsFile) {
  std::set<FaultKind> kinds;
  for (std::uint64_t seed = 1; seed <= 500; ++seed) {
    const sim::Job job = random_job(seed);
    ASSERT_EQ(parse_scenario(to_toml(job.scenario, job.vehicle), job.vehicle), job.scenario) << seed;
    NodeSet damaged = 0;
    for (const Fault& fault : job.scenario.faults) {
      kinds.insert(fault.kind);
      damaged |= disks_harmed(fault);
    }
    ASSERT_LE(std::popcount(damaged), job.vehicle.bound.crashes) << seed;
  }
  EXPECT_EQ(kinds.size(), vehicle::kScenarioKinds.size());
}

TEST(FaultMix, OldDisksAndMissingComputersAreAtMostF) {
  int with_old_disks = 0;
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    const sim::Job job = random_job(seed);
    NodeSet unfit = 0;
    bool old = false;
    for (const Fault& fault : job.scenario.faults) {
      unfit |= unfit_for_a_restart(fault);
      old |= fault.disk == vehicle::DiskFate::old || fault.kind == FaultKind::disk_corrupt;
    }
    if (!old) continue;
    ++with_old_disks;
    ASSERT_LE(std::popcount(unfit & job.vehicle.computers()), job.vehicle.bound.crashes) << seed;
  }
  EXPECT_GT(with_old_disks, 200);
}

TEST(DisksInTurn, HarmMoreThanFButNeverMoreAtOnce) {
  constexpr double kSpare = 0.6;
  int every_disk = 0;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    const vehicle::Vehicle vehicle = random_job(seed).vehicle;
    vehicle::Random random(seed);
    const auto scenario = disks_in_turn(vehicle, kSpare, {}, random);
    if (!scenario) continue;
    ASSERT_EQ(parse_scenario(to_toml(*scenario, vehicle), vehicle), *scenario) << seed;
    std::map<NodeId, Nanos> lost_until;
    for (const Fault& fault : scenario->faults) {
      const Nanos back = fault.at + fault.restart_after.value_or(fault.length.value_or(0ns));
      for_each_node(disks_harmed(fault),
                    [&](NodeId node) { lost_until[node] = back + refill_time(vehicle, back, kSpare); });
      ASSERT_LE(std::ranges::count_if(lost_until, [&](const auto& disk) { return disk.second > fault.at; }),
                vehicle.bound.crashes)
          << seed;
    }
    ASSERT_GT(std::ssize(lost_until), vehicle.bound.crashes) << seed;
    every_disk += std::ssize(lost_until) == std::popcount(vehicle.computers()) ? 1 : 0;
  }
  EXPECT_GT(every_disk, 200);
}

TEST(Suite, SomeSeedsLackTheGuardianAndSomeReplaceMoreThanFDisks) {
  const Suite suite({});
  bool unguarded = false;
  bool in_turn = false;
  for (std::uint64_t run = 0; run < 100 && !(unguarded && in_turn); ++run) {
    const sim::Job job = suite.job(run);
    NodeSet harmed = 0;
    for (const Fault& fault : job.scenario.faults) harmed |= disks_harmed(fault);
    unguarded |= !job.vehicle.hardware.guardian;
    in_turn |= std::popcount(harmed) > job.vehicle.bound.crashes;
  }
  EXPECT_TRUE(unguarded);
  EXPECT_TRUE(in_turn);
}

TEST(Shrink, StopsWhenItsWorkIsUsedUp) {
  int runs = 0;
  const auto costly = [&](const sim::Job&) {
    return Rerun{++runs == 1 ? std::optional(1ms) : std::nullopt, 400};
  };
  const sim::Job job = random_job(3, 20s);
  EXPECT_EQ(shrink(job, costly, {.runs = 200, .steps = 1000}).scenario, job.scenario);
  EXPECT_EQ(runs, 3);
}

TEST(Shrink, KeepsOnlyWhatTheFailureNeeds) {
  sim::Job job = random_job(3, 20s);
  const std::string culprit = job.vehicle.nodes.back().name;
  job.scenario.faults.push_back(parse_fault("kind='pause'\nat_ms=777\nnode='" + culprit + "'", job.vehicle));
  const auto fails = [&](const sim::Job& tried) -> Rerun {
    for (const Fault& fault : tried.scenario.faults) {
      if (fault.at == 777ms && fault.at < tried.scenario.duration &&
          tried.vehicle.nodes[fault.node].name == culprit) {
        return {fault.at, 1};
      }
    }
    return {std::nullopt, 1};
  };
  const sim::Job small = shrink(job, fails, {.runs = 200, .steps = 200});
  EXPECT_EQ(small.scenario.faults.size(), 1);
  EXPECT_EQ(small.scenario.duration, 782ms);
  EXPECT_TRUE(small.vehicle.streams.empty());
  EXPECT_EQ(small.vehicle.nodes.size(),
            2 * job.vehicle.bound.crashes + 1 + (job.vehicle.nodes.back().is_computer() ? 0 : 1));
  EXPECT_EQ(vehicle::parse_vehicle(to_toml(small.vehicle)), small.vehicle);
}

TEST(Shrink, KeepsEachChainWithItsOwnStreams) {
  sim::Job job = random_job(3, 1s);
  const auto last = static_cast<StreamId>(job.vehicle.streams.size() - 1);
  ASSERT_GT(last, 3);
  job.vehicle.chains = {{"needless", {0, last}, 1s, {}}, {"needed", {last, 2}, 1s, {}}};
  const std::vector needed{job.vehicle.streams[last].name, job.vehicle.streams[2].name};
  const auto fails = [&](const sim::Job& tried) {
    const auto has = [&](const std::string& name) {
      return std::ranges::count(tried.vehicle.streams, name, &vehicle::Stream::name) != 0;
    };
    return Rerun{std::ranges::all_of(needed, has) ? std::optional(1ms) : std::nullopt, 1};
  };
  const vehicle::Vehicle small = shrink(job, fails, {.runs = 2000, .steps = 2000}).vehicle;
  ASSERT_EQ(small.chains.size(), 1);
  const auto& chain = small.chains[0].streams;
  EXPECT_EQ((std::vector{small.streams.at(chain[0]).name, small.streams.at(chain[1]).name}), needed);
}

TEST(Placements, AreAllDifferent) {
  const Placements placements("native", false);
  std::set<std::string> seen;
  std::uint64_t tried = 0;
  for (std::uint64_t run = placements.size() - 1; run >= 97; run -= 97, ++tried) {
    const sim::Job job = placements.job(run);
    seen.insert(to_toml(job.scenario, job.vehicle));
  }
  EXPECT_GT(tried, 1000);
  EXPECT_EQ(seen.size(), tried);
}

TEST(Isolation, TellsResultsFromCrashesAndHangs) {
  EXPECT_EQ(isolate([] { return Json(7); }, 1s).result.value(), 7);
  const Isolated thrown = isolate([]() -> Json { throw std::runtime_error("why"); }, 1s);
  EXPECT_EQ(thrown.cause + ": " + thrown.words, "exception: why");
  EXPECT_EQ(isolate([] { return Json(std::raise(SIGABRT)); }, 1s).cause, "Aborted");
  const auto spin = [] {
    for (volatile bool forever = true; forever;) {
    }
    return Json{};
  };
  EXPECT_EQ(isolate(spin, 1s).cause, "hang");
}

}  // namespace
}  // namespace kestrel::campaign
