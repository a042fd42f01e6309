#include "protocol/core/services/plan_check.hpp"

#include <gtest/gtest.h>

#include "log_bench.hpp"

namespace kestrel::protocol::core {
namespace {

// A sensor whose greeting waits in a mailbox, on a bus where a group is at work.
class Greeter : public testing::Test {
 protected:
  int refusals_after_hearing(std::uint32_t id, Kind kind = Kind::commit) {
    PlanCheck check(node.context, node.tip, node.transmitter);
    node.transmitter.want({Kind::snapshot}, {0x100U << can::kExtensionBits, true, true}, {});
    for (Nanos& now = node.context.now; now < 1s; now += 1ms) {
      node.transmitter.flush();
      const can::Frame frame{id, false, false, 8, bytes_of(now.count())};
      check.on_frame({kind}, {now + 500us, now + 400us, frame, can::EventKind::received, 0});
    }
    return node.plans_refused;
  }

  LogPlan plan{3, 1};
  LogNode node{plan, 3, nullptr};
};

TEST_F(Greeter, DoesNotBlameItsPlanWhileFramesThatOutrankItFillTheBus) {
  EXPECT_EQ(refusals_after_hearing(0x010), 0);
}

TEST_F(Greeter, BlamesItsPlanWhenItsGuardianStopsTheGreeting) { EXPECT_EQ(refusals_after_hearing(0x200), 1); }

TEST_F(Greeter, DoesNotBlameItsPlanWhereItHearsDataButNoRounds) {
  EXPECT_EQ(refusals_after_hearing(0x200, Kind::data), 0);
}

// Its greetings go out, as a full bus or a busy leader may leave them unanswered.
class Unanswered : public Greeter {
 protected:
  void hear(const can::Frame& frame, const IdUse& use) {
    node.context.now += 1ms;
    check.on_frame(use, {node.context.now, node.context.now, frame, can::EventKind::received, 0});
  }
  void hear_rebuff(bool again) {
    const Ask fields{Ask::For::cell, 0x123, 15, again};
    hear({static_cast<std::uint32_t>(low_bits(encode(fields), kFieldBits)) << kSaltBits, true, true}, {});
  }

  PlanCheck check{node.context, node.tip, node.transmitter};
};

TEST_F(Unanswered, DoesNotBlameItsPlanHoweverLongAGroupWorks) {
  for (int round = 0; round < 5000; ++round) hear({0x10, false, false, 2, bytes_of(round)}, {Kind::commit});
  EXPECT_EQ(node.plans_refused, 0);
}

TEST_F(Unanswered, BlamesItsPlanAfterTwoDifferentRebuffs) {
  hear_rebuff(false);
  hear_rebuff(false);
  EXPECT_EQ(node.plans_refused, 0);
  hear_rebuff(true);
  EXPECT_EQ(node.plans_refused, 1);
}

}  // namespace
}  // namespace kestrel::protocol::core
