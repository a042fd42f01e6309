// The `late` flag on Kestrel-9, whose quiet nodes stay in the view for as long as their gates answer.
#include "protocol/core/order/pulses.hpp"

#include <gtest/gtest.h>

#include "bench.hpp"
#include "protocol/core/order/claims.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kSender = 10;
constexpr NodeId kJoiner = 11;

class Pulsing : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(contains(plan.musters.nodes, kSender));
    for (const NodeId node : plan.computers) bench[node].start();
    bench[kSender].start();
    ASSERT_TRUE(bench.gather());
    bench.run_for(50ms);
  }

  // Nobody hears its last frame before its software hangs, and no call gets through to remove it.
  void hang() {
    bench.hides = [](const Passage& one, NodeId) { return one.kind == Kind::data; };
    bench.holds = [](const Passage& one) { return one.is(Format::call); };
    round_at = bench.now() + 2 * stamp_lasts(plan, plan.streams[stream]);
    bench[kSender].submit(stream);
    ASSERT_TRUE(bench.run_until([&] { return bench.passed.back().kind == Kind::data; }));
    bench[kSender].crash();
    bench.hides = [](const Passage&, NodeId) { return false; };
  }
  void repeat_when_the_stamp_is_round() {
    bench.run_for(round_at + 5ms - bench.now());
    bench.repeat(kSender, 0);
    bench.run_for(10ms);
  }
  void await_pulse() {
    bench.run_for(5ms);
    ASSERT_TRUE(bench.run_until(
        [&] { return bench.passed.back().is(Format::pulse) && bench.passed.back().from == kSender; }));
  }
  void join() {
    bench[kJoiner].start();
    ASSERT_TRUE(bench.gather());
  }
  std::vector<bool> flags_at(NodeId node) {
    std::vector<bool> flags;
    for (const Entry& message : bench[node].messages) flags.push_back(message.late);
    return flags;
  }

  Bench bench{vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/kestrel-9.toml")};
  const Plan& plan = bench.plan();
  const StreamId stream = static_cast<StreamId>(
      std::ranges::find(plan.streams, kSender, &StreamPlan::sender) - plan.streams.begin());
  Nanos round_at{};
};

TEST_F(Pulsing, ASilentBabblersFrameIsFlaggedThoughItsGatesHaveAnsweredForAWholeRound) {
  hang();
  repeat_when_the_stamp_is_round();
  EXPECT_EQ(flags_at(0), std::vector{true});
}

TEST_F(Pulsing, ANodeThatHasJustJoinedFlagsItToo) {
  hang();
  bench.run_for(round_at - 100ms - bench.now());
  join();
  repeat_when_the_stamp_is_round();
  EXPECT_EQ(flags_at(kJoiner), std::vector{true});
}

TEST_F(Pulsing, ARepeatedPulseProvesNothing) {
  await_pulse();
  hang();
  while (bench.now() + 200ms < round_at) {
    bench.run_for(100ms);
    bench.repeat(kSender, 1);
    ASSERT_TRUE(bench.passed.back().is(Format::pulse));
  }
  repeat_when_the_stamp_is_round();
  EXPECT_EQ(flags_at(0), std::vector{true});
}

TEST_F(Pulsing, ASoundNodesMessageIsNotFlaggedAfterAnySilence) {
  bench.run_for(400ms);
  join();
  for (const Nanos silence : {300ms, 440ms, 700ms, 1700ms}) {
    bench.run_for(silence);
    bench[kSender].submit(stream);
  }
  bench.run_for(10ms);
  for (const NodeId node : {NodeId{0}, kSender, kJoiner}) EXPECT_EQ(flags_at(node), std::vector(4, false));
}

TEST_F(Pulsing, ADeadNodeIsRemovedThoughItsGatesAnswer) {
  bench[kSender].crash();
  EXPECT_TRUE(bench.run_until([&] { return !contains(bench[0].status().view, kSender); }, 650ms));
}

TEST_F(Pulsing, ANodeThatSendsMessagesNeedsHardlyAny) {
  for (int i = 0; i < 20; ++i) {
    bench[kSender].submit(stream);
    bench.run_for(200ms);
  }
  EXPECT_LE(bench.count([](const Passage& one) { return one.is(Format::pulse); }), 1);
  EXPECT_EQ(flags_at(0), std::vector(20, false));
}

}  // namespace
}  // namespace kestrel::protocol::core
