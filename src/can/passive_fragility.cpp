// An error-passive sender cannot destroy a frame that is acknowledged in the wrong place, so a receiver may
// end anywhere that its CRC passes. A flip upsets the stuffing for a few bits, after which the receiver is
// back *in step*, with a shift and a residue in its CRC. Those of two flips combine linearly, so each first
// flip needs only to look up the second that would cancel it. journal/crc-escapes.md has the algebra.
#include <algorithm>
#include <array>
#include <utility>

#include "can/bits.hpp"
#include "can/fragility.hpp"

namespace kestrel::can {
namespace {

using Residue = std::uint16_t;  // a polynomial modulo the CRC's generator

constexpr int kNoFlip = -1;
constexpr int kOverrun = 14;  // a receiver can read no more past the CRC, even with a flip for a stuff bit
constexpr int kMostContent = kExtendedHeaderBits + 64 + kCrcBits + kOverrun;
constexpr int kMostWire = kMaxFrameBits - kTailBits + kOverrun;
constexpr int kShortest = kBaseHeaderBits + kCrcBits;
constexpr int kLengthStep = 4;  // between the lengths that headers can announce
constexpr int kIdeBit = 13;

constexpr Residue times_x(unsigned value) {
  return static_cast<Residue>(value << 1 ^ (value >> 14) * 0xC599U);
}
constexpr Residue over_x(unsigned value) {
  return static_cast<Residue>((value ^ (value & 1U) * 0xC599U) >> 1);
}

constexpr auto kWeight = [] {
  std::array<Residue, kMostContent + 1> weight{1};
  for (std::size_t bit = 1; bit < weight.size(); ++bit) weight[bit] = over_x(weight[bit - 1]);
  return weight;
}();

// A receiver that is about to read wire bit `at`.
struct Reader {
  int at = 0;
  BitRun run;
  int shift = 0;    // how many more content bits it has than were sent
  Residue sum = 0;  // with its latest bit weighing what the sender's does
};

class Search {
 public:
  // `acknowledged`: by a receiver that is not misled, and is error-passive too.
  Search(const Frame& frame, bool acknowledged)
      : header_(header_size(frame.extended)), length_(header_ + 8 * frame.size() + kCrcBits) {
    const WireBits sent = encode(frame);
    const int tail = sent.size - kTailBits;
    size_ = tail + kOverrun;
    BitRun run;
    int count = 0;
    for (int at = 0; at <= size_; ++at) {
      const bool level = at < tail ? sent.levels[at] : !(acknowledged && at == tail + 1);
      wire_[at] = Bit(run, count, level);
      if (at < size_ && (at >= tail || !run.stuff_bit_due())) {
        sums_[count + 1] = sums_[count] ^ (level ? kWeight[count] : 0);
        ++count;
      }
      run.push(level);
    }
  }

  // From the back, so that the flips on file are those after the first. One within the CRC changes no data.
  bool run() {
    for (int first = size_ - 1; first >= 0; --first) {
      if (wire_[first].count < length_ - kCrcBits && escapes_from(first)) return true;
      if (first > 0 && !file(first)) return true;
    }
    return false;
  }

 private:
  // Both are small, since a sensor's call stack holds the search.
  struct Bit {
    Bit() = default;
    Bit(BitRun before, int content_bits, bool sent)
        : count(content_bits & 0xFF),
          run_length(before.length & 0x3FU),
          run_level(before.level),
          level(sent) {}
    [[nodiscard]] BitRun run() const { return {run_level, run_length}; }

    std::uint8_t count;  // of content bits before it
    std::uint8_t run_length : 6;
    bool run_level : 1;
    bool level : 1;
  };
  // A second flip, filed under the residue that it leaves in a receiver that was in step.
  struct Edit {
    std::uint8_t flip;  // 0 in an empty place
    std::uint8_t residue_high;
  };

  [[nodiscard]] Reader reader_at(int at) const { return {at, wire_[at].run(), 0, sums_[wire_[at].count]}; }
  [[nodiscard]] Residue residue(const Reader& reader) const {
    return reader.sum ^ sums_[wire_[reader.at].count];
  }
  [[nodiscard]] bool started(const Reader& reader) const { return wire_[reader.at].count + reader.shift > 0; }
  [[nodiscard]] bool in_step(const Reader& reader) const {
    const BitRun run = wire_[reader.at].run();
    return started(reader) && reader.run.level == run.level && reader.run.length == run.length;
  }

  // Returns false at a stuff error.
  bool read(Reader& reader, bool flipped) const {
    if (reader.at == size_) return false;
    const Bit& bit = wire_[reader.at];
    const bool level = bit.level != flipped;
    const bool idle = level && !started(reader);
    const bool stuff_bit = reader.run.stuff_bit_due();
    if (stuff_bit && level == reader.run.level) return false;
    if (!idle) reader.run.push(level);
    const int count = wire_[++reader.at].count;
    const int gained = (idle || stuff_bit ? 0 : 1) - (count - bit.count);
    reader.shift += gained;
    if (gained != 0) reader.sum = gained > 0 ? times_x(reader.sum) : over_x(reader.sum);
    if (level && !idle && !stuff_bit) reader.sum ^= kWeight[count - 1];
    return true;
  }

  // The frame may end before the receiver is back in step, so every stage counts. Stops when `visit` is true.
  bool any_stage(int flip, auto visit) const {
    Reader reader = reader_at(flip);
    std::pair<Residue, int> last{};
    for (bool flipped = true; (flipped || !in_step(reader)) && read(reader, flipped); flipped = false) {
      const std::pair stage(residue(reader), reader.shift);
      if (std::exchange(last, stage) != stage && visit(stage.first, stage.second)) return true;
    }
    return false;
  }

  // Returns false if full.
  bool file(int flip) {
    return !any_stage(flip, [&](Residue left, int /*shift*/) {
      if (++filed_ == edits_.size()) return true;
      auto place = static_cast<std::uint8_t>(left);
      while (edits_[place].flip != 0) ++place;
      edits_[place] = {static_cast<std::uint8_t>(flip), static_cast<std::uint8_t>(left >> 8)};
      return false;
    });
  }

  // A second flip that comes before the receiver is back in step is played out.
  [[nodiscard]] bool escapes_from(int first) const {
    Reader once = reader_at(first);
    for (bool alive = read(once, true); alive; alive = read(once, false)) {
      if (in_step(once)) return escapes(once, first, kNoFlip);
      Reader twice = once;
      bool lives = read(twice, true);
      while (lives && !in_step(twice)) lives = read(twice, false);
      if (lives && escapes(twice, first, once.at)) return true;
    }
    return false;
  }

  // `reader` is in step, after one flip or both.
  [[nodiscard]] bool escapes(const Reader& reader, int first, int second) const {
    const bool in_header = wire_[first].count < header_;
    const int last = in_header ? kMostContent - kOverrun : length_;
    for (int length = in_header ? kShortest : length_; length <= last; length += kLengthStep) {
      const int end = length - reader.shift;
      if (end >= wire_[size_].count) break;
      const bool passes = residue(reader) == sums_[end] || (second == kNoFlip && passes_cut_off(reader, end));
      if (passes && length_read(first, second) == length) return true;
      if (second == kNoFlip && cancels(reader, first, length)) return true;
    }
    return false;
  }

  // A flip that the sender sees silences it. The receiver then reads any bit, and only recessive ones after.
  [[nodiscard]] bool passes_cut_off(const Reader& reader, int end) const {
    Residue ones = residue(reader);
    for (int bit = end - 1; bit >= end - 7; --bit) {
      if (ones == sums_[bit] || (ones ^ kWeight[bit]) == sums_[bit]) return true;
      ones ^= kWeight[bit];
    }
    return false;
  }

  [[nodiscard]] bool cancels(const Reader& reader, int first, int length) const {
    const std::array shifted{over_x(residue(reader)), residue(reader), times_x(residue(reader))};
    for (int shift = -1; shift <= 1; ++shift) {
      const int end = length - reader.shift - shift;
      const Residue wanted = shifted[shift + 1] ^ sums_[end];
      const auto fits = [&](Residue left, int gained) { return left == wanted && gained == shift; };
      for (auto place = static_cast<std::uint8_t>(wanted); edits_[place].flip != 0; ++place) {
        const auto [flip, residue_high] = edits_[place];
        if (residue_high == wanted >> 8 && flip >= reader.at && wire_[flip].count <= end &&
            any_stage(flip, fits) && length_read(first, flip) == length)
          return true;
      }
    }
    return false;
  }

  // To the end of the CRC, by the header as those flips leave it.
  [[nodiscard]] int length_read(int first, int second) const {
    BitRun run;
    unsigned bits = 0;
    int header = kBaseHeaderBits;
    for (int at = 0, count = 0; count < header; ++at) {
      const bool level = wire_[at].level != (at == first || at == second);
      if (count == 0 && level) continue;
      if (!run.stuff_bit_due()) {
        bits = bits << 1 | (level ? 1U : 0U);
        if (count++ == kIdeBit) header = header_size(level);
      }
      run.push(level);
    }
    const Frame read{.remote = (bits >> 6 & 1U) != 0, .dlc = static_cast<std::uint8_t>(bits & 0xFU)};
    return header + 8 * read.size() + kCrcBits;
  }

  int header_;
  int length_;
  int size_;
  std::array<Bit, kMostWire + 1> wire_{};
  std::array<Residue, kMostContent + 1> sums_{};  // of the content bits before each
  std::array<Edit, 256> edits_{};                 // by the residue's low byte, or in the next free place
  std::size_t filed_ = 0;
};

}  // namespace

[[gnu::noinline]] bool fragile_if_passive(const Frame& frame) {
  return std::ranges::any_of(std::array{false, true}, [&](bool acked) { return Search(frame, acked).run(); });
}

}  // namespace kestrel::can
