// When a node that cannot join blames its plan.
#include <gtest/gtest.h>

#include "bench.hpp"

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

// A sensor that is about to start, beside a group that is at work.
class Greeter : public testing::Test {
 protected:
  void SetUp() override {
    for (const NodeId computer : {0, 1, 2}) bench[computer].start();
    ASSERT_TRUE(bench.gather());
  }
  void expect_no_blame_while_held(Kind kind) {
    bench.holds = [kind](const Passage& one) { return one.kind == kind; };
    bench.sensor().start();
    bench.run_for(1s);
    EXPECT_FALSE(bench.sensor().status().member);
    bench.holds = [](const Passage&) { return false; };
    EXPECT_TRUE(bench.gather());
    EXPECT_EQ(bench.sensor().plans_refused, 0);
  }

  Bench bench;
};

TEST_F(Greeter, DoesNotBlameItsPlanWhileItsPleaCannotGetOut) { expect_no_blame_while_held(Kind::plea); }

TEST_F(Greeter, DoesNotBlameItsPlanHoweverLongItIsUnanswered) { expect_no_blame_while_held(Kind::anchor); }

TEST_F(Greeter, DoesNotBlameItsPlanForASnapshotThatNeverEnds) { expect_no_blame_while_held(Kind::snapshot); }

class OtherPlan : public Greeter, public testing::WithParamInterface<bool> {};

// The parameter: a guardian stops its pleas.
TEST_P(OtherPlan, IsBlamedOnceAndItsNodeStaysOut) {
  vehicle::Vehicle revised = bench_vehicle();
  revised.streams.back().bytes = 4;
  const auto other = deploy::deploy(revised, deploy::kDefaultProtocol);
  bench.holds = [](const Passage& one) { return GetParam() && one.from == 3; };
  bench.sensor().start(other.get());
  bench.run_for(2s);
  EXPECT_EQ(bench.sensor().plans_refused, 1);
  EXPECT_FALSE(bench.sensor().status().member);
  EXPECT_EQ(bench[0].status().view, NodeSet{0b111});
  EXPECT_EQ(bench.eras.size(), 1);
  bench.sensor().crash();
}

INSTANTIATE_TEST_SUITE_P(Greeter, OtherPlan, testing::Bool());

}  // namespace
}  // namespace kestrel::protocol::core
