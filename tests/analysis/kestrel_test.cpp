#include "analysis/kestrel.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <utility>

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

Nanos term_of(const StreamBound& bound, std::string_view cause) {
  const auto term = std::ranges::find(bound.terms, cause, &Term::cause);
  return term == bound.terms.end() ? Nanos{0} : term->time;
}

Nanos without_left_out(const StreamBound& bound) {
  return bound.worst - term_of(bound, "a message that its tick leaves out");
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

// With two messages on a tick and two omissions, the adversary has found 3,275 us.
TEST(Kestrel, OnlyAMessageThatItsTickLeavesOutKeepsKestrel9sAttitudeFromAProofUnderTwoOmissions) {
  EXPECT_LE(attitude_bound(load("kestrel-9", 0, 0)), 1150us);
  EXPECT_LE(attitude_bound(load("kestrel-9", 1, 0)), 2ms);
  const auto vehicle = load("kestrel-9", 2, 0);
  EXPECT_GT(attitude_bound(vehicle), 3275us);
  const std::vector<StreamBound> streams = bounds(vehicle, kOneOut).streams;
  for (std::size_t stream = 0; stream < streams.size(); ++stream) {
    if (vehicle.streams[stream].class_index == 0) {
      EXPECT_LE(without_left_out(streams[stream]), 2ms);
    }
  }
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

// A poll can slip in behind a tick's only frame, and its replies are then not held back.
TEST(Kestrel, AllowsForRepliesToAPollBehindALoneFrame) {
  auto vehicle = load("kestrel-9", 0, 0);
  const Nanos together = attitude_bound(vehicle, kWhole);
  EXPECT_GT(together - bounds(vehicle).streams.front().flag_margin, 1ms);
  std::erase_if(vehicle.streams, [](const vehicle::Stream& stream) {
    return stream.class_index == 0 && stream.name != "imu-a.rate";
  });
  EXPECT_GE(attitude_bound(vehicle, kWhole), together - 141us + 100us);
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

Narrowing crashes(int omissions, int failed) { return {false, omissions, failed, FaultModel::crashes}; }

// Thirty nodes, and two streams of that deadline.
vehicle::Vehicle quiet_vehicle(int computers, Nanos deadline, Nanos offset) {
  vehicle::Vehicle vehicle;
  vehicle.bound = {.omissions = 1, .crashes = computers / 2};
  vehicle.classes = {{"only", deadline}};
  for (int node = 0; node < 30; ++node)
    vehicle.nodes.push_back(
        {.name = std::to_string(node), .role = node < computers ? "computer" : "", .program = {}});
  for (const NodeId sender : {28, 29}) {
    vehicle.streams.push_back(
        {.name = "s", .sender = sender, .bytes = 8, .period = 2500us, .offset = offset, .min_gap = {}});
  }
  return vehicle;
}

TEST(Kestrel, FewerFaultsNeverRaiseABound) {
  const auto vehicle = load("six-nodes", 2, 1);
  const auto no_higher = [&](const Narrowing& fewer, const Narrowing& more) {
    const Analysis low = bounds(vehicle, fewer);
    const Analysis high = bounds(vehicle, more);
    EXPECT_LE(low.removal->worst, high.removal->worst);
    for (std::size_t id = 0; id < low.streams.size(); ++id)
      EXPECT_LE(low.streams[id].worst, high.streams[id].worst);
  };
  for (int k = 0; k <= 1; ++k) {
    for (int f = 0; f <= 1; ++f) {
      no_higher(crashes(k, f), crashes(k + 1, f));
      no_higher(crashes(k, f), crashes(k, 1));
      no_higher(crashes(k, f), {false, k, f, FaultModel::all});
      no_higher({false, k, f, FaultModel::crashes, true}, crashes(k, f));
    }
  }
}

// Hold-back lasts a number of rounds, so it is shorter with faster software.
TEST(Kestrel, FasterSoftwareNeverRaisesAnUrgentBound) {
  auto vehicle = load("six-nodes", 2, 1);
  int bounded = 0;
  for (const int bytes : {0, 4, 8}) {
    for (vehicle::Stream& stream : vehicle.streams)
      stream.bytes = stream.class_index == 0 ? bytes : stream.bytes;
    for (const Narrowing& faults : {crashes(1, 0), crashes(2, 0), {false, 2, 0, FaultModel::all, true}}) {
      Nanos faster{0};
      for (const Nanos reaction : {1us, 2us, 3us, 5us, 10us, 20us, 40us}) {
        vehicle.hardware.reaction = reaction;
        const Nanos bound = attitude_bound(vehicle, faults);
        EXPECT_LE(std::exchange(faster, bound), bound) << reaction.count();
        bounded += bound != kNever ? 1 : 0;
      }
    }
  }
  EXPECT_GT(bounded, 20);
}

TEST(Kestrel, AComputerOutsideTheViewCanCostADeadLeaderAnotherBallot) {
  for (const bool on_ticks : {true, false}) {
    auto vehicle = quiet_vehicle(5, 4ms, 1ms);
    if (!on_ticks) {
      for (vehicle::Stream& stream : vehicle.streams) stream.offset.reset();
    }
    const Nanos with_absent = attitude_bound(vehicle, crashes(0, 1));
    vehicle.bound.crashes = 1;
    EXPECT_GT(with_absent - attitude_bound(vehicle, crashes(0, 1)), 200us) << on_ticks;
    EXPECT_LT(with_absent, kNever) << on_ticks;
  }
}

// The adversary has found these times: with a restarted computer that talks into the round, and with a bid
// that an omission makes fail.
TEST(Kestrel, AllowsForBidsThatAreInVain) {
  const auto vehicle = load("kestrel-9", 2, 2);
  const auto bound = [&](int k, int f) {
    return attitude_bound(vehicle, {false, k, f, FaultModel::crashes, false});
  };
  EXPECT_GT(bound(0, 1), 1893us);
  EXPECT_LT(bound(0, 1), 3ms);
  EXPECT_GT(bound(1, 1), 2086us);
}

TEST(Kestrel, AFailedNodeAndAnOmissionLeaveAnUrgentClassABoundOnlyIfNodesJustCrash) {
  for (const Nanos offset : {0ms, 1ms}) {
    const auto vehicle = quiet_vehicle(3, 4ms, offset);
    const Nanos both = attitude_bound(vehicle, crashes(1, 1));
    EXPECT_GT(both, std::max(attitude_bound(vehicle, crashes(1, 0)), attitude_bound(vehicle, crashes(0, 1))));
    EXPECT_LT(both, 2ms);
    const StreamBound bound = bounds(vehicle, {false, 1, 1, FaultModel::all, true}).streams[0];
    EXPECT_EQ(bound.worst, kNever);
    EXPECT_THAT(std::string(bound.why_none), testing::HasSubstr("hold-back"));
  }
}

// The adversary has found 1,993 us, with two omissions and a computer that was behind.
TEST(Kestrel, AComputerThatComesBackCostsTimeWithoutAnyFailedNode) {
  const Narrowing faults{false, 2, 0, FaultModel::crashes, true};
  const StreamBound bound = bounds(load("kestrel-9", 2, 2), faults).streams[0];
  EXPECT_GT(without_left_out(bound) - bound.flag_margin, 1993us);
  EXPECT_LT(without_left_out(bound), 2600us);
  EXPECT_LT(without_left_out(bounds(load("kestrel-9", 2, 0), faults).streams[0]), 1850us);
  EXPECT_LE(attitude_bound(load("kestrel-9", 2, 2), crashes(1, 0)), 2ms);
}

// The adversary has found 2,835 us on a vehicle whose tick has one sender, as the imu's has.
TEST(Kestrel, ATicksOnlySenderCanDieUnheardByTheLeader) {
  const auto vehicle = load("six-nodes", 1, 1);
  EXPECT_GT(attitude_bound(vehicle, crashes(1, 1)), 2835us);
  EXPECT_LE(attitude_bound(vehicle, crashes(0, 1)), 2ms);
  EXPECT_LE(attitude_bound(vehicle, {false, 1, 1, FaultModel::crashes, true}), 2ms);
}

TEST(Kestrel, ASlowBusIsNotProvedForACrashSinceANewcomerMayLackTheClock) {
  auto vehicle = load("six-nodes", 1, 1);
  EXPECT_FALSE(bounds(vehicle, crashes(0, 1)).obstacle);
  vehicle.bitrate = 125'000;
  for (auto& each : vehicle.classes) each.deadline *= 8;
  for (vehicle::Stream& stream : vehicle.streams) stream.period *= 8;
  EXPECT_TRUE(bounds(vehicle, crashes(0, 1)).obstacle);
  EXPECT_FALSE(bounds(vehicle, crashes(1, 0)).obstacle);
}

// One bus has taken 1,035 us, as a computer that knew of no thrift put two bulk frames ahead of the accept.
TEST(Kestrel, TheSlowerBusCountsIfTheOtherCanDie) {
  const StreamBound bound = bounds(load("six-nodes", 2, 1), crashes(0, 0)).streams[1];
  EXPECT_GT(bound.worst - bound.flag_margin, 1035us);
  EXPECT_LT(attitude_bound(load("six-nodes", 2, 1), {false, 0, 0, FaultModel::crashes, true}), 1035us);
}

TEST(Kestrel, ShortAndLongMessagesOnATickAreRepairedOnce) {
  auto vehicle = load("six-nodes", 1, 0);
  const auto thrust = [&](int bytes) {
    vehicle.streams[1].bytes = bytes;
    return bounds(vehicle, crashes(1, 0)).streams[2];
  };
  const StreamBound usual = thrust(8);
  // An empty message can be over before the last of its tick is released.
  EXPECT_GT(term_of(thrust(0), "a slower frame on the bus"), term_of(usual, "a slower frame on the bus"));
  EXPECT_LT(thrust(0).worst, usual.worst + 100us);
  // A call draws every part.
  EXPECT_GE(term_of(thrust(16), "omissions"), term_of(usual, "omissions") + 131us);
  EXPECT_LT(thrust(16).worst, usual.worst + 320us);
}

// The adversary has made such a message take 1,947 us without an omission or a crash.
TEST(Kestrel, MessagesOffTheTicksCanGoTwiceWithoutAnyFault) {
  auto vehicle = quiet_vehicle(5, 4ms, 0ms);
  for (vehicle::Stream& stream : vehicle.streams) stream.offset.reset();
  const StreamBound bound = bounds(vehicle, {false, 0, 0, FaultModel::crashes, true}).streams[0];
  EXPECT_EQ(term_of(bound, "a second round"), 2 * 141us);
}

// On an overfull bus, a computer that had rejoined took 200 ms to deliver an urgent message.
TEST(Kestrel, ALongMessageThatMayBeLateLeavesNoBoundWhereNodesRejoin) {
  for (const int failed : {0, 1}) {
    auto vehicle = load("six-nodes", 0, failed);
    vehicle::Stream& image = vehicle.streams.back();
    image.burst = 1;
    image.bytes = 64;
    image.period = 20ms;
    EXPECT_LT(attitude_bound(vehicle, crashes(0, 0)), 2ms);
    image.period = 1ms;
    EXPECT_EQ(attitude_bound(vehicle, crashes(0, 0)) == kNever, failed > 0);
  }
}

TEST(Kestrel, StreamsThatShareAWaitEachGetAtLeastTheirOwn) {
  auto few = quiet_vehicle(3, 200ms, 0ms);
  few.streams[0].period = few.streams[1].period = 1s;
  few.streams.resize(100, few.streams[0]);
  auto many = few;
  many.streams.resize(600, few.streams[0]);
  const auto queueing = [](const StreamBound& bound) {
    return std::ranges::find(bound.terms, "more urgent frames, rounds and life-signs", &Term::cause)->time;
  };
  const Analysis alone = bounds(few, crashes(1, 0));
  const Analysis shared = bounds(many, crashes(1, 0));
  for (std::size_t id = 0; id < few.streams.size(); ++id)
    EXPECT_GE(queueing(shared.streams[id]), queueing(alone.streams[id])) << id;
  EXPECT_GE(worst_of_class(many, shared, 0), 600 * 111us);
}

TEST(Advice, TheLargestProofIsProvedAndOneMoreOmissionIsNot) {
  Analyzer analyzer(load("six-nodes", 2, 0), "kestrel");
  std::optional<Faults> proof = largest_proof(analyzer, faults_of(analyzer.vehicle()));
  ASSERT_TRUE(proof);
  Faults faults = proof.value_or(Faults{});
  EXPECT_TRUE(analyzer.proves(faults));
  ++faults.omissions;
  EXPECT_FALSE(analyzer.proves(faults));
}

TEST(Advice, AVerdictThatStopsAtTheFirstMissIsThatOfTheWholeAnalysisAndLeavesItWhole) {
  std::array<int, 2> verdicts{};
  for (const char* name : {"six-nodes", "kestrel-9", "hot-senders", "long-messages"}) {
    for (const int omissions : {0, 1, 3}) {
      const auto vehicle = load(name, omissions, 0);
      const Analysis whole = bounds(vehicle);
      Analyzer analyzer(vehicle, "kestrel");
      const bool proved = analyzer.proves(whole.faults);
      ++verdicts[proved ? 1 : 0];
      EXPECT_EQ(proved, schedulable(vehicle, whole)) << name << ' ' << omissions;
      EXPECT_TRUE(std::ranges::equal(analyzer.under(whole.faults).streams, whole.streams, {},
                                     &StreamBound::worst, &StreamBound::worst));
    }
  }
  EXPECT_THAT(verdicts, testing::Each(testing::Gt(0)));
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
