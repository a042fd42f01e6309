#include "node/application_clock.hpp"

#include <gtest/gtest.h>

namespace kestrel::node {
namespace {

using namespace std::chrono_literals;

struct ClockOnly final : protocol::Stack, LocalTime {
  void start(Nanos /*now*/) override {}
  void on_event(Nanos /*now*/, const can::Event& /*event*/) override {}
  void on_timer(Nanos /*now*/) override {}
  void on_synced(Nanos /*now*/, bool /*ok*/) override {}
  void submit(Nanos /*now*/, StreamId /*stream*/, protocol::Serial /*serial*/, ByteSpan /*data*/) override {}
  void stop(Nanos /*now*/) override {}
  [[nodiscard]] protocol::Status status() const override { return {}; }
  [[nodiscard]] protocol::VehicleTime vehicle_time(Nanos now) const override {
    return {std::max(now + offset, held_at), error};
  }

  Nanos offset{};
  Nanos held_at = kLongAgo;
  Nanos error = 30us;
};

TEST(ApplicationClock, ATimerFollowsEveryCorrectionAndOnlyALeapShowsAsLateness) {
  ClockOnly stack;
  ApplicationClock application(stack, 10us);
  application.follow(stack);
  application.on_correction(0ms);
  application.set_timer(0ms, 10ms);
  stack.offset += 100us;
  application.on_correction(1ms);
  EXPECT_EQ(application.due(), 9900us);

  stack.offset += 8us;
  application.on_correction(9895us);
  application.fire(9895us);
  EXPECT_EQ(application.shown(9895us), 10ms);

  application.set_timer(10ms, 20ms);
  stack.offset += 50ms;
  application.on_correction(11ms);
  application.fire(11ms);
  EXPECT_EQ(application.shown(11ms), 61108us);
}

TEST(ApplicationClock, ALeapPastATimerShowsAtOnce) {
  ClockOnly stack;
  ApplicationClock application(stack, 10us);
  application.follow(stack);
  application.set_timer(0ms, 10ms);
  stack.offset += 400us;  // and the stack delivers before its host has seen that
  EXPECT_EQ(application.shown(9900us), 10300us);
}

TEST(ApplicationClock, ATimerThatFiresAfterALeapHasShownTakesNoTimeBack) {
  ClockOnly stack;
  ApplicationClock application(stack, 10us);
  application.follow(stack);
  application.set_timer(10ms, 9995us);
  stack.offset += 7us;  // a node that sleeps does not aim its timer anew
  EXPECT_EQ(application.shown(10ms), 10007us);
  application.fire(10ms);
  EXPECT_EQ(application.shown(10ms), 10007us);
}

TEST(ApplicationClock, ATimerWaitsForAClockThatIsHeldStill) {
  for (const bool noticed : {true, false}) {
    ClockOnly stack;
    ApplicationClock application(stack, 10us);
    application.follow(stack);
    application.set_timer(0ms, 10ms);
    stack.held_at = 9ms;
    stack.offset = -5s;
    if (noticed) {
      application.on_correction(9ms);
    } else {
      EXPECT_EQ(application.fire(10ms), ApplicationClock::Due::nothing);
    }
    EXPECT_EQ(application.due(), 5010ms);
    EXPECT_EQ(application.fire(5010ms), ApplicationClock::Due::timer);
  }
}

}  // namespace
}  // namespace kestrel::node
