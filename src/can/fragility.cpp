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

using Syndrome = std::uint32_t;  // a polynomial modulo the CRC's generator

// Content bits are numbered so that every frame's CRC is in the same place, and its data is in whole bytes.
constexpr unsigned kCrcByte = 13;
constexpr unsigned kEnd = 8 * kCrcByte + kCrcBits;
constexpr unsigned kShortest = kBaseHeaderBits + kCrcBits - 1;  // a frame, less a revealed bit
constexpr unsigned kRun = 5;
constexpr unsigned kEndingBits = 9;  // CRC delimiter to the last end-of-frame bit that a receiver checks

// The header bits that decide a frame's length: RTR, IDE and the length code.
constexpr std::array<std::uint8_t, 6> kBaseLengthBits{12, 13, 15, 16, 17, 18};
constexpr std::array<std::uint8_t, 6> kExtendedLengthBits{13, 32, 35, 36, 37, 38};

constexpr Syndrome times_x(Syndrome value) { return (value << 1 ^ (value >> 14) * 0xC599U); }

// Each content bit weighs x times as much as the next.
constexpr auto kWeight = [] {
  std::array<std::uint16_t, kEnd + 1> weight{};
  weight[kEnd - 1] = 1;
  for (unsigned bit = kEnd - 1; bit > 0; --bit) weight[bit - 1] = times_x(weight[bit]);
  return weight;
}();

// For each byte, by its high nibble and then by its low one.
constexpr auto kNibbleWeight = [] {
  std::array<std::array<std::uint16_t, 32>, kWeight.size() / 8> table{};
  for (unsigned bit = 0; bit < kWeight.size(); ++bit) {
    for (unsigned value = 0; value < 16; ++value)
      table[bit / 8][bit / 4 % 2 * 16 + value] ^= (value >> (3 - bit % 4) & 1U) * kWeight[bit];
  }
  return table;
}();

// Start of frame to the end of the CRC, without stuffing, and then recessive bits.
class Content {
 public:
  explicit Content(const Frame& frame) {
    const unsigned data_byte = kCrcByte - frame.size();
    start_ = 8 * data_byte - header_size(frame.extended);
    // The longest header and data, whatever this frame has. What is too much is never read, or written over.
    const std::uint64_t header = header_bits(frame);
    bytes_[data_byte - 5] = header >> 32 & 0xFFU;
    put(data_byte - 4, __builtin_bswap32(static_cast<std::uint32_t>(header)));
    put(data_byte, frame.data);

    Syndrome crc = sums_[start_ / 8] = 0;
    for (unsigned byte = start_ / 8; byte < kCrcByte; ++byte)
      sums_[byte + 1] = crc ^= weight_of(byte, bytes_[byte]);
    bytes_[kCrcByte] = crc >> 7;
    bytes_[kCrcByte + 1] = (crc << 1 | 1U) & 0xFFU;
    sums_[kCrcByte + 1] = crc & 0x7FU;
    put(kCrcByte + 2, ~std::uint32_t{0});
  }

  [[nodiscard]] unsigned start() const { return start_; }

  // The 24 bits from this one on, first highest.
  [[nodiscard]] std::uint32_t from(unsigned bit) const {
    std::uint32_t word = 0;
    __builtin_memcpy(&word, &bytes_[bit / 8], sizeof word);
    return __builtin_bswap32(word) << bit % 8 >> 8;
  }

  [[nodiscard]] Syndrome sum_before(unsigned bit) const {
    return sums_[bit / 8] ^ weight_of(bit / 8, bytes_[bit / 8] & 0xFF00U >> bit % 8);
  }

  // The syndrome of inserting a bit of that level before this one, or of removing this one.
  [[nodiscard]] Syndrome shift(unsigned bit, unsigned level) const {
    const Syndrome sum = sum_before(bit);
    return sum ^ times_x(sum) ^ level * kWeight[bit - 1];
  }

 private:
  [[gnu::always_inline]] void put(unsigned byte, auto value) {
    __builtin_memcpy(&bytes_[byte], &value, sizeof value);
  }
  [[gnu::always_inline]] static Syndrome weight_of(std::size_t byte, unsigned value) {
    const std::uint16_t* row = kNibbleWeight[byte].data();
    return row[value >> 4] ^ (row + 16)[value & 0xFU];
  }

  unsigned start_;
  std::array<std::uint8_t, kCrcByte + sizeof(Bytes)> bytes_;
  std::array<std::uint16_t, kCrcByte + 2> sums_;  // of the bytes before each
};

// Of the set bits in a stretch that ends at each place.
struct Tally {
  std::uint32_t any;
  std::uint32_t several = 0;

  // With the stretch before it. This one is `length` long.
  [[nodiscard]] constexpr Tally join(Tally before, int length) const {
    return {any | before.any >> length, several | before.several >> length | (any & before.any >> length)};
  }
};

// The next two mark where their pattern ends, as runs_of_five does.

// One flip would make the five bits before it a run of exactly five.
constexpr std::uint32_t hideable(std::uint32_t wire) {
  std::uint32_t all_differ = ~0U;
  std::uint32_t all_but_one = ~0U;
#pragma GCC unroll 5
  for (unsigned back = 1; back <= kRun; ++back) {
    const std::uint32_t differs = wire ^ wire >> back;
    all_but_one = (all_but_one & differs) | all_differ;
    all_differ &= differs;
  }
  return all_but_one & ~all_differ & ~(wire ^ wire >> (kRun + 1));
}

// A recessive delimiter, a dominant ACK slot, and seven bits of which at most one is not recessive.
constexpr std::uint32_t endings(std::uint32_t wire) {
  const Tally one{~wire};
  const Tally two = one.join(one, 1);
  const Tally seven = two.join(two, 2).join(two.join(one, 2), 4);
  return ~seven.several & ~(wire >> (kEndingBits - 2)) & wire >> (kEndingBits - 1);
}

// Syndromes that no revealing flip may have.
class Targets {
 public:
  // A small C library's memset would take three times as long.
  Targets() {
#pragma GCC unroll 32
    for (std::uint32_t& word : sieve_) word = 0;
  }

  [[gnu::always_inline]] void add(Syndrome syndrome) {
    all_[size_++] = syndrome;
    sieve_[syndrome >> kSieveShift] |= 1U << syndrome % 32;
  }
  [[nodiscard, gnu::always_inline]] bool has(Syndrome syndrome) const {
    if ((sieve_[syndrome >> kSieveShift] >> syndrome % 32 & 1U) == 0) return false;
    // There are seven copies of this, and std::count's are three times as long.
    for (unsigned i = size_; i-- > 0;) {
      if (all_[i] == syndrome) return true;
    }
    return false;
  }

 private:
  static constexpr int kSieveShift = kCrcBits - 5;

  std::array<std::uint32_t, 32> sieve_;
  unsigned size_ = 0;
  std::array<std::uint16_t, kMaxFrameBits + kMaxFrameBits / 4> all_;  // one a wire bit, and one an ending
};

class Search {
 public:
  explicit Search(const Frame& frame) : content_(frame), extended_(frame.extended) {
    const std::uint32_t identifier = content_.from(content_.start() + 1) << 8;
    leading_ones_ = std::min<unsigned>(kRun, std::countl_one(identifier));
    lost_start_ = content_.sum_before(content_.start() + 1 + leading_ones_);
  }

  // Returns whether the frame is fragile.
  bool run() {
    // The lengths that a header can announce are multiples of 4 bits apart, so only one kind of edit can fit
    // a lost start of frame.
    if (leading_ones_ != 2) targets_.add(times_x(lost_start_));
    if (scan()) return true;
    if (leading_ones_ == 2 && targets_.has(lost_start_)) return true;
    for (unsigned i = 0; i < late_endings_; ++i) {
      if (targets_.has(times_x(content_.sum_before(late_ends_[i])))) return true;
    }
    for (unsigned i = 0; i < stuff_bits_; ++i) {
      const unsigned before = stuffed_before_[i] / 2;
      const Syndrome shift = content_.shift(before, stuffed_before_[i] % 2);
      const std::uint16_t* weights = &kWeight[before - kRun - 1];
#ifndef __OPTIMIZE_SIZE__
#pragma GCC unroll 5
#endif
      for (unsigned flip = 0; flip < kRun; ++flip) {
        if (targets_.has(shift ^ weights[flip])) return true;
      }
    }
    return false;
  }

 private:
  // Stuffs the content, 24 bits at a time or up to the next stuff bit, and notes each flip that matters.
  bool scan() {
    constexpr unsigned kLast = kEnd + kEndingBits - 2;
    std::uint32_t wire = 0b01010101;  // what precedes the frame must not lengthen its first run
    std::uint32_t stuffed = 0;
    for (unsigned next = content_.start(); next < kLast;) {
      const std::uint32_t ahead = wire << 24 | content_.from(next);
      const auto until_run = static_cast<unsigned>(std::countl_zero(runs_of_five(ahead) << 8 | 1U)) + 1;
      const bool stuffs = until_run <= 24 && next + until_run <= kEnd;
      const unsigned taken = stuffs ? until_run : std::min(24U, kLast - next);
      const std::uint32_t fresh = (1U << taken) - 1;
      wire = ahead >> (24 - taken);
      stuffed <<= taken;
      next += taken;

      // An ending has at most two stuff bits. Both are found first, so that few values outlive the loops.
      const bool may_end = next + 2 >= content_.start() + kShortest + kEndingBits;
      std::uint32_t ends = may_end ? endings(wire) & fresh : 0;
      for (std::uint32_t marks = hideable(wire) & fresh; marks != 0; marks &= marks - 1) {
        const int back = std::countr_zero(marks);
        hide(next - 1 - back, wire >> back);
      }
      for (; ends != 0; ends &= ends - 1) {
        const int back = std::countr_zero(ends);
        const std::uint32_t inside = stuffed >> back & ((1U << kEndingBits) - 1);
        const unsigned after = next - back + (inside != 0 ? 1 : 0) + ((inside & (inside - 1)) != 0 ? 1 : 0);
        if (after >= content_.start() + kShortest + kEndingBits && ends_early(after - kEndingBits))
          return true;
      }
      if (!stuffs) continue;
      wire = wire << 1 | (~wire & 1U);
      stuffed = stuffed << 1 | 1U;
      stuffed_before_[stuff_bits_++] = static_cast<std::uint8_t>(2 * next + (wire & 1U));
    }
    return false;
  }

  // `wire` ends with that bit.
  void hide(unsigned bit, std::uint32_t wire) {
    if (bit < content_.start() + kRun || bit >= kEnd) return;
    const unsigned level = wire & 1U;
    const unsigned flip = bit - 1 - std::countr_zero((wire ^ (level - 1)) >> 1);
    targets_.add(content_.shift(bit, level) ^ kWeight[flip]);
  }

  // Whether a flip that shifts nothing makes the CRC pass there. It notes what a shifting one would need.
  bool ends_early(unsigned end) {
    const Syndrome sum = content_.sum_before(end);
    const unsigned lacking = (kEnd - end) % 4;
    if (lacking == 1) targets_.add(sum);
    if (lacking == 3) late_ends_[late_endings_++] = static_cast<std::uint8_t>(end);
    if (lacking == 0) {
      for (const unsigned bit : extended_ ? kExtendedLengthBits : kBaseLengthBits) {
        const std::uint16_t* weight = &kWeight[content_.start() + bit];
        const Syndrome rest = sum ^ *weight;
        if (rest == 0 || rest == weight[1 - int{kRun}] || rest == weight[kRun - 1]) return true;
      }
    }
    return sum == lost_start_;
  }

  Content content_;
  bool extended_;
  unsigned leading_ones_;
  Syndrome lost_start_;
  Targets targets_;
  unsigned stuff_bits_ = 0;
  unsigned late_endings_ = 0;
  std::array<std::uint8_t, kEnd / 4> stuffed_before_;  // twice the content bit, plus the stuff bit's level
  std::array<std::uint8_t, kEnd / 4> late_ends_;       // that a receiver reaches only after a hidden bit
};

}  // namespace

// Inlined, its tables would stay on the call stack under all else that its caller does.
[[gnu::noinline]] bool fragile(const Frame& frame) { return Search(frame).run(); }

}  // namespace kestrel::can
