// The shared clock, with crystals at the ends of their tolerance.
#include <map>

#include "clock_bench.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr Nanos kPromised = 10us;
constexpr NodeId kListener = kClockSeats;

class Clocks : public testing::TestWithParam<int> {
 protected:
  Clocks() {
    bench.run(4ms);
    bench.forget();
  }
  void TearDown() override { EXPECT_LE(bench.spread.count(), most_apart.count()); }

  [[nodiscard]] bool is(const can::Frame& frame, int size) const {
    return bench.kind_of(frame) == Kind::time && frame.dlc == size;
  }
  Nanos a_while() { return bench.random.between(20ms, 150ms); }

  ClockBench bench{static_cast<std::uint64_t>(GetParam())};
  Nanos most_apart = kPromised;
};

TEST(ClockError, IsThirtyMicrosecondsAtTheDefaultsAndGrowsWithJitterAndDrift) {
  EXPECT_LE(Timescale::error_for(1us, 2us, 100), 30us);
  EXPECT_GT(Timescale::error_for(1us, 4us, 100), 50us);
  EXPECT_GT(Timescale::error_for(1us, 2us, 200), 50us);
}

// Some nodes have the first view at that vote, and others only at the commit or after a repair.
TEST(VehicleTime, CountsFromTheVoteThatDecidedTheFirstViewHoweverLateTheNodeFollows) {
  const ClockPlan plan;
  ClockNode founder(plan, 0, 0, std::nullopt);
  founder.install({.id = {1, 0}}, true);
  founder.clock.on_vote({.at = 5ms});
  founder.context.now = 6ms;
  founder.tip = {.id = {1, 1}, .view = only(kClockNodes) - 1};
  founder.clock.on_advance();
  EXPECT_LT(std::chrono::abs(founder.time().now - 1ms), kPromised);
}

TEST_P(Clocks, AgreeCloselyForLittleOfTheBus) {
  bench.run(500ms);
  EXPECT_LE(bench.spread, kPromised);
  EXPECT_EQ(bench.longest_unsound(), 0ns);
  bench.forget();
  bench.run(1s);
  most_apart = 4us;
  EXPECT_LT(std::ranges::max(bench.bits), 4000);
}

TEST_P(Clocks, CountVehicleTimeFromTheFirstView) {
  EXPECT_EQ(bench[kListener].time().now, kLongAgo);
  bench.run(5ms);
  for (NodeId node = 0; node < kClockNodes; ++node) {
    EXPECT_LT(std::chrono::abs(bench[node].time().now - (bench.now - 5100us)), kPromised);
    EXPECT_EQ(bench[node].time().error, bench.plan.timing.clock_error);
  }
}

TEST_P(Clocks, ANodeThatMissedWhenTheFirstViewWasLearnsIt) {
  bench.gets = [&](NodeId node, can::Frame& /*frame*/) { return node != kListener || bench.now > 10ms; };
  bench.run(60ms);
  EXPECT_LT(std::chrono::abs(bench[kListener].time().now - bench[0].time().now), kPromised);
  EXPECT_NE(bench[kListener].time().error, kNever);
}

TEST_P(Clocks, ASourceDeposedAtTheFirstViewTakesItsSuccessorsZero) {
  bench.gets = [&](NodeId node, can::Frame& /*frame*/) { return node != 1 || bench.tip.id.round > 1; };
  while (bench.tip.id.round == 0) bench.run(ClockBench::kSlot);
  bench.tip.leader = 1;
  bench.run(12ms);
  for (const NodeId node : {NodeId{0}, kListener}) {
    const Nanos zero = bench[node].clock.now() - bench[node].time().now;
    EXPECT_EQ(zero, bench[1].clock.now() - bench[1].time().now);
  }
}

TEST_P(Clocks, StaySoundWhileSourcesCrashAndRejoin) {
  for (int round = 0; round < 8; ++round) {
    bench.run(a_while());
    const Seat first = bench.tip.leader;
    bench.crash(first);
    bench.run(bench.random.between(0ms, 6ms));
    const Seat second = bench.tip.leader;
    bench.crash(second);
    bench.run(a_while());
    EXPECT_EQ(bench.longest_unsound(), 0ns);
    for (const NodeId node : {first, second, kListener}) bench.restart(node);
    bench.run(4ms);
    EXPECT_LT(bench.longest_unsound(), 2ms);
    bench.forget_lapses();
  }
}

TEST_P(Clocks, StaySoundWhenABusIsLost) {
  bench.run(a_while());
  for (NodeId node = 0; node < kClockNodes; ++node) bench[node].buses = bus_bit(GetParam() % 2);
  bench.run(500ms);
  EXPECT_EQ(bench.longest_unsound(), 0ns);
}

TEST_P(Clocks, ReachNodesThatCannotHearTheSource) {
  bench.run(a_while());
  bench[0].buses = bus_bit(0);
  bench[1].buses = bench[kListener].buses = bus_bit(1);
  bench.run(500ms);
  bench.crash(0);
  bench.run(200ms);
  EXPECT_EQ(bench.longest_unsound(), 0ns);
}

TEST_P(Clocks, ANodeThatLosesTwoReadingsInEveryWindowStaysSound) {
  for (NodeId node = 0; node < kClockNodes; ++node) bench[node].buses = bus_bit(0);
  std::array<Nanos, 2> lost{kLongAgo, kLongAgo};
  bench.gets = [&](NodeId node, can::Frame& frame) {
    if (node != kListener || !is(frame, Reading::kSize) || bench.now - lost[0] < 10ms) return true;
    lost = {lost[1], bench.now};
    return false;
  };
  bench.run(500ms);
  EXPECT_EQ(bench.longest_unsound(), 0ns);
}

TEST_P(Clocks, ADeafNodeKnowsThatItIsNotSoundAndRecovers) {
  bench.run(a_while());
  bench[kListener].buses = 0;
  bench.run(45ms);
  EXPECT_FALSE(bench[kListener].clock.sound());
  EXPECT_EQ(bench[kListener].time().error, kNever);
  bench.run(2s);
  bench[kListener].buses = kBothBuses;
  bench.run(10ms);
  EXPECT_TRUE(bench[kListener].clock.sound());
  most_apart = bench.plan.timing.clock_error;
}

TEST_P(Clocks, ASourceThatIsCutOffStopsBeingSound) {
  bench.run(a_while());
  bench[0].buses = 0;
  bench.tip.leader = 1;
  bench.run(55ms);
  EXPECT_FALSE(bench[0].clock.sound());
  bench.run(500ms);
  bench[0].buses = kBothBuses;
  bench.run(15ms);
  EXPECT_TRUE(bench[0].clock.sound());
  most_apart = bench.plan.timing.clock_error;
}

TEST_P(Clocks, ALeaderWithoutTheTimeWaitsUntilNobodyHasIt) {
  bench.gets = [&](NodeId node, can::Frame& frame) {
    return node != 1 || bench.kind_of(frame) != Kind::time;
  };
  bench.run(1s);
  bench.tip.leader = 1;
  bench.run(70ms);
  EXPECT_TRUE(bench[1].clock.sound() && bench[kListener].clock.sound());
  most_apart = bench.plan.timing.clock_error;
}

TEST_P(Clocks, KnowHowFarASourceWithOnlyItsBatteryHasSetThemBack) {
  bench.run(a_while());
  VehicleClock& listener = bench[kListener].clock;
  const Nanos zero = listener.zero().value();
  EXPECT_EQ(listener.take_setback(), 0ns);
  bench.gets = [&](NodeId node, can::Frame& frame) {
    return node != 1 || bench.kind_of(frame) != Kind::time;
  };
  bench.restart(1, bench[0].time().now);
  bench.tip.leader = 1;
  Nanos setback{};
  for (const Nanos end = bench.now + 1s; setback == 0ns && bench.now < end; setback = listener.take_setback())
    bench.run(ClockBench::kSlot);
  EXPECT_LT(std::chrono::abs(setback - zero), 200us);
  EXPECT_LT(listener.reached(), listener.now() - zero / 2);
  EXPECT_EQ(listener.take_setback(), 0ns);
  most_apart = bench.plan.timing.clock_error;
}

// Were each half to follow its own sources, the two would drift apart for ever.
TEST_P(Clocks, KeepTheirBoundWhenTwoHalvesTakeTurnsAndHearNoneOfEachOthersReadings) {
  bench.run(a_while());
  bench.gets = [&](NodeId node, can::Frame& frame) {
    return bench.kind_of(frame) != Kind::time || bench.plan.ids[frame.base_id()].owner % 2 == node % 2;
  };
  for (int turn = 1; turn <= 40; ++turn) {
    bench.tip.leader = static_cast<Seat>(turn % 4);
    bench.run(bench.random.between(5ms, 30ms));
  }
  most_apart = bench.plan.timing.clock_error;
}

TEST_P(Clocks, KeepTheirBoundWhoeverLeadsAndWhateverIsLost) {
  std::array<double, kClockNodes> loss{};
  bench.gets = [&](NodeId node, can::Frame& /*frame*/) { return !bench.random.chance(loss[node]); };
  for (int turn = 0; turn < 100; ++turn) {
    loss[bench.random.below(kClockNodes)] = bench.random.between(0, 2) / 2.0;
    bench.tip.leader = static_cast<Seat>(bench.random.below(kClockSeats));
    loss[bench.tip.leader] = 0;
    bench.run(bench.random.between(1ms, 15ms));
  }
  most_apart = bench.plan.timing.clock_error;
}

TEST_P(Clocks, StaySoundWhileTheLeadKeepsChangingHands) {
  for (int turn = 1; turn <= 50; ++turn) {
    bench.tip.leader = static_cast<Seat>(turn % kClockSeats);
    bench.run(bench.random.between(8ms, 12ms));
  }
  EXPECT_EQ(bench.longest_unsound(), 0ns);
}

TEST_P(Clocks, RecoverFromALongOutageWithOrWithoutTheirSource) {
  for (const bool source_dies : {false, true}) {
    bench.run(a_while());
    bench.rounds = false;
    if (source_dies) bench.crash(0);
    bench.run(1s);
    EXPECT_FALSE(bench[kListener].clock.sound());
    bench.rounds = true;
    bench.run(source_dies ? 70ms : 10ms);
    EXPECT_TRUE(bench[kListener].clock.sound());
  }
  most_apart = bench.plan.timing.clock_error;
}

// Crystals are fast or slow by the seed, so nodes come back both ahead of the source and behind it.
class LongAbsence : public Clocks {
 protected:
  void expect_all_run_with_a_bound() {
    for (NodeId node = 0; node < kClockNodes; ++node) {
      EXPECT_NE(bench[node].time().error, kNever) << int{node};
      EXPECT_LT(std::chrono::abs(bench[node].time().now - bench[0].time().now), most_apart) << int{node};
    }
  }
  void SetUp() override {
    most_apart = bench.plan.timing.clock_error;
    bench.run(a_while());
  }

  const Nanos absence = std::array<Nanos, 4>{1min, 25min, 24h, 24h * 300}[GetParam() % 4];
};

TEST_P(LongAbsence, HoldsNoClockStillWhenTheSourceGoesOn) {
  bench.skip(absence);
  bench.run(15ms);
  expect_all_run_with_a_bound();
}

TEST_P(LongAbsence, HoldsNoClockStillWhenAnotherComputerTakesOver) {
  bench.skip(absence);
  bench.tip.leader = 2;
  bench.run(70ms);
  expect_all_run_with_a_bound();
}

// It may have bid with that time, and nodes may have taken the bid.
TEST_P(LongAbsence, DoesNotMoveTheTimeOfASuccessorThatMissedNothing) {
  const auto offset = [&] { return bench[2].clock.now() - bench[2].context.now; };
  const Nanos before = offset();
  bench.skip(absence);
  bench.tip.leader = 2;
  bench.run(70ms);
  EXPECT_LT(std::chrono::abs(offset() - before), kPromised);
}

TEST_P(LongAbsence, HoldsNoClockStillInANewEra) {
  bench.skip(absence);
  bench.found(3);
  bench.run(20ms);
  expect_all_run_with_a_bound();
}

TEST_P(LongAbsence, HoldsNoClockStillWhenALeaderComesBackAndGetsNoReading) {
  bench[1].buses = 0;
  bench.skip(absence);
  bench.run(15ms);
  bench[1].buses = kBothBuses;
  bench.tip.leader = 1;
  bench.gets = [&](NodeId node, can::Frame& frame) {
    return node != 1 || bench.plan.ids[frame.base_id()].owner == 1 || bench.kind_of(frame) != Kind::time;
  };
  bench.run(110ms);
  expect_all_run_with_a_bound();
}

TEST_P(Clocks, IgnoreReplayedAndCorruptFrames) {
  bench.gets = [&](NodeId /*node*/, can::Frame& frame) {
    if (bench.kind_of(frame) == Kind::time && bench.random.chance(0.02))
      frame.data[bench.random.below(frame.dlc)] ^= bench.random.between(1, 255);
    return true;
  };
  for (int i = 0; i < 1000; ++i) {
    const std::size_t first = bench.random.below(bench.carried.size() - 1);
    for (const std::size_t index : {first, first + 1}) {
      bench.replay(0, bench.carried[index]);
      bench.run(300us);
    }
    bench.replay(1, {.id = ClockPlan::kCommitId});
    if (i % 50 == 0) bench.restart(kListener);
  }
  EXPECT_EQ(bench[kListener + 1].unsound_for, 0ns);
}

TEST_P(Clocks, ANewcomerThatGetsOnlyTheFailedAttemptsAtMarkersIsNotMisled) {
  bench.run(a_while());
  for (NodeId node = 0; node < kClockNodes; ++node) bench[node].buses = bus_bit(0);
  bench.restart(kListener);
  const Nanos until = bench.now + 10ms;
  bool failed = false;
  bench.fails = [&](const can::Frame& frame) {
    if (is(frame, Marker::kSize)) failed = !failed && bench.now < until;
    return is(frame, Marker::kSize) && failed;
  };
  bench.gets = [&](NodeId node, can::Frame& frame) {
    return node != kListener || !is(frame, Marker::kSize) || failed || bench.now >= until;
  };
  bench.run(20ms);
  EXPECT_TRUE(bench[kListener].clock.sound());
}

TEST_P(Clocks, TwoComputersNeverSendTheSameMarker) {
  bench.run(a_while());
  bench.gets = [&](NodeId node, can::Frame& frame) { return node >= kListener || !is(frame, Marker::kSize); };
  for (int i = 0; i < 20; ++i) {
    bench.run(bench.random.between(5ms, 10ms));
    bench.restart(kListener);
  }
  std::map<can::Bytes, std::uint32_t> senders;
  for (const can::Frame& frame : bench.carried) {
    if (!is(frame, Marker::kSize)) continue;
    EXPECT_EQ(senders.try_emplace(frame.data, frame.id).first->second, frame.id);
  }
}

TEST_P(Clocks, GoOnInANewEraAndAfterAPowerCycle) {
  bench.run(a_while());
  bench.found(3);
  bench.run(a_while());
  const Nanos battery = bench[0].time().now + 100ms;
  bench.rounds = false;
  bench.run(100ms);
  for (NodeId node = 0; node < kClockNodes; ++node)
    bench.restart(node, node == 2 ? std::optional(battery) : std::nullopt);
  bench.found(2);
  bench.rounds = true;
  const Nanos founded = bench.now;
  bench.run(20ms);
  EXPECT_LT(std::chrono::abs(bench[kListener].time().now - (battery + bench.now - founded)), kPromised);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Clocks, testing::Range(0, 200));
INSTANTIATE_TEST_SUITE_P(Seeds, LongAbsence, testing::Range(0, 40));

}  // namespace
}  // namespace kestrel::protocol::core
