// Reads the stuffed part of a frame, from start of frame to the end of the CRC, one wire bit at a time.
#pragma once

#include <cstdint>

#include "can/bits.hpp"

namespace kestrel::wire {

class Decoder {
 public:
  // False for a sixth equal bit.
  bool push(bool level) {
    const bool stuff_bit = run_.stuff_bit_due();
    if (stuff_bit && level == run_.level) return false;
    run_.push(level);
    if (!stuff_bit) take(level);
    return true;
  }

  // What a transmitter of `frame` sends next, having read back all that it sent so far.
  [[nodiscard]] bool next_bit_of(const can::Frame& frame) const {
    if (run_.stuff_bit_due()) return !run_.level;
    if (count_ >= content_end_) return (crc_ & 0x4000U) != 0;
    return can::content_bit(frame, count_);
  }

  // Whether the next bit is in the arbitration field, or is a stuff bit within it.
  [[nodiscard]] bool in_arbitration(bool extended) const {
    return count_ >= 1 && count_ <= (extended ? 32 : 12);
  }
  [[nodiscard]] bool stuff_bit_due() const { return run_.stuff_bit_due(); }
  [[nodiscard]] bool done() const { return count_ == content_end_ + can::kCrcBits && !run_.stuff_bit_due(); }
  [[nodiscard]] bool crc_matches() const { return crc_ == 0; }
  [[nodiscard]] const can::Frame& frame() const { return frame_; }
  bool operator==(const Decoder&) const = default;

 private:
  static constexpr int kIdeBit = 13;

  void take(bool level) {
    crc_ = can::crc15_step(crc_, level);
    const int index = count_++;
    if (index >= content_end_) return;
    shifted_ = shifted_ << 1 | (level ? 1U : 0U);
    if (index == kIdeBit) frame_.extended = level;
    const int past_header = count_ - can::header_size(frame_.extended);
    if (past_header == 0) {
      take_header();
    } else if (past_header > 0 && past_header % 8 == 0) {
      frame_.data[past_header / 8 - 1] = static_cast<std::uint8_t>(shifted_);
    }
  }

  // SRR and the reserved bits may have either value.
  void take_header() {
    const auto field = [this](int shift, int bits) {
      return static_cast<std::uint32_t>(shifted_ >> shift) & ((1U << bits) - 1);
    };
    frame_.id =
        frame_.extended ? field(27, 11) << can::kExtensionBits | field(7, can::kExtensionBits) : field(7, 11);
    frame_.remote = field(6, 1) != 0;
    frame_.dlc = static_cast<std::uint8_t>(field(0, 4));
    content_end_ = count_ + 8 * frame_.size();
  }

  std::uint64_t shifted_ = 0;
  can::Frame frame_;
  int count_ = 0;                         // bits read, without stuff bits
  int content_end_ = can::kMaxFrameBits;  // where the CRC starts, once the header has said
  std::uint16_t crc_ = 0;
  can::BitRun run_;
};

}  // namespace kestrel::wire
