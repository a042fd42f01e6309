// The parts of the core that only stock adapters need.
#include <gtest/gtest.h>

#include "protocol/core/bus/comeback.hpp"
#include "protocol/core/group/spares.hpp"

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

class Comebacks : public testing::Test {
 protected:
  void go_off(Nanos at) {
    comeback_.hear({.at = at, .kind = can::EventKind::state, .state = can::ErrorState::bus_off});
  }

  Timing timing_{.bit = 1us, .frame = 160us, .beat = 7ms, .calm = 20ms, .hello = 10ms};
  Comeback comeback_{timing_};
};

TEST_F(Comebacks, SendOnlyKnocksUntilOneHasPassedAndAllCanBeBack) {
  EXPECT_EQ(comeback_.knock_at(), kNever);
  go_off(100ms);
  EXPECT_EQ(comeback_.knock_at(), 100ms);
  EXPECT_EQ(comeback_.silent_until(), kNever);
  comeback_.hear({.at = 102ms, .kind = can::EventKind::sent});
  comeback_.on_knock(102ms);
  EXPECT_EQ(comeback_.knock_at(), kNever);
  EXPECT_GT(comeback_.silent_until(), 102ms + 1408us);
  EXPECT_LT(comeback_.silent_until(), 105ms);
}

TEST_F(Comebacks, PauseForLongOnlyIfOthersCanSend) {
  go_off(0ms);
  go_off(100ms);
  EXPECT_EQ(comeback_.knock_at(), 100ms + timing_.beat);
  comeback_.hear({.at = 105ms, .kind = can::EventKind::received});
  go_off(110ms);
  EXPECT_GT(comeback_.knock_at(), 110ms + timing_.calm + timing_.hello);
}

TEST_F(Comebacks, AreNotPutOffByRepeatedKnocks) {
  comeback_.on_knock(100ms);
  const Nanos until = comeback_.silent_until();
  comeback_.on_knock(until);
  EXPECT_EQ(comeback_.silent_until(), until);
}

SeatSet spares_among(const Spares& spares, SeatSet view) {
  SeatSet found = 0;
  for_each_node(view, [&](Seat seat) { found |= spares.include(seat, view) ? seat_bit(seat) : 0; });
  return found;
}

void pass_beat(Spares& spares, SeatSet beaters) {
  for_each_node(beaters, [&](Seat seat) { spares.on_beat(seat, beaters >> seat == 1, 0b11111); });
}

TEST(Spares, AreTheLastSeatsThatAMajorityDoesNotNeed) {
  const Spares spares(3);
  EXPECT_EQ(spares_among(spares, 0b11111), 0b11000);
  EXPECT_EQ(spares_among(spares, 0b11101), 0b10000);
  EXPECT_EQ(spares_among(spares, 0b10101), 0);
}

TEST(Spares, IncludeAServerUntilAWholeBeatHasHadNoPart) {
  Spares spares(3);
  spares.on_frame({Kind::refill, 0});
  pass_beat(spares, 0b01110);
  EXPECT_EQ(spares_among(spares, 0b11111), 0b10001);
  EXPECT_EQ(spares_among(spares, 0b00111), 0);
  pass_beat(spares, 0b01110);
  EXPECT_EQ(spares_among(spares, 0b11111), 0b11000);
}

TEST(Spares, WaitOnlyOnceForAComputerThatDoesNotBeat) {
  Spares spares(3);
  pass_beat(spares, 0b01101);
  EXPECT_EQ(spares_among(spares, 0b11111), 0b10000);
  spares.on_frame({Kind::beat, 1});
  EXPECT_EQ(spares_among(spares, 0b11111), 0b11000);
}

}  // namespace
}  // namespace kestrel::protocol::core
