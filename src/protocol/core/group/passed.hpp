// The frames that have passed since an anchor, with their times. They are packed, since they would otherwise
// be the largest thing in a sensor's memory.
#pragma once

#include "protocol/core/codec/bits.hpp"
#include "protocol/core/codec/control.hpp"

namespace kestrel::protocol::core {

class Passed {
 public:
  static constexpr std::size_t kUsualBytes = 11;  // of a frame

  explicit Passed(std::span<std::uint8_t> room) : room_(room), out_(room) {}

  void begin(Nanos at) {
    out_ = BitWriter(room_);
    count_ = 0;
    first_at_ = last_at_ = at;
  }
  // False if there is no room, or it is so long after the last.
  bool add(const can::Frame& frame, Nanos at) {
    const auto gap = static_cast<std::uint64_t>((at - std::exchange(last_at_, at)).count());
    if (out_.bits_left() < kMostBits || gap >> kGapBits != 0) return false;
    out_.put(gap << 6 | frame.dlc << 2 | (frame.remote ? 2 : 0) | (frame.extended ? 1 : 0), kGapBits + 6);
    out_.put(frame.id, id_bits(frame));
    out_.put(word_of(frame), 8 * frame.size());
    ++count_;
    return true;
  }
  [[nodiscard]] Nanos anchored_at() const { return first_at_; }
  void for_each(auto visit) const {
    BitReader in(room_);
    Nanos at = first_at_;
    for (std::size_t i = 0; i < count_; ++i) {
      const std::uint64_t head = in.get(kGapBits + 6);
      can::Frame frame{.extended = (head & 1) != 0,
                       .remote = (head & 2) != 0,
                       .dlc = static_cast<std::uint8_t>(head >> 2 & 15)};
      frame.id = static_cast<std::uint32_t>(in.get(id_bits(frame)));
      frame.data = std::bit_cast<can::Bytes>(in.get(8 * frame.size()));
      visit(frame, at += Nanos{head >> 6});
    }
  }

 private:
  static constexpr int kGapBits = 28;
  static constexpr std::size_t kMostBits = kGapBits + 6 + 29 + 64;

  static int id_bits(const can::Frame& frame) { return frame.extended ? 29 : 11; }

  std::span<std::uint8_t> room_;
  BitWriter out_;
  std::size_t count_ = 0;
  Nanos first_at_{};
  Nanos last_at_{};
};

}  // namespace kestrel::protocol::core
