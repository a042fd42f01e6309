#include "analysis/kestrel.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "analysis/advice.hpp"
#include "analysis/error_rate.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::analysis {
namespace {

using namespace std::chrono_literals;

vehicle::Vehicle load(const std::string& name, int omissions, int crashes) {
  vehicle::Vehicle vehicle = vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/" + name + ".toml");
  vehicle.bound.omissions = omissions;
  vehicle.bound.crashes = crashes;
  return vehicle;
}

constexpr Narrowing kWhole;
constexpr Narrowing kOneOut{.one_bus_out = true};

Analysis bounds(const vehicle::Vehicle& vehicle, const Narrowing& narrowing = kWhole) {
  return analyze(vehicle, "kestrel", narrowing);
}

Nanos attitude_bound(const vehicle::Vehicle& vehicle, const Narrowing& buses = kOneOut) {
  return worst_of_class(vehicle, bounds(vehicle, buses), 0);
}

TEST(Kestrel, ProvesEveryTimeOfSixNodesWithoutFaults) {
  const auto vehicle = load("six-nodes", 0, 0);
  EXPECT_TRUE(schedulable(vehicle, bounds(vehicle)));
}

TEST(Kestrel, ProvesEveryTimeOfSixNodesUnderOneOmissionAndAnyFaultOfTheOtherBus) {
  const auto vehicle = load("six-nodes", 1, 0);
  EXPECT_TRUE(schedulable(vehicle, bounds(vehicle)));
}

// The adversary has made that relay come 2.4 ms after the crash.
TEST(Kestrel, ARelayOfItsLastMessagePutsOffANodesRemoval) {
  const auto vehicle = load("six-nodes", 0, 0);
  EXPECT_GT(bounds(vehicle).removal->worst - bounds(vehicle, kOneOut).removal->worst, 2500us);
}

TEST(Kestrel, ARemovalWaitsOutABurstOnlyWhereThereIsAnotherBus) {
  const auto vehicle = load("six-nodes", 1, 1);
  EXPECT_GT(bounds(vehicle).removal->worst, 15900us) << "the adversary has found that";
  EXPECT_GT(bounds(vehicle).removal->worst - bounds(load("six-nodes", 1, 0)).removal->worst, 5ms);
  EXPECT_LE(bounds(vehicle, kOneOut).removal->worst, 20ms);
}

TEST(Kestrel, ProvesKestrel9sAttitudeUnderTwoOmissionsOnOneBus) {
  EXPECT_LE(attitude_bound(load("kestrel-9", 0, 0)), 1150us);
  EXPECT_LE(attitude_bound(load("kestrel-9", 2, 0)), 2ms);
}

TEST(Kestrel, EveryFaultAndEverySlowerPartRaisesTheBound) {
  const auto vehicle = load("kestrel-9", 0, 0);
  const Nanos bound = attitude_bound(vehicle);
  EXPECT_GT(attitude_bound(load("kestrel-9", 1, 0)), bound);
  EXPECT_GT(attitude_bound(load("kestrel-9", 0, 1)), bound);
  EXPECT_GT(attitude_bound(vehicle, kWhole), bound);
  for (Nanos vehicle::Hardware::*part : {&vehicle::Hardware::reaction, &vehicle::Hardware::jitter}) {
    auto sluggish = vehicle;
    sluggish.hardware.*part *= 5;
    EXPECT_GT(attitude_bound(sluggish), bound);
  }
  auto unphased = vehicle;
  for (vehicle::Stream& stream : unphased.streams) stream.offset.reset();
  EXPECT_GT(attitude_bound(unphased), bound);
}

TEST(Kestrel, TermsAddUpToTheBoundAndIncludeTheLateFlag) {
  for (const StreamBound& bound : bounds(load("six-nodes", 1, 0), kOneOut).streams) {
    EXPECT_EQ(total(bound.terms), bound.worst);
    EXPECT_GE(bound.flag_margin, 60us);
  }
}

// Without faults, a long run of Kestrel-9 takes up to 914 us, when a poll is answered in mid-round.
TEST(Kestrel, AllowsForRepliesToAPoll) {
  const StreamBound bound = bounds(load("kestrel-9", 0, 0)).streams.front();
  EXPECT_THAT(bound.terms, testing::Contains(testing::Field(&Term::cause, testing::HasSubstr("poll"))));
  EXPECT_GT(bound.worst - bound.flag_margin, 1ms);
}

TEST(Kestrel, OnlyThriftAndFailedNodesMakeAMessageWaitForItsSendersTimer) {
  const auto waits = [](int crashes, const Narrowing& buses, int class_index) {
    auto vehicle = load("six-nodes", 2, crashes);
    for (vehicle::Stream& stream : vehicle.streams) stream.class_index = std::max(stream.class_index, 1);
    const auto stream = std::ranges::find(vehicle.streams, class_index, &vehicle::Stream::class_index);
    const auto terms = bounds(vehicle, buses).streams[stream - vehicle.streams.begin()].terms;
    return std::ranges::any_of(
        terms, [](const Term& term) { return term.cause == "waiting to be sent again" && term.time > 0ns; });
  };
  EXPECT_FALSE(waits(0, kWhole, 1));
  EXPECT_FALSE(waits(0, kOneOut, 2));
  EXPECT_TRUE(waits(0, kWhole, 2));
  EXPECT_TRUE(waits(1, kOneOut, 1));
}

TEST(Kestrel, EveryQuietNodeCanDelayARemovalByALifeSign) {
  auto vehicle = load("kestrel-9", 0, 0);
  const Nanos before = bounds(vehicle).removal->worst;
  for (int added = 0; added < 16; ++added)
    vehicle.nodes.push_back({.name = "quiet-" + std::to_string(added), .role = "sensor", .program = {}});
  EXPECT_GE(bounds(vehicle).removal->worst - before, 16 * 47us);
}

TEST(Kestrel, TwoMailboxesLetSlowerFramesIntoABurst) {
  auto vehicle = load("six-nodes", 0, 0);
  for (vehicle::Stream& stream : vehicle.streams) stream.burst = stream.min_gap ? 10 : stream.burst;
  const Nanos before = worst_of_class(vehicle, bounds(vehicle), 1);
  vehicle.hardware.tx_mailboxes = 2;
  EXPECT_GE(worst_of_class(vehicle, bounds(vehicle), 1) - before, 9 * 141us);
}

TEST(Kestrel, ALongMessageTakesAllItsFrames) {
  auto vehicle = load("six-nodes", 0, 0);
  const Nanos before = attitude_bound(vehicle);
  vehicle.streams[1].bytes = 24;
  EXPECT_GE(attitude_bound(vehicle) - before, 2 * 131us);
}

TEST(Kestrel, ARoundThatMayOutlastHoldBackHasNoBoundAndNorHasAnythingElse) {
  const Analysis analysis = bounds(load("kestrel-9", 8, 2));
  for (const StreamBound& bound : analysis.streams) EXPECT_EQ(bound.worst, kNever);
  EXPECT_EQ(analysis.removal->worst, kNever);
}

TEST(Kestrel, AnOverfullBusLeavesOnlyTheMoreUrgentClassesBounded) {
  auto vehicle = load("six-nodes", 0, 0);
  for (vehicle::Stream& stream : vehicle.streams) stream.burst *= stream.class_index == 3 ? 4 : 1;
  const Analysis analysis = bounds(vehicle);
  EXPECT_LT(worst_of_class(vehicle, analysis, 2), 50ms);
  EXPECT_EQ(worst_of_class(vehicle, analysis, 3), kNever);
  Analyzer analyzer(vehicle, "kestrel");
  EXPECT_THAT(remedies(analyzer, analysis.faults), testing::Contains(testing::HasSubstr("% of their rates")));
}

TEST(Kestrel, SchedulableNeedsTheRemovalAndTheGuardian) {
  auto vehicle = load("six-nodes", 0, 0);
  Analysis slow_removal = analyze(vehicle, "kestrel");
  slow_removal.removal->worst = vehicle.bound.removal + 1ns;
  EXPECT_FALSE(schedulable(vehicle, slow_removal));
  vehicle.hardware.guardian = false;
  const Analysis unguarded = analyze(vehicle, "kestrel");
  EXPECT_THAT(unguarded.obstacle, testing::Optional(testing::HasSubstr("guardian")));
  EXPECT_FALSE(schedulable(vehicle, unguarded));
}

// One error a second, so a window holds 0.01 of them.
TEST(ErrorRate, FollowsThePoissonTail) {
  const Excesses rates = excesses({.omissions = 1}, 10ms, 10'000, 1e-4);
  const double one_or_more = 1 - std::exp(-0.01);
  const double two_or_more = one_or_more - 0.01 * std::exp(-0.01);
  EXPECT_NEAR(rates.one_bus, one_or_more, 1e-9);
  EXPECT_NEAR(rates.two_buses, 2 * one_or_more * two_or_more, 1e-12);
  EXPECT_EQ(excesses({}, 10ms, 10'000, 0).one_bus, 0);
}

}  // namespace
}  // namespace kestrel::analysis
