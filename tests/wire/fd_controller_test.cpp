// One FD controller against a scripted bus. Numbers such as 7.2.5 are ISO 16845 cases.
#include "bench.hpp"
#include "can/any_bits.hpp"
#include "wire/controller.hpp"

namespace kestrel::wire {
namespace {

using Field = can::FdParser::Field;

class FdController : public testing::Test {
 protected:
  FdController() { restart(); }

  void restart() {
    node.reset();
    others(kRecessive, 11);
  }
  // The rest of the bus drives `level`, with both rates equal. Returns what the controller made of the last
  // bit.
  Outcome others(bool level, int count = 1) {
    Outcome last = Outcome::nothing;
    for (int i = 0; i < count; ++i) last = node.read(level && node.output());
    return last;
  }
  Outcome hear(int from, int to) {
    Outcome last = Outcome::nothing;
    for (int i = from; i < to; ++i) {
      EXPECT_EQ(last, Outcome::nothing) << i;
      last = others(bits.levels[i]);
    }
    return last;
  }
  [[nodiscard]] int start_of(Field field) const {
    int bit = 0;
    for (auto parser = can::FdParser::started(); parser.field() != field;) parser.push(bits.levels[bit++]);
    return bit;
  }
  // The frame as a sender would make it that has one bit wrong, with stuff bits and a CRC to match.
  void forge(int wrong) {
    auto parser = can::FdParser::started();
    for (bits.size = 0; parser.field() != Field::crc_delimiter; parser.push(bits.levels[bits.size++]))
      bits.levels[bits.size] = parser.next_bit_of(frame) != (bits.size == wrong);
    for (int i = 0; i < can::kTailBits; ++i) bits.levels[bits.size++] = i != 1;
  }
  void expect_flag_for(Error error) const {
    EXPECT_TRUE(node.at_start_of(Phase::active_flag));
    EXPECT_EQ(node.last_error(), error);
  }

  Controller node{true};
  const can::AnyFrame frame = parse_any_frame("123##1000102030405060708090A0B");
  can::AnyBits bits = can::encode(frame);
  const int ack = start_of(Field::ack);
};

TEST_F(FdController, SendsAndReadsBackTheEncodersBits) {
  node.start(frame);
  for (int i = 0; i < bits.size; ++i) {
    ASSERT_EQ(node.output(), bits.levels[i] || i == ack) << i;
    ASSERT_EQ(node.fast(), can::shape_of(frame).is_fast(i)) << i;
    ASSERT_EQ(node.read(bits.levels[i]), i == bits.size - 1 ? Outcome::sent : Outcome::nothing);
  }
  others(kRecessive, 3);
  EXPECT_EQ(hear(0, bits.size), Outcome::received);
  EXPECT_EQ(format_frame(node.received()), format_frame(frame));
}

TEST_F(FdController, AcceptsARecessiveRrs) {  // 7.1.4
  forge(start_of(Field::ide) - 1);
  EXPECT_EQ(hear(0, bits.size), Outcome::received);
  EXPECT_EQ(format_frame(node.received()), format_frame(frame));
}

TEST_F(FdController, TakesARecessiveResForAFormError) {  // 7.1.6, with protocol exceptions switched off
  hear(0, start_of(Field::res));
  others(kRecessive);
  expect_flag_for(Error::form);
}

TEST_F(FdController, TakesEachWrongFixedStuffBitForAFormError) {  // 7.2.8
  for (int bit = start_of(Field::count); bit < ack - 1; bit += 5, restart()) {
    hear(0, bit);
    others(!bits.levels[bit]);
    expect_flag_for(Error::form);
  }
}

TEST_F(FdController, FlagsAWrongCountParityOrCrcFromTheFourthBitAfterTheDelimiter) {  // 7.2.5
  for (const int bit : {1, 2, 3, 4, 6}) {
    for (const bool long_ack : {false, true}) {
      restart();
      forge(start_of(Field::count) + bit);
      hear(0, ack);
      EXPECT_EQ(node.output(), kRecessive);
      others(kDominant);
      EXPECT_EQ(others(long_ack ? kDominant : kRecessive), Outcome::nothing);
      others(kRecessive);
      expect_flag_for(Error::crc);
    }
  }
}

TEST_F(FdController, SendsDespiteATwoBitDelimiterAndATwoBitAck) {  // 8.2.7
  for (const int late : {0, 1}) {
    for (const int length : {1, 2}) {
      restart();
      node.start(frame);
      hear(0, ack);
      others(kRecessive, late);
      others(kDominant, length);
      EXPECT_EQ(hear(ack + 1, bits.size), Outcome::sent);
    }
  }
  restart();
  node.start(frame);
  hear(0, ack);
  others(kRecessive, 2);
  expect_flag_for(Error::ack);
}

TEST_F(FdController, ReceivesATwoBitAckButNotAThirdBit) {  // 7.2.9
  hear(0, ack);
  others(kDominant, 2);
  EXPECT_EQ(hear(ack + 1, bits.size), Outcome::received);
  restart();
  hear(0, ack);
  others(kDominant, 3);
  expect_flag_for(Error::form);
}

TEST_F(FdController, JudgesTheLastBitAsAClassicOneDoes) {  // 7.1.12 and 8.1.5
  hear(0, bits.size - 1);
  EXPECT_EQ(others(kDominant), Outcome::received);
  EXPECT_EQ(node.phase(), Phase::overload_flag);
  restart();
  node.start(frame);
  hear(0, bits.size - 1);
  EXPECT_EQ(others(kDominant), Outcome::send_failed);
  EXPECT_EQ(node.transmit_errors(), 8);
}

TEST_F(FdController, FlagsAtOnceInTheDataPhaseAndThenForSixWholeBitTimes) {
  node.start(frame);
  hear(0, start_of(Field::esi));
  EXPECT_EQ(node.tick(kRecessive), Outcome::send_failed);
  EXPECT_FALSE(node.fast());
  for (int bit = 0; bit < 1 + can::kFlagBits; ++bit, others(kRecessive)) EXPECT_EQ(node.output(), kDominant);
  EXPECT_EQ(node.output(), kRecessive);
}

TEST_F(FdController, WaitsForAnIdleBusAfreshAtAnEdgeBetweenTwoSamples) {
  node.reset();
  others(kRecessive, 10);
  node.tick(kDominant);
  others(kRecessive, 10);
  EXPECT_EQ(node.phase(), Phase::joining);
}

TEST_F(FdController, IsNeededSinceAClassicOneRejectsTheFrame) {
  node = {};
  restart();
  for (int bit = 0; bit < bits.size && node.receive_errors() == 0; ++bit) others(bits.levels[bit]);
  EXPECT_EQ(node.phase(), Phase::active_flag);
}

}  // namespace
}  // namespace kestrel::wire
