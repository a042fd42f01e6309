// A sporadic stream with a least gap of 4 ms and a mean of 20.
#include "protocol/core/order/throttle.hpp"

#include <gtest/gtest.h>

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

class Throttling : public testing::Test {
 protected:
  // Returns how many of those submits pass.
  int submit(int count, Nanos gap) {
    int passed = 0;
    for (; count > 0; --count) passed += throttle_.on_submit(intake, policy_, now_ += gap) ? 0 : 1;
    return passed;
  }

  Intake intake{.gap = 3960us, .depth = 4320us, .slack = 4 * kSlackParts};

 private:
  Policy policy_{.relief_after = 499ms};
  Throttle throttle_;
  Nanos now_{};
};

TEST_F(Throttling, PassesEveryMessageAtTheLeastGap) { EXPECT_EQ(submit(1000, 4ms), 1000); }

TEST_F(Throttling, HoldsASurgeToTheMean) {
  submit(4, 2ms);
  EXPECT_NEAR(submit(1000, 2ms), 101, 1);
}

TEST_F(Throttling, OverlooksOneEarlyMessage) {
  EXPECT_EQ(submit(10, 4ms) + submit(1, 1ms) + submit(1000, 4ms), 1011);
}

TEST_F(Throttling, EndsWithinHalfASecondOfTheLastExcessHoweverFastTheStreamGoesOn) {
  submit(100, 2ms);
  submit(124, 4ms);
  EXPECT_EQ(submit(1000, 4ms), 1000);
}

// What the surge has left in the meter overflows 400 ms later, when a message uses the stream's jitter.
TEST_F(Throttling, IsNotProlongedByJitter) {
  intake.depth += 8ms;
  for (int surge = 10; surge < 20; ++surge) {
    submit(surge, 2ms);
    submit(100, 4ms);
    submit(2, 0ms);
    submit(26, 4ms);
    EXPECT_EQ(submit(300, 4ms), 300) << surge;
  }
}

}  // namespace
}  // namespace kestrel::protocol::core
