// Which differences between nodes the wire records as "misled", clause by clause (docs/promises.md).
#include "wire/misled.hpp"

#include <gtest/gtest.h>

#include "channel_rig.hpp"

namespace kestrel::wire {
namespace {

constexpr Nanos kBit = ChannelRig::kBit;
constexpr NodeSet kComputers = 0b00111;
constexpr NodeSet kAll = 0b11111;
constexpr NodeSet kSender = 0b01000;
constexpr NodeSet kOdd = 0b10000;
constexpr int kFrameStart = -99;  // position 0 is the frame's last bit
const can::Frame kSent = parse_frame("123#A5");

using Event = MisledWatch::Event;

Nanos at(int position) { return (1000 + position) * kBit; }
Event flip(int position, BusSet buses = 1) { return {.at = at(position), .flipped = buses}; }
Event cable_fault(int position) { return {.at = at(position)}; }

template <class Field>
Event with(Event event, Field Event::*field, std::type_identity_t<Field> value) {
  event.*field = value;
  return event;
}

// `keepers` have kept the frame as it was sent, and `others` with other contents. The rest have dropped it.
NodeSet misled(const std::vector<Event>& events, NodeSet keepers = kAll & ~kOdd, NodeSet others = 0,
               NodeSet audience = kAll) {
  MisledWatch watch(kBit, kComputers);
  for (const Event& event : events) watch.on_event(event);
  const MisledWatch::Passage passage{at(kFrameStart), at(1), kSender, audience};
  watch.on_kept(kSent, passage, keepers);
  if (others != 0) watch.on_kept(parse_frame("123#5A"), passage, others);
  std::vector<Misled> found;
  watch.judge(at(100), found);
  return found.empty() ? 0 : found.front().nodes;
}

const std::vector kTwoFlips{flip(-40), flip(-4)};

TEST(Misled, AreThoseThatDifferFromMostOfTheComputersThatHearTheFrame) {
  EXPECT_EQ(misled(kTwoFlips, kAll), 0);
  EXPECT_EQ(misled(kTwoFlips), kOdd);
  EXPECT_EQ(misled(kTwoFlips, kAll & ~kOdd, kOdd), kOdd);
  EXPECT_EQ(misled(kTwoFlips, 0b11100), 0b11100);  // most nodes, but one computer
  EXPECT_EQ(misled(kTwoFlips, 0b11100, 0b00011), 0b11100);
  EXPECT_EQ(misled(kTwoFlips, 0b01100, 0, 0b11100), kOdd);  // two computers do not hear it
}

TEST(Misled, TakesTwoEventsInTheFrameOrThe16BitsAfterIt) {
  EXPECT_EQ(misled({}), 0);
  EXPECT_EQ(misled({flip(-4)}), 0);
  EXPECT_EQ(misled({cable_fault(-4)}), 0);
  EXPECT_EQ(misled({flip(-4), cable_fault(2)}), kOdd);
  EXPECT_EQ(misled({cable_fault(-30), cable_fault(-4)}), kOdd);
  EXPECT_EQ(misled({flip(kFrameStart), flip(16)}), kOdd);
  EXPECT_EQ(misled({flip(kFrameStart - 1), flip(16)}), 0);
  EXPECT_EQ(misled({flip(kFrameStart), flip(17)}), 0);
}

TEST(Misled, IsNobodyByOneFlipOnBothBusesOrWithItsSendersCrash) {
  EXPECT_EQ(misled({flip(-4, 1), flip(-4, 2)}), 0);
  EXPECT_EQ(misled({flip(-1), {.at = at(1), .switched = kSender}}), 0);
  EXPECT_EQ(misled({flip(-1), {.at = at(1), .switched = 0b00001}}), kOdd);  // another node's
}

TEST(Misled, TakesOneEventIfTheNodeOrTheSenderIsErrorPassive) {
  EXPECT_EQ(misled({with(flip(-4), &Event::passive, kOdd)}), kOdd);
  EXPECT_EQ(misled({with(flip(-4), &Event::passive, kSender)}), kOdd);
  EXPECT_EQ(misled({with(flip(-4), &Event::passive, 0b00001)}), 0);
}

TEST(Misled, IsNoNodeWithAllItsLinksByFlipsInTheLastTwoBits) {
  EXPECT_EQ(misled({flip(-1), flip(0, 2)}), 0);
  EXPECT_EQ(misled({flip(-2), flip(0, 2)}), kOdd);
  EXPECT_EQ(misled({flip(-1), flip(1, 2)}), kOdd);
  EXPECT_EQ(misled({with(flip(-1), &Event::unlinked, kOdd), flip(0)}), kOdd);
  EXPECT_EQ(misled({with(flip(-1), &Event::unlinked, 0b00001), flip(0)}), 0);
}

TEST(Misled, IsNobodyByFlipsOnOneBusBesideASoundOne) {
  const auto beside_sound = [](Event event) { return with(event, &Event::spare_is_sound, true); };
  EXPECT_EQ(misled({beside_sound(flip(-40)), beside_sound(flip(-9)), beside_sound(flip(-4))}), 0);
  EXPECT_EQ(misled({beside_sound(flip(-40)), beside_sound(flip(-4, 2))}), kOdd);
  EXPECT_EQ(misled({beside_sound(flip(-40)), flip(-4)}), kOdd);
}

// The first flip makes node 1 expect a longer frame, and the second delays its flag.
TEST(Misled, IsRecordedByTheWireWhereTheOtherBusIsDeadAndOnlyThere) {
  for (const bool dead : {true, false}) {
    ChannelRig rig(4, kComputers);
    if (dead) rig.wire.inject(2, BusDown{});
    for (const int bit : {-41, -6}) rig.wire.inject(1, Flip{bit, 0b0010});
    rig.run_to(60);
    rig.send(0, kSent);
    rig.run_to(600);
    EXPECT_EQ(rig.misled, dead ? 0b0010 : 0);
    EXPECT_EQ(rig.agree(rig.all), !dead);
  }
}

TEST(Misled, IsANodeThatIsCutOffJustBeforeTheOthersDropAFrame) {
  for (const bool spoilt : {false, true}) {
    ChannelRig rig(5, kComputers);
    rig.run_to(60);
    if (spoilt) rig.wire.inject(kBothBuses, Flip{-3, 0b00011});
    rig.send(3, kSent);
    rig.run_to(60 + can::wire_length(kSent) - 6);
    rig.wire.inject(kBothBuses, LinkDown{2});
    rig.run_to(600);
    ASSERT_EQ(rig.kept[2].size(), 1);
    EXPECT_EQ(rig.kept[2][0].started != rig.kept[0].at(0).started, spoilt);
    EXPECT_EQ(rig.misled, spoilt ? only(2) : 0);
  }
}

}  // namespace
}  // namespace kestrel::wire
