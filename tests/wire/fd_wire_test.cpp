// FD frames on a bus, at each rate, with and without gates.
#include "bench.hpp"
#include "can/any_bits.hpp"

namespace kestrel::wire {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::string kLong = "12345678##1" + std::string(32, '0') + "0123456789ABCDEF" + std::string(80, 'F');
const std::string kShort = "123##1A55A";

struct FdBench : Bench {
  using Bench::Bench;

  void load(NodeId node, const std::string& frame, int mailbox = 0) {
    wire.load(node, 0, mailbox, parse_any_frame(frame));
  }
  std::vector<std::string> got(NodeId node, can::EventKind kind = can::EventKind::received) {
    std::vector<std::string> found;
    for (const can::Event& event : events(node, kind))
      found.push_back(format_frame(wire.output().whole(event.frame)));
    return found;
  }
};

class FdWire : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  const int ratio = std::get<0>(GetParam());
  const Config config{.nodes = 3, .data_ratio = ratio, .joined = std::get<1>(GetParam()), .computers = 0b111};
};

TEST_P(FdWire, CarriesBothKindsOfFrameInOrderOfPriority) {
  FdBench bench(config);
  bench.load(kT, kLong);
  bench.load(kT, "001##0AA", 1);
  bench.load(kX, "123#R");
  bench.load(kT, kShort, 2);
  bench.load(kX, "700#0102", 1);
  bench.run(2ms);
  EXPECT_THAT(bench.got(kY), ElementsAre("001##0AA", kShort, "123#R", kLong, "700#0102"));
  EXPECT_EQ(bench.omissions(), 0);
}

// It has 17 bits up to BRS, 49 from ESI to the CRC delimiter, 9 more, and no dynamic stuff bit.
TEST_P(FdWire, RoundsADataPhaseUpToWholeBitTimes) {
  FdBench bench(config);
  bench.load(kT, kShort);
  bench.run(1ms);
  EXPECT_EQ(bench.attempts().at(0).end - Bench::kStart, (17 + (49 + ratio - 1) / ratio + 9) * 1us);
  EXPECT_EQ(format_frame(bench.wire.output().whole(bench.attempts()[0].frame)), kShort);
}

TEST_P(FdWire, DeliversOneRightCopyWhicheverBitIsFlippedBeforeTheLastTwo) {
  const int bits = can::shape_of(parse_any_frame(kLong)).bits;
  for (int bit = 0; bit < bits - 2; ++bit) {
    for (const NodeSet seen_by : {only(kT), only(kX), kEveryNode}) {
      FdBench bench(config);
      bench.wire.inject(kBothBuses, Flip{bit, seen_by});
      bench.load(kT, kLong);
      bench.run(2ms);
      ASSERT_THAT(bench.got(kX), ElementsAre(kLong)) << bit;
      ASSERT_THAT(bench.got(kY), ElementsAre(kLong)) << bit;
      ASSERT_EQ(bench.omissions() == 0, bit == bits - can::kDelimiterBits) << bit;  // a second ACK bit
    }
  }
}

TEST_P(FdWire, LosesEveryFrameOfABurst) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Config seeded = config;
    seeded.seed = seed;
    FdBench bench(seeded);
    bench.wire.inject(2, BusDown{});
    bench.inject(Burst{10});
    bench.load(kT, kShort);
    bench.run(3ms);
    EXPECT_EQ(std::ranges::count(bench.attempts(), false, &Attempt::sent), 10) << seed;
    EXPECT_THAT(bench.got(kX), ElementsAre(kShort));
  }
}

TEST_P(FdWire, SetsEsiOnlyWhileTheSenderIsPassive) {
  FdBench bench(config);
  bench.load(kT, "123##3AA");
  bench.run(1ms);
  bench.wire.inject(kBothBuses, BusOff{kT});
  bench.load(kT, "123##1BB");
  while (bench.wire.counters(kT, 0).state == can::ErrorState::active) bench.run(10us);
  bench.wire.lift(kBothBuses, BusOff{kT});
  bench.run(1ms);
  EXPECT_THAT(bench.got(kX), ElementsAre("123##1AA", "123##3BB"));
}

TEST_P(FdWire, DeliversNothingOfASenderThatCrashesInMidFrame) {
  FdBench bench(config);
  bench.wire.inject(kBothBuses, CrashMidFrame{kT});
  bench.load(kT, kLong);
  bench.run(2ms);
  EXPECT_THAT(bench.got(kX), IsEmpty());
  EXPECT_TRUE(bench.attempts().at(0).cut);
}

TEST(FdGates, ShutOutAMediumThatKeepsFlippingOneBit) {
  const std::string frame = "123##10123456789ABCDEF00FF00FF";
  for (const int ratio : {2, 4, 8}) {
    std::vector<int> unblamed;
    for (int bit = 0; bit < can::shape_of(parse_any_frame(frame)).bits; ++bit) {
      for (const NodeSet seen_by : {only(kT), only(kX), only(kX) | only(kY), kEveryNode}) {
        FdBench bench({.nodes = 3, .data_ratio = ratio, .joined = true, .computers = 0b111});
        bench.load(kT, frame);
        for (; bench.wire.holding() != 0 && bench.wire.now() < 2ms; bench.run(10us)) {
          if (bench.wire.faults_waiting() == 0) bench.inject(Flip{bit, seen_by});
        }
        if (std::ssize(bench.failures(kT)) > GateRules{}.blames) unblamed.push_back(bit);
      }
    }
    // As with classic frames, nobody names the medium if only the sender loses arbitration by the flip, or if
    // no receiver acknowledges. Here the CRCs leave only one case of the second kind.
    EXPECT_THAT(unblamed, testing::IsSubsetOf({3, 6, 10, 11, 67})) << ratio;
  }
}

// At an even ratio, every slow sample of this data is the same.
TEST_P(FdWire, TakesNoDataPhaseForAFlagAStuckCableOrAnIdleBus) {
  for (const char digit : {'5', 'A'}) {
    const std::string frame = "123##1" + std::string(128, digit);
    FdBench bench(config);
    bench.wire.power_off(kY);
    bench.load(kT, frame);
    bench.run(5us);
    bench.wire.power_on(kY);
    bench.load(kY, "001#");
    bench.run(2ms);
    EXPECT_THAT(bench.got(kX), ElementsAre(frame, "001#"));
    EXPECT_THAT(bench.failures(kT), IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(, FdWire, testing::Combine(testing::Values(1, 2, 4, 5, 8), testing::Bool()));

// With FDF misread, this frame's slow samples are the classic frame 123#1012E3B4DA96, with its CRC.
TEST(FdGates, LetNoControllerTakeADataPhaseForSlowBits) {
  const std::string frame = "123##1424530D76F05CFE1A78C80FA";
  const auto got = [&](bool joined, BusSet flipped, const Fault& on_b) {
    FdBench bench({.nodes = 3, .data_ratio = 2, .joined = joined, .computers = 0b111});
    bench.wire.inject(2, on_b);
    bench.run(100us);
    bench.wire.inject(flipped, Flip{14, only(kX)});
    bench.load(kT, frame);
    bench.run(1ms);
    return bench.got(kX);
  };
  EXPECT_THAT(got(false, kBusA, Noise{}), ElementsAre("123#1012E3B4DA96"));
  for (const BusSet flipped : {kBusA, kBothBuses}) {
    for (const Fault& on_b :
         std::vector<Fault>{Noise{}, BusDown{false}, BusDown{true}, LinkDown{kX}, LinkDown{kT}})
      EXPECT_THAT(got(true, flipped, on_b), ElementsAre(frame)) << on_b.index();
  }
}

TEST(FdGuardian, HoldsBackARepeatButNoFrameThatDiffersInAnyByte) {
  for (int code = 8; code < 16; ++code) {
    FdBench bench({.nodes = 2, .data_ratio = 4});
    bench.wire.set_guardian(kT, std::array{can::GuardianRule{0, UINT32_MAX, 1us, 1, 1s}});
    const can::AnyFrame frame = parse_any_frame("123##1" + std::string(2 * can::kFdSizes[code], '0'));
    can::AnyFrame changed = frame;
    for (int byte = -1; byte <= frame.size(); ++byte) {  // the last is a repeat
      if (byte >= 0 && byte < frame.size()) changed.data[byte] = 0x80;
      bench.wire.load(kT, 0, 0, changed);
      bench.run(1ms);
    }
    EXPECT_EQ(bench.got(kX).size(), 1 + frame.size()) << code;
    EXPECT_TRUE(bench.wire.holds(kT, 0, 0));
  }
}

TEST(AClassicWire, RefusesAnFdFrame) { EXPECT_THROW(FdBench().load(kT, kShort), std::invalid_argument); }

}  // namespace
}  // namespace kestrel::wire
