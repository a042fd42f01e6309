// When a vehicle takes spare cores, and how it divides its nodes among them.
#include "sim/spare_cores.hpp"

#include <gtest/gtest.h>

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

// Flies on a made-up machine, where 10 ms of bus time take 1 ms alone. Returns the wall time.
Nanos fly(Nanos length, const std::function<Nanos(Nanos wall)>& step_when_spread,
          bool cores_look_idle = true) {
  Spreading::Reading now;
  Spreading spreading(now);
  for (bool spread = false; now.bus < length;) {
    now = {now.wall + (spread ? step_when_spread(now.wall) : 1ms), now.bus + 10ms};
    const Spreading::Advice advice = spreading.advise(now);
    if (advice == Spreading::Advice::gather) spread = false;
    if (advice != Spreading::Advice::spread) continue;
    spread = cores_look_idle;
    spread ? spreading.on_spread(now) : spreading.on_none_spare(now);
  }
  return now.wall;
}

TEST(Spreading, KeepsNearlyAllOfAGain) {
  EXPECT_LT(fly(1000s, [](Nanos) { return 500us; }), 50'500ms);
}

TEST(Spreading, LosesAHundredthAtMostWhereItDoesNotGain) {
  for (const Nanos step : {Nanos{1ms}, Nanos{1100us}, Nanos{3ms}, Nanos{200ms}})
    EXPECT_LT(fly(10'000s, [&](Nanos) { return step; }), 1010s) << step.count();
}

TEST(Spreading, GivesWayWhenTheMachineBecomesBusy) {
  EXPECT_LT(fly(1000s, [](Nanos wall) { return wall < 2s ? Nanos{500us} : Nanos{20ms}; }), 100s);
}

TEST(Spreading, TakesTheCoresAgainWhenTheyAreFree) {
  EXPECT_LT(fly(1000s, [](Nanos wall) { return wall < 2s ? Nanos{20ms} : Nanos{500us}; }), 55s);
}

TEST(Spreading, NeedsIdleCores) {
  EXPECT_EQ(fly(
                100s, [](Nanos) { return 1us; }, false),
            10s);
}

TEST(Shares, HaveEachNodeOnceAndKeepTheBusiestApart) {
  const std::vector<std::uint64_t> turns{5, 900, 5, 0, 800, 5, 700, 5, 5, 5};
  const NodeSet nodes = 0b11'1111'0111;
  NodeSet seen = 0;
  for (const link::Share& share : share_out(nodes, turns, std::array{3, 5, 8})) {
    EXPECT_EQ(share.nodes & std::exchange(seen, seen | share.nodes), 0);
    EXPECT_EQ(std::popcount(share.nodes & (only(1) | only(4) | only(6))), 1);
  }
  EXPECT_EQ(seen, nodes);
}

}  // namespace
}  // namespace kestrel::sim
