#include "adversary/search.hpp"

#include <gtest/gtest.h>

#include <set>

#include "adversary/moves.hpp"
#include "adversary/opening.hpp"
#include "analysis/analysis.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::adversary {
namespace {

using namespace std::chrono_literals;

vehicle::Vehicle load(const std::string& name, int omissions, int crashes) {
  vehicle::Vehicle vehicle = vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/" + name + ".toml");
  vehicle.bound.omissions = omissions;
  vehicle.bound.crashes = crashes;
  vehicle.proof = {omissions, crashes, vehicle::FaultModel::crashes};
  return vehicle;
}

Search brief_search(int steps) {
  Search options;
  options.target.class_index = 0;
  options.climbs = 2;
  options.steps = steps;
  return options;
}

Nanos bound_of(const vehicle::Vehicle& vehicle, const Search& options) {
  return analysis::worst_of_class(vehicle, analysis::analyze(vehicle, options.protocol, options.narrowing),
                                  *options.target.class_index);
}

TEST(Adversary, ComesCloseToTheBoundOfPlainCanAndNeverBeatsIt) {
  const auto vehicle = load("kestrel-9", 2, 0);
  Search options = brief_search(200);
  options.protocol = "native";
  const Nanos found = search(vehicle, options).slowest.worst;
  EXPECT_LE(found, bound_of(vehicle, options));
  EXPECT_GE(found, bound_of(vehicle, options) * 3 / 4);
}

TEST(Adversary, NeverBeatsABoundOfTheDefaultProtocol) {
  for (const auto& [omissions, crashes, one_bus_out] : {std::tuple(1, 0, true), {0, 0, false}}) {
    const auto vehicle = load("six-nodes", omissions, crashes);
    for (int class_index = 0; class_index < 2; ++class_index) {
      Search options = brief_search(100);
      options.target.class_index = class_index;
      options.narrowing.one_bus_out = one_bus_out;
      const Nanos found = search(vehicle, options).slowest.worst;
      EXPECT_GT(found, 500us);
      EXPECT_LE(found, bound_of(vehicle, options)) << vehicle.classes[class_index].name;
      EXPECT_LT(bound_of(vehicle, options), kNever);
    }
  }
}

TEST(Adversary, BeatsNoBoundOfAnyClassAndBreaksNoPromiseInsideAProof) {
  const auto vehicle = load("six-nodes", 2, 1);
  for (int class_index = 0; class_index < std::ssize(vehicle.classes); ++class_index) {
    Search options = brief_search(200);
    options.target.class_index = class_index;
    options.narrowing.proof = true;
    SCOPED_TRACE(vehicle.classes[class_index].name);
    const Findings found = search(vehicle, options);
    EXPECT_GT(found.slowest.worst, 1ms);
    EXPECT_LE(found.slowest.worst, bound_of(vehicle, options));
    EXPECT_FALSE(found.beating);
    EXPECT_FALSE(found.broken);
  }
}

TEST(Adversary, OneOmissionCostsKestrel9LittleMoreThanAFrame) {
  Search options = brief_search(300);
  options.narrowing.one_bus_out = true;
  const Findings found = search(load("kestrel-9", 1, 0), options);
  EXPECT_FALSE(found.broken);
  EXPECT_LT(found.slowest.worst, 1250us);
}

TEST(Adversary, ReportsTheBoundOfAStreamThatIsNotItsTarget) {
  const auto vehicle = load("six-nodes", 2, 1);
  const Budget budget{.faults = {2, 1, vehicle::FaultModel::crashes}, .absent = 1, .window = 10ms};
  const auto deployment = deploy::deploy(vehicle, deploy::kDefaultProtocol);
  const analysis::Analysis proof = analysis::analyze(vehicle, deploy::kDefaultProtocol, {.proof = true});
  analysis::Analysis bounds = proof;
  const auto beaten = [&] {
    return run_trial({vehicle, {.duration = 40ms, .faults = {}}}, *deployment, {0}, budget, &bounds).beaten;
  };
  EXPECT_EQ(beaten(), "");
  bounds.streams.back().worst = proof.streams.back().flag_margin + 1ms;
  EXPECT_TRUE(beaten().starts_with(vehicle.streams.back().name));
}

TEST(Budget, TheModelAllLetsTheOtherBusFailInOneWay) {
  const Budget budget{.faults = {2, 1, vehicle::FaultModel::all}, .window = 10ms};
  vehicle::Fault cut;
  cut.kind = vehicle::FaultKind::split;
  cut.bus = budget.other();
  vehicle::Fault flip = cut;
  flip.kind = vehicle::FaultKind::flip;
  EXPECT_TRUE(budget.in_model({.faults = {cut}}));
  EXPECT_TRUE(budget.in_model({.faults = {flip}}));
  EXPECT_FALSE(budget.in_model({.faults = {cut, flip}}));
  EXPECT_FALSE(budget.in_model({.faults = {flip, flip}}));
}

TEST(Budget, CountsOmissionsOnTheGoodBusInEachWindowButNoBabbler) {
  using enum record::FaultKind;
  const Budget budget{.faults = {.omissions = 1, .crashes = 1}, .window = 10ms, .good_bus = 1};
  const record::Fault first{.at = 1ms, .kind = omission, .buses = bus_bit(1)};
  const auto covers = [&](const record::Fault& second) { return budget.covers(std::array{first, second}); };
  EXPECT_TRUE(covers({.at = 2ms, .kind = omission, .buses = bus_bit(0)}));
  EXPECT_TRUE(covers({.at = 11ms, .kind = omission, .buses = bus_bit(1)}));
  EXPECT_FALSE(covers({.at = 10ms, .kind = omission, .buses = bus_bit(1)}));
  EXPECT_TRUE(covers({.at = 2ms, .kind = babble, .node = 0, .buses = kBothBuses}));
}

TEST(Adversary, TriesEveryFaultOfTheCrashesModelAndNoOther) {
  using enum vehicle::FaultKind;
  const auto vehicle = load("six-nodes", 1, 1);
  const Budget budget{.faults = {1, 1, vehicle::FaultModel::crashes}, .absent = 1, .window = 10ms};
  const auto deployment = deploy::deploy(vehicle, deploy::kDefaultProtocol);
  vehicle::Random random(1, 0);
  const Trial calm = run_trial({vehicle, {.duration = 20ms, .faults = {}}}, *deployment, {0}, budget);
  std::set<std::string> seen;
  for (int draw = 0; draw < 2000; ++draw) {
    const vehicle::Scenario scenario = mutate(vehicle, budget, calm, random);
    seen.emplace(vehicle::kPayloadNames.at(static_cast<std::size_t>(scenario.payload)));
    for (const vehicle::Fault& fault : scenario.faults) {
      seen.emplace(name_of(fault.kind));
      if (fault.restart_after) seen.emplace("restart");
      if (fault.mid_frame) seen.emplace("mid-frame");
      if (fault.kind == bus_down)
        seen.emplace(vehicle::kStuckNames.at(static_cast<std::size_t>(fault.stuck)));
      EXPECT_FALSE(fault.length);
    }
  }
  for (int climb = 0; climb < 8; ++climb) {
    const Setting setting = draw_setting(vehicle, budget, climb, random);
    if (setting.early) seen.emplace("first ticks");
    if (!setting.at_power_on.empty()) seen.emplace("absent");
  }
  EXPECT_EQ(seen, (std::set<std::string>{"absent", "bus_down", "crash", "dominant", "first ticks", "flip",
                                         "last_bit", "mid-frame", "random", "recessive", "restart", "stuffed",
                                         "zeros"}));
}

TEST(Budget, CountsOmissionsOnBothBusesTogetherWhereNodesOnlyCrash) {
  using enum record::FaultKind;
  const Budget budget{.faults = {1, 0, vehicle::FaultModel::crashes}, .window = 10ms, .good_bus = 1};
  const record::Fault first{.at = 1ms, .kind = omission, .buses = bus_bit(1)};
  const record::Fault dies{.at = 2ms, .kind = bus_down, .buses = bus_bit(0)};
  const record::Fault second{.at = 2ms, .kind = omission, .buses = bus_bit(0)};
  EXPECT_FALSE(budget.covers(std::array{first, second}));
  EXPECT_TRUE(budget.covers(std::array{first, dies, second}));
}

TEST(Budget, AFailedNodeCountsUntilAViewLeavesItOut) {
  using enum record::FaultKind;
  const Budget budget{.faults = {.crashes = 1}};
  const std::array crashes{record::Fault{.at = -1ms, .kind = crash, .node = 2},
                           record::Fault{.at = 1ms, .kind = crash, .node = 0},
                           record::Fault{.at = 9ms, .kind = crash, .node = 1}};
  EXPECT_TRUE(budget.covers(crashes, std::array{ViewChange{8ms, only(1)}}));
  EXPECT_FALSE(budget.covers(crashes, std::array{ViewChange{10ms, only(1)}}));
}

TEST(Budget, UnderFewCrashesANodeCountsUntilItIsAMemberAgain) {
  const Budget budget{.faults = {0, 1, vehicle::FaultModel::few_crashes}};
  const std::vector<ViewChange> views{{0ms, 0b111}, {20ms, 0b110}, {50ms, 0b111}};
  const auto covers = [&](NodeId second, Nanos at) {
    return budget.covers(std::vector<record::Fault>{{.at = 5ms, .node = 0}, {.at = at, .node = second}},
                         views);
  };
  EXPECT_TRUE(covers(0, 49ms));
  EXPECT_FALSE(covers(1, 49ms));
  EXPECT_TRUE(covers(1, 51ms));
}

TEST(Budget, ANodeThatIsOutsideTheViewCanFailAgainForNothing) {
  using enum record::FaultKind;
  const Budget budget{.faults = {.crashes = 0}};
  const std::array crash_of_first{record::Fault{.at = 5ms, .kind = crash, .node = 0}};
  EXPECT_TRUE(budget.covers(crash_of_first, std::array{ViewChange{0ms, only(1)}}));
  EXPECT_FALSE(budget.covers(crash_of_first, std::array{ViewChange{0ms, only(0) | only(1)}}));
}

// The record dates it 0, like a crash in the first view.
TEST(Adversary, AComputerThatIsDeadAtPowerOnIsNoneOfTheFailedNodes) {
  const auto vehicle = load("six-nodes", 1, 1);
  const Budget budget{.faults = {0, 0, vehicle::FaultModel::crashes}, .absent = 1, .window = 10ms};
  const auto deployment = deploy::deploy(vehicle, deploy::kDefaultProtocol);
  const auto worst = [&](Nanos at, std::optional<Nanos> restart_after) {
    vehicle::Fault crash;
    crash.node = 2;
    crash.at = at;
    crash.restart_after = restart_after;
    return run_trial({vehicle, {.duration = 20ms, .faults = {crash}}}, *deployment, {0}, budget).worst;
  };
  EXPECT_GT(worst(vehicle::kAtPowerOn, std::nullopt), 500us);
  EXPECT_GT(worst(vehicle::kAtPowerOn, 1ms), 500us);
  EXPECT_EQ(worst(0ms, std::nullopt), 0us);
}

TEST(Adversary, KeepsWhatWasWithinTheBoundOfARunThatLeavesIt) {
  const auto vehicle = load("six-nodes", 1, 1);
  const Budget budget{.faults = {1, 1, vehicle::FaultModel::crashes}, .absent = 1, .window = 10ms};
  const auto deployment = deploy::deploy(vehicle, deploy::kDefaultProtocol);
  sim::Job job{vehicle, {.duration = 60ms, .faults = {{.at = 10ms, .node = 2}, {.at = 50ms, .node = 1}}}};
  const verify::Verdict verdict = sim::run_in_memory(job, {});
  ASSERT_LT(verdict.share_within_bound, 1);
  EXPECT_GT(verdict.latency[0].worst_within_bound, 500us);
  EXPECT_EQ(run_trial(job, *deployment, {0}, budget).worst, verdict.latency[0].worst_within_bound);
  EXPECT_GT(verdict.max_removal_within_bound, 1ms);
  EXPECT_EQ(run_trial(job, *deployment, {}, budget).worst, verdict.max_removal_within_bound);
}

TEST(Adversary, PausesMoreComputersInTurnThanMayFailAtOnce) {
  const auto vehicle = load("six-nodes", 1, 1);
  const Budget budget{.faults = {1, 1, vehicle::FaultModel::all}, .absent = 1, .window = 10ms};
  const auto deployment = deploy::deploy(vehicle, deploy::kDefaultProtocol);
  const Trial calm = run_trial({vehicle, {.duration = 40ms, .faults = {}}}, *deployment, {0}, budget);
  vehicle::Random random(1, 0);
  int relays = 0;
  for (int draw = 0; draw < 1000; ++draw) {
    const vehicle::Scenario scenario = mutate(vehicle, budget, calm, random);
    if (std::ranges::count(scenario.faults, vehicle::FaultKind::pause, &vehicle::Fault::kind) < 3) continue;
    ++relays;
    EXPECT_GT(run_trial({vehicle, scenario}, *deployment, {0}, budget).worst, 0us);
  }
  EXPECT_GT(relays, 2);
}

TEST(Adversary, BringsAnAbsentComputerBackJustBeforeTheSlowestMessage) {
  const auto vehicle = load("six-nodes", 1, 1);
  const Budget budget{.faults = {0, 0, vehicle::FaultModel::crashes}, .absent = 1, .window = 10ms};
  const auto deployment = deploy::deploy(vehicle, deploy::kDefaultProtocol);
  vehicle::Fault absence;
  absence.node = 2;
  absence.at = vehicle::kAtPowerOn;
  const Trial calm = run_trial({vehicle, {.duration = 40ms, .faults = {absence}}}, *deployment, {0}, budget);
  vehicle::Random random(1, 0);
  int near = 0;
  for (int draw = 0; draw < 1000; ++draw) {
    const auto back = mutate(vehicle, budget, calm, random).faults.front().restart_after;
    near += back && std::chrono::abs(calm.power_on + *back - calm.from) < 1ms ? 1 : 0;
  }
  EXPECT_GT(near, 10);
}

TEST(Adversary, ItsResultIsAScenarioFileThatReplaysOnAnyNumberOfThreads) {
  const auto vehicle = load("six-nodes", 2, 1);
  Search options = brief_search(60);
  const Trial found = search(vehicle, options).slowest;
  options.threads = 2;
  EXPECT_EQ(search(vehicle, options).slowest.scenario, found.scenario);
  const auto scenario = vehicle::parse_scenario(vehicle::to_toml(found.scenario, vehicle), vehicle);
  EXPECT_EQ(sim::run_in_memory({vehicle, scenario}).latency[0].worst_within_bound, found.worst);
}

}  // namespace
}  // namespace kestrel::adversary
