#include "can/bits.hpp"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::can {
namespace {

TEST(Bits, MatchPublishedVectors) {
  struct Vector {
    Frame frame;
    std::uint16_t crc;
    int bits;  // with the intermission
  };
  const std::array vectors{
      Vector{{}, 0x0000, 53},
      Vector{{.id = 0x123, .dlc = 8, .data = {0x11, 0x22, 0x33, 0x44, 0x55, 0x66, 0x77, 0x88}}, 0x4237, 112},
      Vector{{.id = 0x123, .remote = true}, 0x1B9D, 48},
      Vector{{.id = 0x12345678, .extended = true, .dlc = 8}, 0x42BB, 145},
      Vector{{.id = 0x12345678, .extended = true, .remote = true}, 0x1F52, 69}};
  for (const Vector& vector : vectors) {
    EXPECT_EQ(crc15(vector.frame), vector.crc);
    EXPECT_EQ(encode(vector.frame).size + kIntermissionBits, vector.bits);
  }
}

Frame random_frame(std::mt19937& random) {
  Frame frame{.extended = random() % 2 == 0, .remote = random() % 8 == 0};
  const auto runs = [&] { return std::array<unsigned, 3>{0U, ~0U, unsigned(random())}[random() % 3]; };
  frame.id = (runs() ^ 1U << random() % 29) & (frame.extended ? 0x1FFFFFFF : 0x7FF);
  frame.dlc = random() % 16;
  for (int i = 0; i < frame.size(); ++i) frame.data[i] = runs();
  return frame;
}

TEST(Bits, QuickLengthIsExactAndWithinItsBounds) {
  std::mt19937 random(1);
  for (int i = 0; i < 100'000; ++i) {
    const Frame frame = random_frame(random);
    const int length = wire_length(frame);
    ASSERT_EQ(length, encode(frame).size);
    ASSERT_GE(length + kIntermissionBits, unstuffed_bits(frame.size(), frame.extended));
    ASSERT_LE(length + kIntermissionBits, worst_bits(frame.size(), frame.extended));
  }
}

TEST(Bits, TheHigherKeyLosesAtTheFirstDifferingWireBit) {
  std::mt19937 random(2);
  for (int i = 0; i < 20'000; ++i) {
    const Frame low = random_frame(random);
    const Frame high = random_frame(random);
    if (low.arbitration_key() >= high.arbitration_key()) continue;
    const int bit = arbitration_loss_bit(low.arbitration_key(), high.arbitration_key());
    ASSERT_TRUE(((encode(low).levels ^ encode(high).levels) << (kMaxFrameBits - bit)).none());
    ASSERT_TRUE(encode(high).levels[bit] && !encode(low).levels[bit]);
    ASSERT_LT(bit, bit_after_arbitration(low.extended));
  }
}

}  // namespace
}  // namespace kestrel::can
