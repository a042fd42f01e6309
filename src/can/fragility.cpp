// A receiver accepts content whose 1 bits' weights sum to zero. Whether a wire bit is a stuff bit depends
// only on the five before it, so a flip is a local edit: it *reveals* a stuff bit as content, *hides* a
// content bit as stuffing, or changes at most two content bits in place. The receiver's acknowledgement must
// fall on a dominant bit, or the sender destroys the frame. That leaves three ways to be misread:
//
//  1. One flip reveals and the other hides, so the frame ends where it should. Each edit has a syndrome that
//     does not depend on the other, and the CRC passes if the two are equal.
//  2. One flip removes the start of frame, which drops the leading 1 bits, and the other reveals or hides.
//  3. One flip makes the frame end early, and the other makes the bits there look like the end of a frame.
//
// journal/crc-escapes.md derives the syndromes, and shows why other pairs need no search.
#include "can/fragility.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "can/bits.hpp"

namespace kestrel::can {
namespace {

using Syndrome = std::uint16_t;  // a polynomial modulo the CRC's generator

constexpr int kRun = 5;
constexpr int kMostContentBits = kExtendedHeaderBits + 64 + kCrcBits;
constexpr int kEndingBits = 9;  // CRC delimiter to the last end-of-frame bit that a receiver checks

constexpr Syndrome times_x(Syndrome value) { return crc15_step(value, false); }

// Each content bit weighs x times as much as the next.
constexpr auto kWeight = [] {
  std::array<Syndrome, kMostContentBits + 1> weight{};
  weight.back() = 1;
  for (int bit = kMostContentBits; bit > 0; --bit) weight[bit - 1] = times_x(weight[bit]);
  return weight;
}();

// What the last nine wire bits, newest lowest, allow.
struct Window {
  std::uint8_t hiding_flip : 3 = 0;  // a flip so many bits back makes the newest bit a stuff bit
  bool ending : 1 = false;           // at most one flip makes them an acknowledged end of frame
  bool stuff_due : 1 = false;
};

constexpr auto kWindows = [] {
  std::array<Window, 1U << kEndingBits> windows{};
  for (unsigned bits = 0; bits < windows.size(); ++bits) {
    const unsigned like_newest = ((bits & 1U) != 0 ? bits : ~bits) & 0x7FU;
    const unsigned breaks = like_newest & 0x3EU;
    if (like_newest >= 0x40 && std::has_single_bit(breaks))
      windows[bits].hiding_flip = std::countr_zero(breaks);
    windows[bits].ending = bits >> 7 == 0b10 && std::popcount(bits & 0x7FU) >= 6;
    windows[bits].stuff_due = (like_newest & 0x1FU) == 0x1FU;
  }
  return windows;
}();

class Syndromes {
 public:
  void add(Syndrome syndrome) { all_[size_++] = syndrome; }
  [[nodiscard]] const Syndrome* begin() const { return all_.data(); }
  [[nodiscard]] const Syndrome* end() const { return all_.data() + size_; }

 private:
  std::array<Syndrome, 2 * kMaxFrameBits> all_;
  int size_ = 0;
};

class Search {
 public:
  explicit Search(const Frame& frame) : size_(header_size(frame.extended) + 8 * frame.size() + kCrcBits) {
    const int leading_ones = std::min(kRun, std::countl_one(frame.arbitration_key()));
    for (int bit = 1; bit <= leading_ones; ++bit) lost_start_ ^= kWeight[bit];
    // The lengths that a header can announce are multiples of 4 bits apart, so one of the two edits will do.
    if (leading_ones == 2) {
      revealing_.add(lost_start_);
    } else {
      hiding_.add(times_x(lost_start_));
    }

    const unsigned crc = crc15(frame);
    for (int bit = 0; bit < size_ - kCrcBits; ++bit) take_content(content_bit(frame, bit));
    for (int bit = kCrcBits - 1; bit >= 0; --bit) take_content((crc >> bit & 1U) != 0);
    for (int bit = 2; bit < kEndingBits; ++bit) take_wire(true, false);
  }

  [[nodiscard]] bool found() const {
    return found_ || std::ranges::find_first_of(revealing_, hiding_) != revealing_.end();
  }

 private:
  void take_content(bool level) {
    const int bit = count_;
    sums_[bit + 1] = sums_[bit] ^ (level ? kWeight[bit] : 0);
    const Window window = take_wire(level, false);
    if (window.hiding_flip != 0 && bit >= kRun)
      hiding_.add(shift(bit, level) ^ kWeight[bit - window.hiding_flip]);
    if (!window.stuff_due) return;
    take_wire(!level, true);
    for (int flip = std::max(1, count_ - kRun); flip < count_; ++flip) {
      revealing_.add(shift(count_, !level) ^ kWeight[flip - 1]);
    }
  }

  Window take_wire(bool level, bool stuff_bit) {
    wire_ = wire_ << 1 | (level ? 1U : 0U);
    stuffed_ = stuffed_ << 1 | (stuff_bit ? 1U : 0U);
    if (!stuff_bit) ++count_;
    const Window window = kWindows[wire_ % kWindows.size()];
    if (window.ending) end_early(count_ - kEndingBits + std::popcount(stuffed_ % kWindows.size()));
    return window;
  }

  // The syndrome of a bit inserted or removed after `bits` of content.
  [[nodiscard]] Syndrome shift(int bits, bool level) const {
    return sums_[bits] ^ times_x(sums_[bits]) ^ (level ? kWeight[bits - 1] : 0);
  }

  void end_early(int bits) {
    if (bits < kBaseHeaderBits + kCrcBits - 1) return;
    const Syndrome sum = sums_[bits];
    found_ |= sum == lost_start_;
    const unsigned lacking = static_cast<unsigned>(size_ - bits) % 4;
    if (lacking == 1) hiding_.add(sum);
    if (lacking == 3) revealing_.add(times_x(sum));
    if (lacking != 0) return;
    for (int flip = 1; flip < kExtendedHeaderBits; ++flip) {
      found_ |= sum == kWeight[flip] || sum == (kWeight[flip] ^ kWeight[flip + kRun - 1]);
    }
  }

  int size_;
  int count_ = 0;
  unsigned wire_ = 0b01010101;  // what precedes the frame must not lengthen its first run
  unsigned stuffed_ = 0;
  std::array<Syndrome, kMostContentBits + 1> sums_{};  // of the first so many content bits
  Syndrome lost_start_ = 0;
  Syndromes revealing_;
  Syndromes hiding_;
  bool found_ = false;
};

}  // namespace

bool fragile(const Frame& frame) { return Search(frame).found(); }

}  // namespace kestrel::can
