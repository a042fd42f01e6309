// When a view that was confirmed without a member may reach a disk.
#include "protocol/core/log/audience.hpp"

#include <gtest/gtest.h>

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

struct UnseenView : testing::Test {
  UnseenView() { audience.on_view(7, 0b0110, false, 1ms); }

  Audience audience;
};

TEST_F(UnseenView, WaitsForALaterFrameOfANodeThatWasAMemberBefore) {
  audience.on_view(8, 0b1110, true, 2ms);
  audience.on_sign_of(1, 900us);
  audience.on_sign_of(3, 5ms);
  EXPECT_EQ(audience.unseen_from(), 7);
  audience.on_sign_of(1, 1ms);
  EXPECT_FALSE(audience.doubts());
}

TEST_F(UnseenView, OrForAnotherDiskToHoldIt) {
  audience.on_stored(7);
  EXPECT_TRUE(audience.doubts());
  audience.on_stored(8);
  EXPECT_FALSE(audience.doubts());
}

TEST_F(UnseenView, EndsTheEraOnceEachOfThoseHasLeftOrLostItsLog) {
  EXPECT_FALSE(audience.is_gone(0b0010));
  EXPECT_TRUE(audience.is_gone(0b1001));
  audience.on_plea(1);
  audience.on_sign_of(1, 5ms);
  EXPECT_FALSE(audience.is_gone(0b1111));
  audience.on_view(8, 0b1011, true, 6ms);
  EXPECT_TRUE(audience.is_gone(0b1111));
}

}  // namespace
}  // namespace kestrel::protocol::core
