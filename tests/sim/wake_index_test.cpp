#include "sim/wake_index.hpp"

#include <gtest/gtest.h>

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

class Vigil : public testing::Test {
 protected:
  static constexpr int kTopic = 3;

  Vigil() {
    index_.set(0, {.vigil = {.topics = 1U << kTopic, .silence = 30us, .patience = 500us, .buses = 1}});
  }
  void start(Nanos at) {
    index_.on_edge({.event = {.at = at, .started = at}, .receivers = 1, .edge = wire::Edge::busy});
  }
  void end(Nanos at, int topic) {
    EXPECT_EQ(index_.woken_by({.event = {.at = at}, .receivers = 1}, topic, 0), 0U);
  }

  WakeIndex index_{1, 0ns};
};

TEST_F(Vigil, OnlyItsTopicsBeginIt) {
  start(10us);
  end(100us, 0);
  EXPECT_EQ(index_.next_time(), kNever);
  start(103us);
  end(200us, kTopic);
  EXPECT_EQ(index_.due(229us), 0U);
  EXPECT_EQ(index_.due(230us), 1U);
}

TEST_F(Vigil, AnyFramePutsItOffUntilPatienceRunsOut) {
  start(10us);
  end(100us, kTopic);
  start(120us);
  EXPECT_EQ(index_.next_time(), 600us);
  end(250us, 0);
  EXPECT_EQ(index_.next_time(), 280us);
  start(253us);
  end(590us, kTopic);
  EXPECT_EQ(index_.next_time(), 600us);
}

TEST_F(Vigil, AnOverloadFrameCountsAsSilence) {
  start(10us);
  end(100us, kTopic);
  start(100us);
  EXPECT_EQ(index_.next_time(), 130us);
}

TEST(WakeIndex, TellsAFlagAfterAFrameFromTheNextFrame) {
  WakeIndex index(1, 0ns);
  const auto busy_from = [&](Nanos at) {
    return index.on_edge({.event = {.at = at, .started = at}, .receivers = 1, .edge = wire::Edge::busy});
  };
  EXPECT_FALSE(busy_from(10us));
  index.woken_by({.event = {.at = 100us}, .receivers = 1}, 0, 0);
  EXPECT_FALSE(busy_from(103us));
  index.woken_by({.event = {.at = 200us}, .receivers = 1}, 0, 0);
  EXPECT_TRUE(busy_from(200us));
}

TEST(WakeIndex, WakesForASenderOrForAFrameAddressedToTheNode) {
  WakeIndex index(3, 0ns);
  index.set(0, {.topics = 1, .senders = only(2)});
  const auto woken = [&](NodeId sender, int topic, NodeSet addressed) {
    return index.woken_by({.event = {}, .receivers = 1, .senders = only(sender)}, topic, 0, addressed);
  };
  EXPECT_EQ(woken(1, 0, only(0)), 1U);
  EXPECT_EQ(woken(1, 0, only(2)), 0U);
  EXPECT_EQ(woken(2, 1, 0), 1U);
  index.clear(0);
  EXPECT_EQ(woken(2, 1, 0), 0U);
}

TEST(WakeIndex, ALossWakesOnlyThoseThatAFrameIsAddressedTo) {
  WakeIndex index(3, 1ms);
  for (const NodeId node : {0, 1, 2}) index.set(node, {.topics_after_loss = 1});
  index.note_loss(only(0) | only(1), 0ns);
  EXPECT_EQ(index.woken_by({.event = {}, .receivers = 7}, 0, 0, only(1) | only(2)), only(1));
}

TEST(WakeIndex, ANodeThatTakesItselfForLoadedWakesWhoeverAFrameIsAddressedTo) {
  WakeIndex index(2, 1ms);
  index.set(0, {.topics_if_loaded = 1, .loaded = true});
  index.set(1, {.topics_if_loaded = 1});
  EXPECT_EQ(index.woken_by({.event = {}, .receivers = 3}, 0, 0, 0), only(0));
}

class Held : public testing::Test {
 protected:
  enum Topic : std::uint8_t { opening, closing, repairing };

  Held() { index_.set(0, {.unless_held = 200us}); }
  void frame(Nanos at, BusId bus, Topic topic) {
    index_.woken_by({.event = {.at = at, .started = at - 50us, .bus = bus}, .receivers = 1}, topic, 0);
  }
  void open() {
    frame(100us, 0, opening);
    frame(110us, 1, opening);
  }

  WakeIndex index_{1, 1ms, {.opening = 1, .closing = 2, .repairing = 4, .hold = 500us}, 20us};
};

TEST_F(Held, ATimerWaitsForTheEndOfTheRound) {
  open();
  EXPECT_EQ(index_.due(200us), 0U);
  frame(300us, 1, closing);
  EXPECT_EQ(index_.due(300us), 1U);
}

TEST_F(Held, ATimerWaitsNoLongerThanTheHold) {
  open();
  EXPECT_EQ(index_.due(200us), 0U);
  EXPECT_EQ(index_.next_time(), 600us);
  EXPECT_EQ(index_.due(600us), 1U);
}

TEST_F(Held, OneBusOpensNoRound) {
  frame(100us, 0, opening);
  EXPECT_EQ(index_.due(200us), 1U);
}

TEST_F(Held, AFrameThatWasLoadedBeforeTheLastRoundEndedOpensNoOther) {
  frame(47us, 0, closing);
  open();
  EXPECT_EQ(index_.due(200us), 1U);
}

TEST_F(Held, NothingWaitsAfterARepair) {
  frame(50us, 0, repairing);
  open();
  EXPECT_EQ(index_.due(200us), 1U);
}

TEST_F(Held, ANodeThatHasLostAFrameDoesNotWait) {
  index_.note_loss(1, 50us);
  open();
  EXPECT_EQ(index_.due(200us), 1U);
}

}  // namespace
}  // namespace kestrel::sim
