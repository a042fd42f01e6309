#include <set>

#include "bench.hpp"

namespace kestrel::wire {
namespace {

using can::ErrorState;
using testing::ElementsAre;
using testing::IsEmpty;

const can::Frame kUrgent = parse_frame("010#");
bool is_the_frame(const can::Frame& frame) { return frame == kFrame; }

TEST(Faults, LinkDownLeavesTheNodePassiveAndRetryingUntilItEnds) {
  Bench bench;
  bench.inject(LinkDown{kT, 10ms});
  bench.send(kT);
  bench.send(kX, kUrgent);
  bench.run(9ms);
  EXPECT_THAT(bench.received(kT), IsEmpty());
  EXPECT_THAT(bench.received(kY), ElementsAre(kUrgent));
  EXPECT_EQ(bench.wire.counters(kT, 0).transmit, 128);
  EXPECT_EQ(bench.omissions(), 0);
  bench.run(2ms);
  EXPECT_THAT(bench.received(kY), ElementsAre(kUrgent, kFrame));
}

TEST(Faults, ASenderThatReturnsInMidFrameCostsAnOmission) {
  for (int bit = 1; bit < kLength; ++bit) {
    for (const Fault& fault :
         {Fault(LinkDown{kT, Bench::kStart + bit * 1us}), Fault(BusDown{false, Bench::kStart + bit * 1us})}) {
      Bench bench;
      bench.inject(fault);
      bench.send(kT);
      bench.run(bit * 1us);
      const bool in_mid_frame = bench.wire.sending(kT);
      bench.run(1ms);
      EXPECT_THAT(bench.received(kX), ElementsAre(kFrame)) << bit;
      EXPECT_EQ(bench.omissions(), in_mid_frame ? 1 : 0) << bit;
    }
  }
}

TEST(Faults, AReceiverThatReturnsInMidFrameCostsAnOmission) {
  for (int bit = 1; bit < kLength; ++bit) {
    Bench bench;
    bench.inject(LinkDown{kX, Bench::kStart + bit * 1us});
    bench.send(kT);
    bench.run(1ms);
    EXPECT_EQ(bench.omissions(), 1) << bit;
  }
}

TEST(Faults, BusOffTakes32FailuresKeepsTheMailboxAndRecovers) {
  Bench bench;
  bench.inject(BusOff{kT, 2ms});
  bench.send(kT);
  bench.run(5ms);
  EXPECT_EQ(bench.failures(kT).size(), 32);
  EXPECT_THAT(bench.states(kT), ElementsAre(ErrorState::passive, ErrorState::bus_off, ErrorState::active));
  const auto changes = bench.events(kT, can::EventKind::state);
  EXPECT_GE(changes.at(2).at - changes[1].at, 1408us);
  EXPECT_THAT(bench.received(kX), ElementsAre(kFrame));
}

TEST(Faults, ASaturatedBusGivesABusOffNodeOneRunAFrame) {
  Bench bench;
  bench.inject(BusOff{kT});
  bench.send(kT, kUrgent);
  while (bench.states(kT).size() < 2) bench.wire.advance(1s);
  for (int mailbox = 0; bench.states(kT).size() < 3; mailbox ^= 1) {
    bench.send(kX, kFrame, mailbox);
    bench.wire.advance(1s);
  }
  EXPECT_NEAR(bench.sent(kX).size(), 127, 1);
}

TEST(Faults, ADeadBusCarriesNothingAndWorksAgainAfterwards) {
  for (const bool dominant : {false, true}) {
    Bench bench;
    bench.inject(BusDown{dominant, 1s});
    bench.send(kT);
    bench.wire.load(kT, 1, 0, kFrame);
    bench.run(999ms);
    EXPECT_THAT(bench.received(kX, 0), IsEmpty());
    EXPECT_THAT(bench.received(kX, 1), ElementsAre(kFrame));
    // Against a dominant bus it loses arbitration at its first recessive bit, and fails as a receiver.
    EXPECT_EQ(bench.states(kT).at(dominant ? 0 : 1), dominant ? ErrorState::passive : ErrorState::bus_off);
    EXPECT_EQ(bench.failures(kT).empty(), dominant);
    EXPECT_EQ(bench.wire.counters(kX, 0).state, dominant ? ErrorState::passive : ErrorState::active);
    EXPECT_EQ(bench.wire.busy(0), 0us);
    bench.run(5ms);
    EXPECT_THAT(bench.received(kX, 0), ElementsAre(kFrame));
    EXPECT_EQ(bench.wire.counters(kX, 0).state, ErrorState::active);
    EXPECT_EQ(bench.omissions(), 0);
  }
}

TEST(Faults, EachSideOfASplitWorksAlone) {
  Bench bench(4);
  bench.inject(Split{only(kT) | only(kX), 1ms});
  bench.send(kT);
  bench.send(kY, kUrgent);
  bench.run(1ms);
  EXPECT_THAT(bench.received(kX), ElementsAre(kFrame));
  EXPECT_THAT(bench.received(3), ElementsAre(kUrgent));
  bench.send(kT);
  bench.run(1ms);
  EXPECT_THAT(bench.received(3), ElementsAre(kUrgent, kFrame));
}

TEST(Faults, AFlipWaitsForAFrameThatPassesItsFilter) {
  Bench bench;
  bench.wire.inject(kBusA, Flip{20, kEveryNode, is_the_frame}, 7);
  bench.send(kX, kUrgent);
  bench.send(kT);
  bench.run(1ms);
  EXPECT_THAT(bench.failures(kX), IsEmpty());
  EXPECT_EQ(bench.failures(kT).size(), 1);
  ASSERT_EQ(bench.wire.output().hits.size(), 1);
  EXPECT_EQ(bench.wire.output().hits[0].tag, 7);
  EXPECT_EQ(bench.wire.output().hits[0].at, bench.attempts().at(1).start);
}

TEST(Faults, LastBitHitsBothCopiesAndKillsTheSenderBeforeAnyResend) {
  for (const bool second_copy_waits : {false, true}) {
    Bench bench(8);
    bench.wire.inject(kBothBuses, LastBit{0, 3, true, is_the_frame}, 9);
    for (int mailbox = 0; second_copy_waits && mailbox < 3; ++mailbox)
      bench.wire.load(kX, 1, mailbox, kUrgent);
    for (const BusId bus : {0, 1}) bench.wire.load(kT, bus, 0, kFrame);
    bench.run(2ms);

    const Output& output = bench.wire.output();
    ASSERT_EQ(output.hits.size(), 2);
    const NodeSet rejecters = output.hits[0].seen_by;
    EXPECT_EQ(std::popcount(rejecters), 3);
    for (NodeId node = 1; node < 8; ++node) {
      for (const BusId bus : {0, 1}) {
        EXPECT_EQ(std::ranges::count(bench.received(node, bus), kFrame), contains(rejecters, node) ? 0 : 1);
      }
    }
    ASSERT_EQ(output.kills.size(), 1);
    EXPECT_EQ(output.kills[0].node, kT);
    EXPECT_EQ(output.kills[0].at, output.hits[1].at + kLength * 1us);
    EXPECT_EQ(bench.wire.powered(), 0xFE);
  }
}

TEST(Faults, LastBitOnBothBusesSkipsAFrameWhoseOtherCopyHasGone) {
  Bench bench;
  bench.wire.load(kT, 1, 0, kFrame);
  bench.run(10us);
  bench.wire.inject(kBothBuses, LastBit{only(kX)});
  bench.send(kT);
  bench.run(1ms);
  EXPECT_EQ(bench.omissions(), 0);
  for (const BusId bus : {0, 1}) bench.wire.load(kT, bus, 0, kUrgent);
  bench.run(1ms);
  EXPECT_EQ(bench.omissions(), 2);
}

TEST(Faults, LastBitOnBothBusesHitsAFrameThatHasOneCopy) {
  Bench bench;
  bench.wire.inject(kBothBuses, LastBit{only(kX), 0, true});
  bench.send(kT);
  bench.run(1ms);
  EXPECT_THAT(bench.received(kX), IsEmpty());
  EXPECT_THAT(bench.received(kY), ElementsAre(kFrame));
  EXPECT_EQ(bench.wire.output().kills.at(0).at, Bench::kStart + kLength * 1us);
}

TEST(Faults, ABurstDestroysExactlyThatManyFramesAtDrawnBits) {
  std::set<int> bits;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Bench bench(3, seed);
    bench.inject(Burst{50});
    bench.send(kT);
    bench.run(20ms);
    ASSERT_EQ(bench.omissions(), 50) << seed;
    ASSERT_THAT(bench.received(kX), ElementsAre(kFrame)) << seed;
    ASSERT_THAT(bench.states(kT), testing::Contains(ErrorState::bus_off)) << seed;
    for (const Attempt& attempt : bench.attempts()) bits.insert(attempt.error_bit);
  }
  EXPECT_GT(bits.size(), 100);
}

TEST(Faults, NoiseKeepsItsRateAndShareAndEnds) {
  double attempts = 0;
  double omissions = 0;
  double inconsistent = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Bench bench(8, seed);
    bench.inject(Noise{0.05, 0.3, 2s});
    for (int i = 0; i < 11'000; ++i) {
      bench.send(i % 8);
      bench.run(200us);
    }
    for (const Attempt& attempt : bench.attempts()) {
      ASSERT_FALSE(attempt.omission && attempt.start >= 2s);
      attempts += attempt.start < 2s ? 1 : 0;
      omissions += attempt.omission ? 1 : 0;
      inconsistent += attempt.omission && attempt.accepted != 0 ? 1 : 0;
    }
  }
  // Three standard deviations each.
  EXPECT_NEAR(omissions / attempts, 0.05, 0.0015);
  EXPECT_NEAR(inconsistent / omissions, 0.3, 0.014);
}

TEST(Faults, ADominantBusDrivesATransmitterBusOffUntilItEnds) {
  Bench bench;
  bench.send(kT);
  bench.run(50us);
  bench.inject(BusDown{true, 1s});
  bench.run(999ms);
  EXPECT_THAT(bench.states(kT), ElementsAre(ErrorState::passive, ErrorState::bus_off));
  bench.run(5ms);
  EXPECT_THAT(bench.received(kX), ElementsAre(kFrame));
}

TEST(Faults, ACrashInMidFrameCutsItAndIsAnOmission) {
  Bench bench;
  bench.wire.inject(kBothBuses, CrashMidFrame{kT});
  bench.send(kX, kUrgent);
  bench.send(kT);
  bench.run(1ms);
  const Attempt cut = bench.attempts().at(1);
  const Kill kill = bench.wire.output().kills.at(0);
  EXPECT_TRUE(kill.at > cut.start && kill.at < cut.start + kLength * 1us);
  EXPECT_TRUE(cut.cut && cut.omission);
  EXPECT_THAT(bench.received(kY), ElementsAre(kUrgent));
}

TEST(Faults, AWinnerThatCrashesEarlyInArbitrationLeavesTheBusToTheNext) {
  Bench bench;
  bench.send(kX, kUrgent);
  bench.send(kT);
  bench.run(2us);
  bench.wire.power_off(kX);
  bench.run(1ms);
  EXPECT_THAT(bench.received(kY), ElementsAre(kFrame));
  EXPECT_EQ(bench.attempts().at(0).frame, kFrame);
  EXPECT_EQ(bench.omissions(), 0);
}

TEST(Faults, ALinkThatReturnsInAnOverloadFrameLeavesTheRecordOfTheFrameBefore) {
  Bench bench;
  bench.inject(Flip{-1, only(kX)});
  bench.inject(LinkDown{kY, Bench::kStart + (kLength + 3) * 1us});
  bench.send(kT);
  bench.run((kLength - 2) * 1us);
  bench.send(kY, parse_frame("555#"));
  bench.run(1ms);
  const Attempt& first = bench.attempts().at(0);
  EXPECT_EQ(first.frame, kFrame);
  EXPECT_EQ(first.senders, only(kT));
  EXPECT_FALSE(first.omission);
}

}  // namespace
}  // namespace kestrel::wire
