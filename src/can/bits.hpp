// A frame as bits on the wire: fields, CRC-15 and stuffing. Dominant is 0, and start of frame is bit 0.
#pragma once

#include <bitset>
#include <concepts>
#include <cstdint>

#include "can/frame.hpp"

namespace kestrel::can {

inline constexpr int kBaseHeaderBits = 19;  // start of frame through the length code
inline constexpr int kExtendedHeaderBits = 39;
inline constexpr int kCrcBits = 15;
inline constexpr int kTailBits = 10;  // CRC delimiter, ACK slot, ACK delimiter, end of frame
inline constexpr int kIntermissionBits = 3;
inline constexpr int kFlagBits = 6;
inline constexpr int kDelimiterBits = 8;
inline constexpr int kMaxFrameBits = worst_bits(8, true) - kIntermissionBits;

constexpr int header_size(bool extended) { return extended ? kExtendedHeaderBits : kBaseHeaderBits; }

// The header as a number, first bit highest.
constexpr std::uint64_t header_bits(const Frame& frame) {
  const std::uint64_t key = frame.arbitration_key();
  return (frame.extended ? key << 6 : key >> 14) | (frame.dlc & 0xFU);
}

// Bit `index` of the header and data, before stuffing.
constexpr bool content_bit(const Frame& frame, int index) {
  const int past_header = index - header_size(frame.extended);
  if (past_header < 0) return (header_bits(frame) >> (-past_header - 1) & 1U) != 0;
  return (frame.data[past_header / 8] >> (7 - past_header % 8) & 1U) != 0;
}

constexpr std::uint16_t crc15_step(std::uint16_t crc, bool bit) {
  const bool top = (crc & 0x4000U) != 0;
  return static_cast<std::uint16_t>((crc << 1 ^ (top != bit ? 0x4599U : 0U)) & 0x7FFFU);
}

// The run of equal bits that decides stuffing. Stuff bits are pushed like any other.
struct BitRun {
  bool level = true;
  std::uint8_t length = 0;

  constexpr void push(bool bit) {
    length = bit == level ? static_cast<std::uint8_t>(length + 1) : 1;
    level = bit;
  }
  [[nodiscard]] constexpr bool stuff_bit_due() const { return length == 5; }
  bool operator==(const BitRun&) const = default;
};

// Takes wire bits, newest lowest, and marks each that is the last of five equal ones.
template <std::unsigned_integral Bits>
constexpr Bits runs_of_five(Bits wire) {
  const Bits changes = wire ^ wire >> 1;
  const Bits in_three = changes | changes >> 1;
  return ~(in_three | in_three >> 2);
}

struct WireBits {
  std::bitset<kMaxFrameBits> levels;
  int size = 0;
};

// What a probe on the cable saw from a start of frame on: room for the longest frame and its error frame.
struct Waveform {
  static constexpr int kBits = 192;
  std::array<std::uint64_t, kBits / 64> words{};

  constexpr void set_dominant(int bit) { words[bit / 64] |= std::uint64_t{1} << bit % 64; }
  [[nodiscard]] constexpr bool dominant(int bit) const { return (words[bit / 64] >> bit % 64 & 1U) != 0; }
  [[nodiscard]] constexpr bool empty() const { return (words[0] | words[1] | words[2]) == 0; }
  bool operator==(const Waveform&) const = default;
};

std::uint16_t crc15(const Frame& frame);
// Start of frame to the last end-of-frame bit, stuffed and acknowledged.
WireBits encode(const Frame& frame);
// The first `bits` of those.
Waveform waveform(const Frame& frame, int bits = kMaxFrameBits);
// encode(frame).size, but quicker.
int wire_length(const Frame& frame);
// The wire bit at which the frame with the higher of two arbitration keys loses.
int arbitration_loss_bit(std::uint32_t key, std::uint32_t other_key);
// A wire bit that is past arbitration however the identifier is stuffed.
constexpr int bit_after_arbitration(bool extended) { return extended ? 41 : 17; }

}  // namespace kestrel::can
