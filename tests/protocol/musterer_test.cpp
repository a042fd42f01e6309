// One computer's musters and calls on Kestrel-9, where k = 2 and f = 2, and what the roster makes of a call.
#include "protocol/core/group/musterer.hpp"

#include <gtest/gtest.h>

#include "deploy/core_layout.hpp"
#include "idle_ports.hpp"
#include "protocol/core/codec/control.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::protocol::core {
namespace {

// They have slots, and no two share a row or a column.
constexpr NodeSet kX = only(9);
constexpr NodeSet kY = only(34);
constexpr NodeSet kZ = only(43);

const Plan& plan() {
  static const deploy::CoreLayout layout(
      vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/kestrel-9.toml"));
  return layout.plan();
}

// Who is missing on a cable, if it is sound.
using Cable = std::optional<NodeSet>;
constexpr Cable kUnsound;

// It begins with every node long silent, and the musters of a cycle due.
class Mustering : public testing::Test {
 protected:
  NodeSet doubted = 0;

  Mustering() {
    machine.begin(1, frame_of(1));
    for_each_node(plan().musters.nodes, [&](NodeId node) { take(machine.request_to_join(node, 7)); });
    next_cycle();
    next_cycle();
  }

  bool take(const can::Frame& frame) { return machine.take(decode(plan(), frame), frame).taken; }
  void vouch(Seat seat) {
    take(frame_of(plan().id(Kind::beat, seat * kBeatCounts + roster.next_count()), kVouch.size));
  }
  void beat() {
    for (Seat seat = 0; seat < plan().majority(); ++seat) vouch(seat);
    musterer.on_beat(doubted);
  }
  void next_cycle() {
    for (beat(); roster.slot() != 0;) beat();
  }
  static can::Frame call(NodeSet nodes) { return call_of(plan().id(Kind::muster, 1), nodes); }

  void results(Cable a, Cable b) {
    for (const Cable& missing : {a, b}) {
      std::uint64_t answers = 0;
      for_each_node(plan().musters.nodes & ~missing.value_or(~NodeSet{0}), [&](NodeId node) {
        answers |= std::uint64_t{1} << std::popcount(plan().musters.nodes & (only(node) - 1));
      });
      musterer.on_result({.frame = frame_of(0, 8, answers), .working = missing.has_value()});
    }
  }
  void muster(Cable a, Cable b = kUnsound, int times = 1) {
    for (; times > 0; --times) {
      EXPECT_TRUE(wants_muster());
      musterer.on_frame(true);
      results(a, b);
    }
  }
  std::optional<can::Frame> wanted(bool beats = false) {
    musterer.poll(beats);
    transmitter_.poll(kNever);
    return std::ranges::max(ports_.mailboxes, {}, &std::optional<can::Frame>::has_value);
  }
  bool wants_muster(bool beats = false) { return wanted(beats).value_or(can::Frame{}).remote; }

 private:
  IdlePorts ports_;
  std::vector<std::byte> memory_ = std::vector<std::byte>(1 << 16);
  Arena arena_{memory_};
  Marks marks_;
  Context context_{plan(), plan().computers[0], {ports_, ports_}, marks_};
  Line line_{context_};
  Transmitter transmitter_{context_, line_, arena_, 4};

 protected:
  Machine machine{plan(), arena_};
  const Roster& roster = machine.roster();
  Musterer musterer{context_, machine, transmitter_};
};

TEST_F(Mustering, EndsAfterKPlusOneThatAgree) {
  ASSERT_EQ((kX | kY | kZ) & ~roster.view(), 0);
  muster(0, 0, 3);
  EXPECT_EQ(wanted(), std::nullopt);
}

TEST_F(Mustering, FindsTheDeadAndSparesTheLivingWhicheverKAreWrong) {
  for (unsigned wrong = 0; wrong < 1U << 5; ++wrong, next_cycle()) {
    if (std::popcount(wrong) > 2) continue;
    int held = 0;
    while (wants_muster()) muster((wrong >> held++ & 1) != 0 ? kY : kX);
    EXPECT_LE(held, 5);
    EXPECT_EQ(wanted(), call(kX)) << wrong;
  }
}

TEST_F(Mustering, DoesNotCountAVoidOne) {
  muster(kUnsound, kUnsound, 3);
  muster(0, 0, 3);
  EXPECT_EQ(wanted(), std::nullopt);
}

TEST_F(Mustering, LetsNoCableAnswerForTheDead) {
  muster(0, kX | kY, 3);
  EXPECT_EQ(wanted(), call(kX | kY));
}

TEST_F(Mustering, IgnoresACutCableOnceItsMembersHaveOutlivedACall) {
  muster(0, plan().musters.nodes, 3);
  EXPECT_EQ(wanted(), call(plan().musters.nodes));
  for (int cycle = 0; cycle < 3; ++cycle) {
    next_cycle();
    muster(kX, plan().musters.nodes, 3);
    EXPECT_EQ(wanted(), call(kX));
  }
}

TEST_F(Mustering, CallsBothSidesIfBothCablesAreCut) {
  muster(kX | kY | kZ, ~(kX | kY | kZ), 3);
  EXPECT_EQ(wanted(), call(plan().musters.nodes));
}

TEST_F(Mustering, CallsEverybodyIfTheGatesGiveNoResults) {
  for (int frames = 0; frames < 20 && wants_muster(); ++frames) musterer.on_frame(true);
  EXPECT_EQ(wanted(), call(plan().musters.nodes));
}

TEST_F(Mustering, LeavesNoGapForItsOwnBeat) {
  muster(kX, kX, 2);
  musterer.on_frame(true);
  EXPECT_FALSE(wants_muster(false));
  EXPECT_TRUE(wants_muster(true));
}

TEST_F(Mustering, LoadsItsCallDuringTheLastThatThereCanBe) {
  muster(0, 0, 2);
  muster(kX, kX, 2);
  musterer.on_frame(true);
  EXPECT_EQ(wanted(), call(kX));
}

TEST_F(Mustering, GoesOnForOneMoreBeat) {
  beat();
  muster(kX, kX, 3);
  EXPECT_EQ(wanted(), call(kX));
  beat();
  EXPECT_EQ(wanted(), std::nullopt);
  EXPECT_FALSE(take(call(kX))) << "it can only be a babbler's";
}

TEST_F(Mustering, RemovesInTheEndANodeThatAnswersButSendsNoFrame) {
  const NodeSet others = roster.view() & ~kZ;
  doubted = kX | kY | kZ;
  for (int cycle = 0; cycle <= 4; ++cycle, next_cycle()) {
    muster(0, 0, 3);
    if (const auto frame = wanted()) take(*frame);
    EXPECT_LE(std::popcount(roster.called()), 1);
    for_each_node(roster.called() & others, [&](NodeId node) { take(plan().life_sign(node)); });
  }
  EXPECT_EQ(roster.view(), others);
}

TEST_F(Mustering, OnlyAnUnansweredCallRemovesAMember) {
  ASSERT_EQ(roster.view(), plan().musters.nodes);
  ASSERT_TRUE(take(call(kX)) && take(call(kY)));
  EXPECT_FALSE(take(call(kX)));
  ASSERT_TRUE(take(plan().life_sign(std::countr_zero(kY))));
  EXPECT_FALSE(take(call(kY))) << "its guardian would hold a second life-sign back";
  beat();
  EXPECT_EQ(roster.view(), plan().musters.nodes & ~kX);
}

TEST_F(Mustering, NothingRemovesACalledMemberBeforeItCouldAnswer) {
  take(frame_of(plan().id(Kind::time)));
  ASSERT_TRUE(take(call(kX)));
  EXPECT_FALSE(take(machine.dismissal()));
  vouch(0);
  EXPECT_FALSE(take(call(kY)));
}

TEST(Call, NamesTheCornersOfItsNodesRectangle) {
  for (NodeId one = 0; one < kMaxNodes; ++one) {
    for (NodeId other = 0; other < kMaxNodes; ++other) {
      const NodeSet corners = only(one / 8 * 8 + other % 8) | only(other / 8 * 8 + one % 8);
      ASSERT_EQ(named_by(call_of(1, only(one) | only(other))), only(one) | only(other) | corners);
    }
  }
}

}  // namespace
}  // namespace kestrel::protocol::core
