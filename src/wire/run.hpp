// The run of equal nominal bits on a line, as the gates count it. It stops at `Most`.
//
// One sample in each bit time would miss fast bits, and take a data phase for a flag or the end of a frame.
// So an edge between two samples starts a new run.
#pragma once

#include <algorithm>
#include <cstdint>

namespace kestrel::wire {

inline constexpr int kRestBits = 10;  // recessive, before any start of frame

template <int Most>
class Run {
 public:
  // Of so many recessive bits.
  explicit Run(int length) : length_(length) {}

  // Between two samples, and at a sample.
  void tick(bool dominant) { unbroken_ = dominant == dominant_ ? unbroken_ : kBroken; }
  void clock(bool dominant) {
    length_ = unbroken_ == (dominant ? 1 : 0) ? std::min(length_ + 1, Most) : 1;
    dominant_ = dominant;
    unbroken_ = dominant ? 1 : 0;
  }

  [[nodiscard]] bool dominant() const { return dominant_; }
  [[nodiscard]] int length() const { return length_; }
  [[nodiscard]] bool is(bool dominant, int length) const {
    return dominant_ == dominant && length_ == length;
  }
  bool operator==(const Run&) const = default;

 private:
  static constexpr std::uint8_t kBroken = 2;

  int length_;
  bool dominant_ = false;
  std::uint8_t unbroken_ = 0;  // the level since the last sample, if there has been only one
};

}  // namespace kestrel::wire
