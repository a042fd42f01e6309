// The muster's contract with the software. The gates' searches check that it makes no nodes differ.
#include "bench.hpp"

namespace kestrel::wire {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr BusSet kBusB = 2;
const can::Frame kNext = parse_frame("601#");

struct MusterBench : Bench {
  explicit MusterBench(int nodes = 6, bool every_bit = false, NodeSet slotless = 0)
      : Bench({.nodes = nodes,
               .every_bit = every_bit,
               .joined = true,
               .computers = 0b11,
               .gates = {.muster = rule_for(nodes - std::popcount(slotless))},
               .slotless = slotless}),
        all(wire.powered()) {}

  static MusterRule rule_for(int slots) { return {slots, kFrame.id, kFrame.id}; }

  void arm(NodeSet nodes) {
    for_each_node(nodes, [this](NodeId node) { wire.arm(node); });
  }
  // The designated frame, with another waiting behind it. Returns what its sender reads.
  MusterResult muster() {
    wire.output().clear();
    send(kT);
    send(kX, kNext);
    run(1ms);
    return result(kT);
  }
  std::vector<MusterResult> results(NodeId node) {
    std::vector<MusterResult> found;
    for (const Mustered& some : wire.output().musters) {
      if (contains(some.readers, node)) found.push_back(some.result);
    }
    return found;
  }
  MusterResult result(NodeId node) {
    EXPECT_EQ(results(node).size(), 1) << "node " << int{node};
    return results(node).at(0);
  }
  // From the start of the designated frame to that of the next.
  std::int64_t bits_to_next() { return (attempts().back().start - attempts().front().start) / 1us; }

  NodeSet all;
};

TEST(Muster, OfAnySizeTellsEveryNodeWhoIsArmedAndNoControllerCountsAnError) {
  for (int nodes = 2; nodes <= kMaxNodes; ++nodes) {
    for (const NodeSet pattern : {NodeSet{0}, kEveryNode, NodeSet{0x9E3779B97F4A7C15}}) {
      MusterBench bench(nodes, true);
      bench.arm(pattern & bench.all);
      bench.send(kT);
      bench.run(300us);
      for_each_node(bench.all, [&](NodeId node) {
        ASSERT_EQ(bench.result(node), (MusterResult{kBothBuses, {pattern & bench.all, pattern & bench.all}}));
        ASSERT_EQ(bench.wire.counters(node, 0).receive + bench.wire.counters(node, 0).transmit, 0) << nodes;
      });
      bench.muster();
      ASSERT_EQ(bench.bits_to_next(), kLength + can::kIntermissionBits + bench.rule_for(nodes).cost_bits());
      ASSERT_EQ(bench.wire.output().reports.size(), 2) << nodes;
    }
  }
}

TEST(Muster, Of48NodesTakes84BitsWhichCountAsLoad) {
  MusterBench bench(48);
  bench.send(kT);
  bench.run(1ms);
  EXPECT_EQ(bench.wire.busy(0), (kLength + can::kIntermissionBits + 84) * 1us);
}

TEST(Muster, IsAnsweredUntilTheSlotIsDisarmedOrReset) {
  MusterBench bench;
  bench.arm(0b111111);
  bench.send(kY, kNext);
  bench.run(1ms);
  bench.wire.arm(3, false);
  bench.wire.power_off(4);
  bench.wire.power_on(4);
  bench.run(1ms);
  EXPECT_EQ(bench.muster().present(), 0b100111);
  bench.wire.arm(0, false);
  EXPECT_EQ(bench.muster().present(), 0b100110);
}

TEST(Muster, TakesAnArmingDuringItsFrameForTheNext) {
  for (const Nanos delay : {1us, 60us, 120us}) {
    MusterBench bench;
    bench.send(kT);
    bench.run(delay);
    bench.arm(0b100000);
    bench.run(1ms);
    EXPECT_EQ(bench.result(kT).present(), 0);
    EXPECT_EQ(bench.muster().present(), 0b100000);
  }
}

TEST(Muster, FollowsOnlyADesignatedFrameThatIsKept) {
  MusterBench bench(6, true);
  bench.arm(bench.all);
  for (const char* text : {"122#", "124#", "048C0000#"}) {  // the last begins with the designated 11 bits
    bench.send(kT, parse_frame(text));
    bench.run(1ms);
  }
  EXPECT_THAT(bench.wire.output().musters, IsEmpty());
  bench.wire.inject(kBothBuses, LastBit{.rejected_by = only(kY)});
  EXPECT_EQ(bench.muster().present(), bench.all);
  EXPECT_EQ(bench.failures(kT).size(), 1);
}

TEST(Muster, GivesSlotsOnlyToTheNodesThatNeedThem) {
  MusterBench bench(6, false, 0b000101);
  bench.arm(0b101111);
  EXPECT_EQ(bench.muster().present(), 0b1011);
}

TEST(Muster, MissesANodeThatIsCutOffOrWhoseTransmitterIsBad) {
  for (const Fault& fault : {Fault{LinkDown{4}}, Fault{BusOff{4}}}) {
    MusterBench bench;
    bench.wire.inject(kBusB, fault);
    bench.arm(bench.all);
    EXPECT_EQ(bench.muster(), (MusterResult{kBothBuses, {0b111111, 0b101111}}));
    bench.wire.inject(kBusA, fault);
    bench.arm(bench.all);
    EXPECT_EQ(bench.muster(), (MusterResult{kBothBuses, {0b101111, 0b101111}}));
  }
}

TEST(Muster, MissesANodeWhoseControllerIsBusOff) {
  MusterBench bench;
  bench.wire.inject(kBothBuses, BusOff{4});
  bench.send(4, kNext);
  while (bench.wire.counters(4, 0).state != can::ErrorState::bus_off) bench.run(50us);
  bench.wire.lift(kBothBuses, BusOff{4});
  bench.wire.flush(4);
  bench.arm(bench.all);
  EXPECT_EQ(bench.muster().present(), 0b101111);
}

TEST(Muster, LeavesOutADeadOrStuckMedium) {
  for (const bool dominant : {false, true}) {
    MusterBench bench;
    bench.wire.inject(kBusA, BusDown{dominant});
    bench.run(1ms);
    bench.arm(0b010111);
    EXPECT_EQ(bench.muster(), (MusterResult{kBusB, {0, 0b010111}}));
  }
}

// Node 4 is silent. Its slot is the first of the second group.
TEST(Muster, IsForgedByNoFlipButOfTheSlotItselfOnEveryWorkingMediumAndEachFlipIsAnOmission) {
  constexpr int kFirstBit = kLength + 2;
  for (const auto& [dead, flipped] : {std::pair<BusSet, BusSet>{0, kBusA}, {0, kBothBuses}, {kBusB, kBusA}}) {
    for (int bit = 0; bit < kFirstBit + MusterBench::rule_for(6).bits(); ++bit) {
      for (const NodeSet seen_by : {0b000001, 0b000100, 0b010000, 0b111110, 0b111111}) {
        MusterBench bench;
        bench.wire.inject(dead, BusDown{});
        bench.wire.inject(flipped, Flip{bit, seen_by});
        bench.arm(0b101111);
        bench.muster();
        const bool forges = bit == kFirstBit + MusterRule::kGroupBits + 2 && (dead | flipped) == kBothBuses;
        for_each_node(bench.all, [&](NodeId node) {
          ASSERT_EQ(contains(bench.result(node).present(), 4), forges && contains(seen_by, node)) << bit;
        });
        ASSERT_THAT(bench.received(kY), ElementsAre(kFrame, kNext)) << bit;
        ASSERT_TRUE(bit < kFirstBit || bench.omissions() == std::popcount(flipped)) << bit;
      }
    }
  }
}

TEST(Muster, ShutsOutAMediumThatKeepsDestroyingIt) {
  MusterBench bench;
  for (int nth = 0; nth < 6; ++nth) {
    bench.wire.inject(kBusA, Flip{kLength + 2 + MusterRule::kGroupBits});  // a guard between dominant bits
    bench.arm(bench.all);
    EXPECT_EQ(bench.muster().sound, nth < GateRules{}.blames ? 0 : kBusB) << nth;
  }
}

TEST(Muster, IsNotDisturbedByANodeThatStartsAtAnyBit) {
  for (int bit = -30; bit < 450; ++bit) {
    MusterBench bench;
    bench.wire.power_off(5);
    const auto start = [&] {
      bench.wire.power_on(5);
      bench.send(5, kNext);
    };
    if (bit < 0) start();
    bench.run(std::max(-bit, 0) * 1us);
    for (const int mailbox : {0, 1, 2}) bench.send(kT, kFrame, mailbox);
    bench.run(std::max(bit, 0) * 1us);
    if (bit >= 0) start();
    bench.run(1ms);
    ASSERT_EQ(bench.results(kT), std::vector(3, MusterResult{kBothBuses})) << bit;
    ASSERT_THAT(bench.events(kY, can::EventKind::error), IsEmpty()) << bit;
    ASSERT_THAT(bench.sent(5), ElementsAre(kNext)) << bit;
  }
}

TEST(Muster, NeedsGatesWithAMonitor) {
  EXPECT_THROW(Wire({.gates = {.muster = {.slots = 4}}}), std::invalid_argument);
  EXPECT_THROW(Wire({.joined = true, .gates = {.monitor = false, .muster = {.slots = 4}}}),
               std::invalid_argument);
}

}  // namespace
}  // namespace kestrel::wire
