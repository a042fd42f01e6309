// FD frames: their length, notation and decoding. test_frame.py checks the encoder's bits.
#include <gtest/gtest.h>

#include <optional>

#include "can/any_bits.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/random.hpp"
#include "wire/fd_decoder.hpp"
#include "wire/notation.hpp"

namespace kestrel::wire {
namespace {

can::AnyFrame random_fd_frame(vehicle::Random& random) {
  const auto runs = [&] { return random.pick(std::array<std::uint64_t, 3>{0, UINT64_MAX, random.next()}); };
  can::AnyFrame frame;
  frame.extended = random.chance(0.5);
  frame.id = (runs() ^ 1U << random.below(29)) & (frame.extended ? 0x1FFFFFFF : 0x7FF);
  frame.flags = can::kFdf | random.below(4);
  frame.dlc = random.below(16);
  for (int i = 0; i < frame.size(); ++i) frame.data[i] = runs();
  return frame;
}

// What a receiver accepts as an FD frame, if anything.
std::optional<can::AnyFrame> decode(const can::AnyBits& bits) {
  FdDecoder decoder;
  decoder.start();
  int at = 0;
  while (bits.levels[at]) ++at;
  for (; !decoder.done(); ++at) {
    if (!decoder.push(at >= bits.size || bits.levels[at]) || !decoder.parser().running()) return {};
  }
  return decoder.parser().checks_match() ? std::optional(decoder.frame()) : std::nullopt;
}

TEST(FdFrames, SurviveTheWireAndTheNotationAndHaveTheirQuickShape) {
  vehicle::Random random(1);
  for (int i = 0; i < 20'000; ++i) {
    const can::AnyFrame frame = random_fd_frame(random);
    const std::string text = format_frame(frame);
    const can::AnyBits bits = can::encode(frame);
    ASSERT_EQ(format_frame(decode(bits).value_or(can::AnyFrame{})), text);
    ASSERT_TRUE(parse_any_frame(text) == frame && parse_any_frame(text).esi() == frame.esi()) << text;

    const can::Shape shape = can::shape_of(frame);
    ASSERT_EQ(shape.bits, bits.size) << text;
    auto parser = can::FdParser::started();
    for (int bit = 0; bit < bits.size; parser.push(bits.levels[bit++]))
      ASSERT_EQ(shape.is_fast(bit), parser.fast()) << text << " " << bit;
    ASSERT_EQ(parser.field(), can::FdParser::Field::ended);
  }
}

TEST(FdFrames, PassNoOneOrTwoFlips) {
  vehicle::Random random(2);
  for (int i = 0; i < 10; ++i) {
    const can::AnyFrame frame = random_fd_frame(random);
    const can::AnyBits bits = can::encode(frame);
    for (int first = 0; first < bits.size - can::kTailBits; ++first) {
      for (int second = first; second < bits.size - can::kTailBits; ++second) {
        can::AnyBits seen = bits;
        for (const int bit : {first, second}) seen.levels[bit] = !bits.levels[bit];
        ASSERT_FALSE(decode(seen)) << format_frame(frame) << " " << first << " " << second;
      }
    }
  }
}

TEST(FdFrames, DifferByEveryByteAndByTheirFormatButNotByEsi) {
  const can::AnyFrame frame = parse_any_frame("123##1" + std::string(128, '5'));
  for (int byte = 0; byte < can::kMaxFdBytes; ++byte) {
    can::AnyFrame changed = frame;
    changed.data[byte] ^= 1;
    EXPECT_FALSE(changed == frame) << byte;
  }
  EXPECT_TRUE(parse_any_frame("123##1AA") == parse_any_frame("123##3AA"));
  EXPECT_FALSE(parse_any_frame("123##1AA") == parse_any_frame("123##0AA"));
  EXPECT_FALSE(parse_any_frame("123##0AA") == parse_any_frame("123#AA"));
}

TEST(FdFrames, LeaveNothingBehindWhenAShorterFrameReplacesThem) {
  can::AnyFrame frame = parse_any_frame("123##1" + std::string(128, 'F'));
  frame = parse_frame("123#01");
  EXPECT_TRUE(frame == parse_any_frame("123#01"));
  EXPECT_TRUE(frame.view().head() == parse_frame("123#01"));
}

TEST(FdFrames, AreNeverTakenForClassicOnes) {
  static_assert(!std::is_constructible_v<can::Frame, can::AnyFrame>);
  static_assert(!std::is_constructible_v<can::Frame, can::FrameView>);
  EXPECT_THROW(parse_frame("123##1AA"), vehicle::InputError);
}

}  // namespace
}  // namespace kestrel::wire
