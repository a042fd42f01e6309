// The frames that have passed since an anchor, with their times. They are packed, since they would otherwise
// be the largest thing in a sensor's memory.
#pragma once

#include "protocol/core/codec/bits.hpp"
#include "protocol/core/codec/control.hpp"
#include "protocol/core/codec/fd.hpp"

namespace kestrel::protocol::core {

class Passed {
 public:
  // Of the frames that pass in the time of a classic one.
  static constexpr std::size_t usual_bytes(can::Framing framing) {
    return framing.fd() ? 18 + framing.max_bytes : 10;
  }

  Passed(const Plan& plan, std::span<std::uint8_t> room)
      : room_(room),
        out_(room),
        short_gap_bits_(std::bit_width(static_cast<std::uint32_t>(plan.timing.frame.count()))),
        framing_(plan.framing) {}

  void begin(Nanos at) {
    out_ = BitWriter(room_);
    count_ = 0;
    first_at_ = last_at_ = at;
  }
  // False if there is no room, or it is so long after the last.
  bool add(const can::Frame& frame, Payload payload, Nanos at) {
    const auto gap = static_cast<std::uint64_t>((at - std::exchange(last_at_, at)).count());
    const ByteSpan bytes = payload ? payload.of(frame) : ByteSpan{};
    if (out_.bits_left() < kMostBits + 8 * bytes.size() + (framing_.fd() ? 1 : 0) || gap >> kGapBits != 0)
      return false;
    const bool after_pause = gap >> short_gap_bits_ != 0;
    out_.put((after_pause ? 64 : 0) | frame.dlc << 2 | (frame.remote ? 2 : 0) | (frame.extended ? 1 : 0),
             kHeadBits);
    out_.put(gap, after_pause ? kGapBits : short_gap_bits_);
    out_.put(frame.id, id_bits(frame));
    out_.put(word_of(frame), data_bits(frame));
    if (framing_.fd()) {
      out_.put(payload ? 1 : 0, 1);
      for (const std::uint8_t byte : bytes) out_.put(byte, 8);
    }
    ++count_;
    return true;
  }
  [[nodiscard]] Nanos anchored_at() const { return first_at_; }
  void for_each(auto visit) const {
    BitReader in(room_);
    can::Event event{.at = first_at_};
    can::Frame& frame = event.frame;
    for (std::size_t i = 0; i < count_; ++i) {
      const std::uint64_t head = in.get(kHeadBits);
      event.at += Nanos{in.get((head & 64) != 0 ? kGapBits : short_gap_bits_)};
      frame = {.extended = (head & 1) != 0,
               .remote = (head & 2) != 0,
               .dlc = static_cast<std::uint8_t>(head >> 2 & 15)};
      frame.id = static_cast<std::uint32_t>(in.get(id_bits(frame)));
      frame.data = std::bit_cast<can::Bytes>(in.get(data_bits(frame)));
      const bool fd = framing_.fd() && in.get(1) != 0;
      std::array<std::uint8_t, can::kMaxFdBytes> bytes;
      for (int byte = 0; fd && byte < can::kFdSizes[frame.dlc]; ++byte)
        bytes[byte] = static_cast<std::uint8_t>(in.get(8));
      event.payload = fd ? bytes.data() : nullptr;
      visit(event);
    }
  }

 private:
  static constexpr int kHeadBits = 7;
  static constexpr int kGapBits = 28;
  static constexpr std::size_t kMostBits = kHeadBits + kGapBits + 29 + 64;

  // A fold has all of them, however short its frame is.
  [[nodiscard]] int data_bits(const can::Frame& frame) const {
    return framing_.fd() && !frame.remote ? 64 : 8 * frame.size();
  }
  static int id_bits(const can::Frame& frame) { return frame.extended ? 29 : 11; }

  std::span<std::uint8_t> room_;
  BitWriter out_;
  int short_gap_bits_;  // between frames that go back to back
  can::Framing framing_;
  std::size_t count_ = 0;
  Nanos first_at_{};
  Nanos last_at_{};
};

}  // namespace kestrel::protocol::core
