#include "can/bits.hpp"

#include <algorithm>
#include <array>
#include <bit>

namespace kestrel::can {
namespace {

constexpr auto kCrcTable = [] {
  std::array<std::uint16_t, 256> table{};
  for (unsigned byte = 0; byte < table.size(); ++byte) {
    for (int bit = 7; bit >= 0; --bit) table[byte] = crc15_step(table[byte], (byte >> bit & 1U) != 0);
  }
  return table;
}();

constexpr std::uint16_t crc15_byte(std::uint16_t crc, std::uint8_t byte) {
  return static_cast<std::uint16_t>((crc << 8 ^ kCrcTable[(crc >> 7 ^ byte) & 0xFFU]) & 0x7FFFU);
}

// Pushes a bit and the stuff bit that it makes due, if any. Returns how many stuff bits that was.
constexpr int push_stuffed(BitRun& run, bool bit) {
  run.push(bit);
  if (!run.stuff_bit_due()) return 0;
  run.push(!bit);
  return 1;
}

// Visits the header, with `padding` in front to make whole bytes, and then the data.
template <class Visit>
void for_each_byte(const Frame& frame, std::uint64_t padding, Visit visit) {
  const std::uint64_t header = padding << header_size(frame.extended) | header_bits(frame);
  for (int shift = frame.extended ? 32 : 16; shift >= 0; shift -= 8) {
    visit(static_cast<std::uint8_t>(header >> shift));
  }
  for (int i = 0; i < frame.size(); ++i) visit(frame.data[i]);
}

int content_size(const Frame& frame) { return header_size(frame.extended) + 8 * frame.size(); }

}  // namespace

std::uint16_t crc15(const Frame& frame) {
  std::uint16_t crc = 0;  // which leading zeros leave alone
  for_each_byte(frame, 0, [&](std::uint8_t byte) { crc = crc15_byte(crc, byte); });
  return crc;
}

WireBits encode(const Frame& frame) {
  WireBits bits;
  BitRun run;
  const auto put = [&](bool bit) {
    bits.levels[bits.size++] = bit;
    if (push_stuffed(run, bit) != 0) bits.levels[bits.size++] = !bit;
  };
  for (int i = 0; i < content_size(frame); ++i) put(content_bit(frame, i));
  const std::uint16_t crc = crc15(frame);
  for (int i = kCrcBits - 1; i >= 0; --i) put((crc >> i & 1U) != 0);
  for (int i = 0; i < kTailBits; ++i) bits.levels[bits.size++] = i != 1;
  return bits;
}

Waveform waveform(const Frame& frame, int bits) {
  const WireBits encoded = encode(frame);
  Waveform wave;
  for (int bit = 0; bit < std::min(bits, encoded.size); ++bit) {
    if (!encoded.levels[bit]) wave.set_dominant(bit);
  }
  return wave;
}

int wire_length(const Frame& frame) {
  std::uint32_t recent = 0;  // bits, newest lowest
  unsigned stuffed = 0;
  const auto count = [&](std::uint8_t byte) {
    recent = recent << 8 | byte;
    // A stuff bit takes the place of the bit before it, which can be part of no later run.
    for (std::uint32_t ends = 0; (ends = runs_of_five(recent) & 0xFFU) != 0; ++stuffed)
      recent ^= std::bit_floor(ends);
  };
  // The padding at both ends alternates with its neighbours, so it is never stuffed.
  for_each_byte(frame, 0b10101, count);
  const unsigned crc = crc15(frame);
  count(static_cast<std::uint8_t>(crc >> 7));
  count(static_cast<std::uint8_t>(crc << 1 | (~crc & 1U)));
  return content_size(frame) + kCrcBits + static_cast<int>(stuffed) + kTailBits;
}

int arbitration_loss_bit(std::uint32_t key, std::uint32_t other_key) {
  const int shared = std::countl_zero(key ^ other_key);
  BitRun run{false, 1};  // start of frame
  int bit = 1 + shared;
  for (int i = 0; i < shared; ++i) bit += push_stuffed(run, (key >> (31 - i) & 1U) != 0);
  return bit;
}

}  // namespace kestrel::can
