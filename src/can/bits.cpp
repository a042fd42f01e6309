#include "can/bits.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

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

// The header, with zeros in front to make whole bytes, and then the data. There is room for the CRC.
struct ContentBytes {
  explicit ContentBytes(const Frame& frame) : size(frame.extended ? 5 : 3) {
    std::uint64_t header = header_bits(frame);
    for (std::size_t i = size; i-- > 0; header >>= 8) bytes[i] = static_cast<std::uint8_t>(header);
    std::memcpy(&bytes[size], frame.data.data(), sizeof frame.data);
    size += frame.size();
  }

  // Leading zeros leave it alone.
  [[nodiscard]] std::uint16_t crc() const {
    std::uint16_t crc = 0;
    for (const std::uint8_t byte : std::span(bytes).first(size)) crc = crc15_byte(crc, byte);
    return crc;
  }

  std::array<std::uint8_t, 17> bytes;
  std::size_t size;
};

int content_size(const Frame& frame) { return header_size(frame.extended) + 8 * frame.size(); }

}  // namespace

std::uint16_t crc15(const Frame& frame) { return ContentBytes(frame).crc(); }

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
  ContentBytes content(frame);
  const unsigned crc = content.crc();
  auto& [bytes, size] = content;
  // The padding at both ends alternates with its neighbours, so it is never stuffed.
  bytes[0] |= frame.extended ? 0b10000000 : 0b10101000;
  bytes[size++] = static_cast<std::uint8_t>(crc >> 7);
  bytes[size++] = static_cast<std::uint8_t>(crc << 1 | (~crc & 1U));
  bytes[size] = bytes[size + 1] = 0b01010101;

  int stuffed = 0;
  std::uint32_t recent = 0;  // bits, newest lowest
  for (std::size_t i = 0; i < size; i += 3) {
    recent = recent << 24 | bytes[i] << 16 | bytes[i + 1] << 8 | bytes[i + 2];
    // A stuff bit takes the place of the bit before it, which can be part of no later run.
    for (std::uint32_t ends = 0; (ends = runs_of_five(recent) << 8) != 0; ++stuffed)
      recent ^= 1U << 23 >> std::countl_zero(ends);
  }
  return content_size(frame) + kCrcBits + stuffed + kTailBits;
}

int arbitration_loss_bit(std::uint32_t key, std::uint32_t other_key) {
  const int shared = std::countl_zero(key ^ other_key);
  BitRun run{false, 1};  // start of frame
  int bit = 1 + shared;
  for (int i = 0; i < shared; ++i) bit += push_stuffed(run, (key >> (31 - i) & 1U) != 0);
  return bit;
}

}  // namespace kestrel::can
