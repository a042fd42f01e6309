// Two of one node, whose frames a test passes on as it likes.
#include "flatsat/identity.hpp"

#include <gtest/gtest.h>

#include "deploy/core_layout.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::flatsat {
namespace {

using namespace std::chrono_literals;

class Twins : public testing::Test {
 protected:
  static constexpr NodeId kTracker = 4;

  Identity make(std::uint32_t nonce, Identity::Stage stage = Identity::Stage::running,
                NodeId node = kTracker) {
    return {layout_.plan(), node, stage, nonce, 20ms};
  }
  can::Frame send(Identity& from) const {
    const can::Frame frame = from.poll(now_).value_or(can::Frame{});
    from.on_written(now_);
    return frame;
  }
  void listen_for(Nanos span, std::initializer_list<Identity*> listeners) {
    for (const Nanos end = now_ + span; now_ < end; now_ += 5ms) {
      for (Identity* one : listeners) one->hear(layout_.plan().life_sign(0), now_);
    }
  }
  void talk(Identity& one, Identity& other) {
    for (int turn = 0; turn < 4; ++turn) {
      if (one.poll(now_)) other.hear(send(one), now_);
      if (other.poll(now_)) one.hear(send(other), now_);
    }
  }

  deploy::CoreLayout layout_{vehicle::load_vehicle(KESTREL_SOURCE_DIR "/examples/flatsat/vehicle.toml")};
  Nanos now_ = 1s;
};

TEST_F(Twins, OneThatStartsGivesWayEvenOnASilentBus) {
  Identity running = make(1);
  Identity starting = make(2, Identity::Stage::starting);
  talk(running, starting);
  EXPECT_TRUE(starting.must_stop());
  EXPECT_FALSE(running.must_stop());
}

TEST_F(Twins, OneThatWasAwayGivesWayToItsReplacement) {
  Identity first = make(2);
  send(first);
  listen_for(10s, {&first});
  Identity spare = make(1);
  send(spare);
  listen_for(100ms, {&spare});
  first.hear(layout_.plan().life_sign(kTracker), now_);
  talk(first, spare);
  EXPECT_TRUE(first.must_stop());
  EXPECT_FALSE(spare.must_stop());
}

TEST_F(Twins, SoItDoesAlthoughItThenReadsTheSparesFirstQuestion) {
  Identity first = make(2);
  send(first);
  listen_for(10s, {&first});
  Identity spare = make(1);
  const can::Frame question = send(spare);
  listen_for(100ms, {&spare});
  first.hear(question, now_);
  talk(first, spare);
  EXPECT_TRUE(first.must_stop());
  EXPECT_FALSE(spare.must_stop());
}

TEST_F(Twins, OneThatWakesToASignOfASpareOrToAGapAsksAndWaitsBeforeItSends) {
  Identity spare = make(1, Identity::Stage::starting);
  const std::array<std::optional<can::Frame>, 3> signs{send(spare), layout_.plan().life_sign(kTracker), {}};
  for (const std::optional<can::Frame>& sign : signs) {
    Identity first = make(2);
    send(first);
    first.on_look(now_);
    first.on_look(now_ += 20ms);
    sign ? first.hear(*sign, now_) : first.on_frames_lost();
    while (first.poll(now_)) send(first);  // a full queue may drop the answer to these
    first.on_none_waiting();
    EXPECT_FALSE(first.lets_stack_send(now_ + 5ms));
    EXPECT_TRUE(Identity::is_claim(layout_.plan(), send(first)));
    EXPECT_FALSE(first.lets_stack_send(now_ + 4ms));
    EXPECT_TRUE(first.lets_stack_send(now_ + 5ms));
  }
}

TEST_F(Twins, OneThatWakesToNeitherSendsOnceItHasReadItsBacklog) {
  Identity first = make(2);
  send(first);
  first.on_look(now_);
  EXPECT_TRUE(first.lets_stack_send(now_ + 19ms));
  EXPECT_FALSE(first.lets_stack_send(now_ += 20ms));
  first.on_look(now_);
  first.hear(layout_.plan().life_sign(0), now_);
  EXPECT_FALSE(first.lets_stack_send(now_));
  first.on_none_waiting();
  EXPECT_TRUE(first.lets_stack_send(now_));
}

TEST_F(Twins, OneStaysAlthoughEachTellsTheOtherToStop) {
  Identity low = make(1);
  Identity high = make(2);
  listen_for(50ms, {&low, &high});
  const std::array asks{send(low), send(high)};
  now_ += 2ms;
  low.hear(asks[1], now_);
  high.hear(asks[0], now_);
  const std::array answers{send(low), send(high)};
  low.hear(answers[1], now_);
  high.hear(answers[0], now_);
  EXPECT_TRUE(low.must_stop());
  EXPECT_FALSE(high.must_stop());
}

TEST_F(Twins, NoFrameThatAnEarlierLifeLeftInItsAdapterStopsANode) {
  Identity earlier = make(3);
  listen_for(1s, {&earlier});
  Identity stranger = make(2, Identity::Stage::starting);
  const can::Frame ask = send(earlier);
  earlier.hear(send(stranger), now_);
  Identity later = make(1, Identity::Stage::starting);
  for (const can::Frame& left : {ask, send(earlier), layout_.plan().life_sign(kTracker)})
    later.hear(left, now_);
  EXPECT_FALSE(later.must_stop());
}

TEST_F(Twins, OtherNodesAreNoTwins) {
  Identity tracker = make(1);
  Identity imu = make(2, Identity::Stage::starting, kTracker - 1);
  talk(tracker, imu);
  EXPECT_FALSE(tracker.must_stop() || imu.must_stop());
}

}  // namespace
}  // namespace kestrel::flatsat
