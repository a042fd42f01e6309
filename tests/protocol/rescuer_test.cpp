#include "protocol/core/group/rescuer.hpp"

#include <gtest/gtest.h>

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

class Rescue : public testing::Test {
 protected:
  Nanos take(Nanos at, Nanos due, Nanos beat) { return rescuer_.on_message(plan_, stream_, at, due, beat); }

  static constexpr std::array<NodeId, 3> kComputers{0, 1, 2};
  Plan plan_{.computers = kComputers,
             .timing = {.frame = 160us,
                        .reaction = 40us,
                        .vouch = 100us,
                        .confirm = 2200us,
                        .beat = 2500us,
                        .spare_permille = 320}};
  const StreamPlan stream_{.deadline = 10ms};
  Rescuer rescuer_;
};

TEST_F(Rescue, LeaveAMessageToABeatThatIsInTime) { EXPECT_EQ(take(8ms, 11ms, 10500us), kNever); }

TEST_F(Rescue, WaitForAsLongAsTheMostPressedMessageCan) {
  EXPECT_EQ(take(8ms, 10ms, 10500us), 9600us);
  EXPECT_EQ(take(8200us, 9800us, 10500us), 9400us);
  EXPECT_EQ(take(8400us, 10200us, 10500us), 9400us);
}

TEST_F(Rescue, SpendNothingOnAMessageThatIsLost) {
  EXPECT_EQ(take(9900us, 10ms, 10500us), kNever);
  EXPECT_EQ(take(10100us, 10ms, 10500us), kNever);
}

TEST_F(Rescue, TakeAnEighthOfTheSpareTimeAtMost) {
  ASSERT_EQ(take(8ms, 9ms, 10500us), 8600us);
  EXPECT_EQ(take(9ms, 10ms, 10500us), kNever);
  EXPECT_EQ(take(11ms, 12ms, 13ms), kNever);
  EXPECT_EQ(take(13500us, 14ms, 15500us), 13600us);
}

TEST_F(Rescue, KeepAComputerAwakeOnlyWhileMessagesComeLate) {
  take(1ms, 10ms, 3ms);
  EXPECT_FALSE(rescuer_.watches(3ms));
  take(6ms, 10ms, 8ms);
  EXPECT_TRUE(rescuer_.watches(10ms));
  EXPECT_FALSE(rescuer_.watches(13ms));
}

}  // namespace
}  // namespace kestrel::protocol::core
