// An error-passive sender cannot destroy a frame that is acknowledged in the wrong place, so a receiver may
// end anywhere that its CRC passes. A flip upsets the stuffing of five bits at most, after which the receiver
// is back *in step*, with a shift and a residue in its CRC. Those of two flips combine linearly, so each flip
// needs only to look up the one that would cancel it. journal/crc-escapes.md has the algebra.
#include <algorithm>
#include <array>
#include <bit>

#include "can/bits.hpp"
#include "can/cleared.hpp"
#include "can/fragility.hpp"

namespace kestrel::can {
namespace {

using Residue = std::uint32_t;  // a polynomial modulo the CRC's generator

constexpr int kNoFlip = -1;
constexpr int kRun = 5;
constexpr int kOverrun = 14;  // a receiver can read no more past the CRC, even with a flip for a stuff bit
constexpr int kMostContent = kExtendedHeaderBits + 64 + kCrcBits + kOverrun;
constexpr int kMostWire = kMaxFrameBits - kTailBits + 1;  // through the CRC's delimiter
constexpr int kShortest = kBaseHeaderBits + kCrcBits;
constexpr int kLengthStep = 4;  // between the lengths that headers can announce
constexpr int kBaseRtrBit = 12;
constexpr int kIdeBit = 13;
constexpr int kBaseHeaderReach = 25;  // the last wire bit that an 11-bit header may be read from
constexpr int kLengthBits = 7;        // RTR to the end of the header

constexpr Residue times_x(Residue value) { return value << 1 ^ (value >> 14) * 0xC599U; }
constexpr Residue over_x(Residue value) { return (value ^ (value & 1U) * 0xC599U) >> 1; }

constexpr auto kWeight = [] {
  std::array<std::uint16_t, kMostContent + 1> weight{1};
  for (std::size_t bit = 1; bit < weight.size(); ++bit) weight[bit] = over_x(weight[bit - 1]);
  return weight;
}();

// Content bits by their weight, at its remainder or in the next free place.
constexpr std::size_t kPlaces = 509;
constexpr std::uint8_t kFree = 0xFF;
constexpr auto kBitOfWeight = [] {
  std::array<std::uint8_t, kPlaces + 8> bits{};
  bits.fill(kFree);
  for (std::size_t bit = 0; bit < kWeight.size(); ++bit)
    *std::find(bits.begin() + kWeight[bit] % kPlaces, bits.end() - 1, kFree) = bit;
  return bits;
}();
static_assert(kBitOfWeight.back() == kFree);

[[gnu::always_inline]] inline int bit_of(Residue weight) {
  for (const std::uint8_t* bit = &kBitOfWeight[weight % kPlaces]; *bit != kFree; ++bit) {
    if (kWeight[*bit] == weight) return *bit;
  }
  return kNoFlip;
}

// How a receiver differs from one that saw no flip.
struct Error {
  int shift = 0;  // how many more content bits it has
  Residue residue = 0;
};

// The wire around a flip, first bit highest.
struct Window {
  static constexpr int kFlip = 25;
  static constexpr std::uint32_t kFirst = 1U << kFlip;

  // The frame's bits as sent, and those that are flipped, of which the first is kFirst.
  [[gnu::always_inline]] Window(std::uint32_t sent, std::uint32_t flipped, bool starts)
      : flips(flipped), seen(sent ^ flipped) {
    const std::uint32_t runs = runs_of_five(seen);
    std::uint32_t reach = 2 * kFirst - ((flips & -flips) >> (kRun + 1));
    stuffed = runs_of_five(sent) >> 1 & reach;
    if (starts) {
      const std::uint32_t start = kFirst >> std::countl_one(seen << (31 - kFlip));
      dropped = 2 * (kFirst - start);
      reach &= start - 1;
    }
    dropped |= runs >> 1 & reach;
    broken = (runs & runs >> 1 & reach) != 0;
  }
  [[nodiscard]] bool restuffs() const { return stuffed != dropped; }

  std::uint32_t flips;
  std::uint32_t seen;
  std::uint32_t stuffed;      // by the sender
  std::uint32_t dropped = 0;  // by the receiver, as stuffing or an idle bus
  bool broken;                // by a stuff error
};

class Search {
 public:
  // Without `harm`, every misreading counts.
  Search(const Frame& frame, bool passive, const Harm* harm)
      : header_(header_size(frame.extended)),
        length_(header_ + 8 * frame.size() + kCrcBits),
        passive_(passive),
        harm_(harm) {
    wire_.fill(0xFF);
    wire_[0] = 0b01010101;  // what precedes the frame must not lengthen its first run
    sums_[0] = 0;
    std::uint32_t recent = wire_[0];
    int count = 0;
    const auto append = [&](std::uint32_t bits, int size) {
      // Copies, which the stores of single bytes do not make the compiler load again.
      std::uint32_t wire = recent;
      int sent = tail_;
      int taken = count;
      const auto send = [&](std::uint32_t level) __attribute__((always_inline)) {
        wire = wire << 1 | level;
        counts_[sent] = static_cast<std::uint8_t>(taken);
        if (++sent % 8 == 0) wire_[sent / 8] = static_cast<std::uint8_t>(wire);
      };
      for (Residue sum = sums_[taken]; size-- > 0;) {
        const std::uint32_t level = bits >> size & 1U;
        send(level);
        sum ^= level * kWeight[taken];
        sums_[++taken] = static_cast<std::uint16_t>(sum);
        if (((wire + 1) & 0b11110) == 0) send(level ^ 1U);
      }
      recent = wire, tail_ = sent, count = taken;
    };
    const std::uint64_t header = header_bits(frame);
    append(header >> 16, header_ - 16);
    append(header & 0xFFFFU, 16);
    for (int byte = 0; byte < frame.size(); ++byte) append(frame.data[byte], 8);
    Residue crc = sums_[count];
    for (int bit = 1; bit < length_; ++bit) crc = times_x(crc);
    append(crc, kCrcBits);
    wire_[1 + tail_ / 8] = static_cast<std::uint8_t>((recent << 8 | 0xFFU) >> tail_ % 8);
    counts_[tail_] = static_cast<std::uint8_t>(count);
    for (; count < length_ + kOverrun; ++count) sums_[count + 1] = sums_[count] ^ kWeight[count];
    for (std::size_t byte = 1; byte <= sizeof head_; ++byte) head_ = head_ << 8 | wire_[byte];
    firsts_ = wire_bit(harm == nullptr ? length_ - kCrcBits : kBaseRtrBit);
  }

  // An active sender's frame must keep its length, so two flips must shift it by nothing in sum. If the
  // second is past the header, the first alone must leave a harmful header of the same length. That is rare,
  // and until it shows, only the header is searched. But a lost start of frame can drop leading ones too.
  bool run() {
    const bool leading_one = (wire_[1] & 0b01000000U) != 0;
    if (!passive_ && harm_ != nullptr && header_ == kBaseHeaderBits && !leading_one) {
      header_only_ = true;
      if (run_from(kBaseHeaderReach)) return true;
      if (header_only_) return false;
      edits_ = {};
      filed_ = 0;
    }
    return run_from(tail_ - 1);
  }

  // From the back, so that the flips on file are those after the first. One within the CRC changes no data.
  bool run_from(int last) {
    for (int flip = last; flip >= 0; --flip) {
      const std::uint32_t sent = bits_around(flip);
      const Window alone(sent, Window::kFirst, flip == 0);
      const bool disturbs = alone.restuffs() || sets_length(counts_[flip]);
      const Error error{.residue = kWeight[counts_[flip]]};
      const int length =
          disturbs && counts_[flip] < header_ ? length_of(header_read(flip, kNoFlip)) : length_;
      if (flip < firsts_ &&
          (escapes_with_near(flip, sent) ||
           (!alone.broken && escapes_from(flip, disturbs ? play(flip, alone) : error, disturbs, length))))
        return true;
      if (flip > (passive_ ? 0 : kRun) && disturbs && file(flip, alone, length)) return true;
    }
    return false;
  }

  // It has asked about some misreading, harmful or not.
  [[nodiscard]] bool misread() const { return misread_; }

 private:
  // A second flip that upsets the stuffing, filed under its error. Small, since a sensor's stack holds these.
  struct Edit {
    std::uint8_t flip;  // 0 in an empty place
    std::uint8_t key_high;
  };
  [[gnu::always_inline]] static constexpr std::uint32_t key_of(Error error) {
    return error.residue ^ (error.shift * 0x9E37U & 0xFFFFU);
  }

  [[nodiscard]] std::uint32_t bits_around(int flip) const {
    const unsigned first = 8 + flip - (31 - Window::kFlip);
    const std::uint8_t* at = &wire_[first / 8];
    return (std::uint32_t{at[0]} << 24 | at[1] << 16 | at[2] << 8 | at[3]) << first % 8;
  }

  [[nodiscard]] int wire_bit(int content_bit) const {
    if (content_bit >= length_) return tail_ + content_bit - length_;
    return static_cast<int>(std::upper_bound(&counts_[0], &counts_[tail_], content_bit) - &counts_[1]);
  }

  [[nodiscard, gnu::always_inline]] bool sets_length(int content_bit) const {
    return content_bit == kIdeBit || (content_bit < header_ && content_bit >= header_ - kLengthBits);
  }

  // Applies the first of the window's `changes`. After the CRC's delimiter, stuffing changes no content.
  [[gnu::always_inline]] void apply(Error& error, int flip, const Window& window,
                                    std::uint32_t& changes) const {
    const int place = 31 - std::countl_zero(changes);
    const std::uint32_t bit = 1U << place;
    const int at = flip + Window::kFlip - place;
    changes ^= bit;
    if (at > tail_) return;
    const int count = counts_[at];
    const Residue sum = sums_[count] ^ error.residue;
    if ((window.dropped & bit) != 0) {
      error = {error.shift - 1, over_x(sum) ^ sums_[count + 1]};
    } else if ((window.stuffed & bit) != 0) {
      const Residue revealed = (window.seen & bit) != 0 ? kWeight[count - 1] : 0;
      error = {error.shift + 1, times_x(sum) ^ revealed ^ sums_[count]};
    } else {
      error.residue ^= kWeight[count];
    }
  }

  static std::uint32_t changes_in(const Window& window) {
    return (window.stuffed ^ window.dropped) | (window.flips & ~window.dropped);
  }

  [[nodiscard]] Error play(int flip, const Window& window) const {
    Error error;
    for (std::uint32_t changes = changes_in(window); changes != 0;) apply(error, flip, window, changes);
    return error;
  }

  // Files it as a second flip, and looks for a first that only changes a bit. The frame may end before the
  // receiver is back in step, so every stage counts. A full file counts as an escape.
  bool file(int flip, const Window& window, int length) {
    Error error;
    for (std::uint32_t changes = changes_in(window); changes != 0;) {
      const bool plain = (changes & Window::kFirst) != 0;  // bit_of finds that stage
      apply(error, flip, window, changes);
      const int end = length - error.shift;
      if ((passive_ || end == length_) && any_sum(end, [&](Residue sum) {
            const int bit = bit_of(sum ^ error.residue);
            const int first = bit == kNoFlip || bit + error.shift < 0 ? flip : wire_bit(bit + error.shift);
            return counts_if_far(first, flip, length, end);
          }))
        return true;
      if (plain) continue;
      if (++filed_ == edits_.size()) return true;
      auto place = static_cast<std::uint8_t>(key_of(error));
      while (edits_[place].flip != 0) ++place;
      edits_[place] = {static_cast<std::uint8_t>(flip), static_cast<std::uint8_t>(key_of(error) >> 8)};
    }
    return false;
  }

  // Of the content before `end`. A receiver that is not misled, and is error-passive too, may acknowledge.
  [[gnu::always_inline]] bool any_sum(int end, auto visit) const {
    if (end > length_ + kOverrun) return false;
    return visit(sums_[end]) || (end > length_ + 1 && visit(sums_[end] ^ kWeight[length_ + 1]));
  }

  // Those that a header may announce, if that is the first flip.
  struct Lengths {
    int least;
    int most;
    int step;
  };
  [[nodiscard, gnu::always_inline]] Lengths lengths_after(int first) const {
    if (counts_[first] >= header_) return {length_, length_, 1};
    if (counts_[first] > kIdeBit) return {header_ + kCrcBits, header_ + 64 + kCrcBits, 8};
    return {kShortest, kMostContent - kOverrun, kLengthStep};
  }

  // Visits each sum that a receiver with that shift may end at after two flips, and its place.
  [[gnu::always_inline]] bool any_end(Lengths lengths, int shift, auto visit) const {
    int end = lengths.least - shift;
    if (!passive_) {
      return end <= length_ && length_ + shift <= lengths.most && (length_ - end) % lengths.step == 0 &&
             visit(sums_[length_], length_);
    }
    for (const int last = std::min(lengths.most - shift, length_ + 1); end <= last; end += lengths.step) {
      if (visit(sums_[end], end)) return true;
    }
    for (const int last = std::min(lengths.most - shift, length_ + kOverrun); end <= last;
         end += lengths.step) {
      if (any_sum(end, [&](Residue sum) { return visit(sum, end); })) return true;
    }
    return false;
  }

  // A second flip that comes before the receiver is back in step is played out. If the two neither shift the
  // content nor change its length, they are a burst shorter than the CRC.
  [[nodiscard]] bool escapes_with_near(int first, std::uint32_t sent) const {
    if (!passive_ && first > 0) return false;  // they would have to shift nothing
    const bool in_header = counts_[first] < header_;
    const Lengths lengths = lengths_after(first);
    for (int apart = first == 0 ? kRun + 1 : kRun; apart > 0; --apart) {
      const int second = first + apart;
      const Window both(sent, Window::kFirst | Window::kFirst >> apart, first == 0);
      if (both.broken) continue;
      if (!both.restuffs() && !(in_header && (sets_length(counts_[first]) || sets_length(counts_[second]))))
        continue;
      const Error error = play(first, both);
      const auto passes_at = [&](Residue sum, int end) __attribute__((always_inline)) {
        return sum == error.residue && counts(first, second, end + error.shift, end);
      };
      if (any_end(lengths, error.shift, passes_at)) return true;
    }
    return false;
  }

  // Its `error` is that of a receiver which is back in step. Unless it `disturbs` the stuffing or the length,
  // the second flip has looked for it.
  [[nodiscard]] bool escapes_from(int first, Error error, bool disturbs, int own_length) {
    const int own_end = own_length - error.shift;
    const auto passes = [&](Residue sum) {
      return sum == error.residue && counts(first, kNoFlip, own_length, own_end);
    };
    if (any_sum(own_end, passes) || passes_cut_off(error, first, own_length)) return true;
    if (!disturbs) return false;
    if (header_only_ && error.shift != 0 && own_length == length_) {
      misread_ = true;
      header_only_ = !harm_->done_by(header_read(first, kNoFlip));
    }
    const std::array shifted{over_x(error.residue), error.residue, times_x(error.residue)};
    const Lengths lengths = lengths_after(first);
    for (int shift = -1; shift <= 1; ++shift) {
      const Residue left = shifted[shift + 1];
      const auto cancelled_at = [&](Residue sum, int end) __attribute__((always_inline)) {
        const Error wanted{shift, sum ^ left};
        return is_likely(wanted) && cancels(wanted, first, end + error.shift + shift, end);
      };
      if (any_end(lengths, error.shift + shift, cancelled_at)) return true;
    }
    return false;
  }

  // A flip that the sender sees silences it. The receiver then reads any bit, and only recessive ones after.
  [[nodiscard]] bool passes_cut_off(Error error, int first, int length) const {
    const int end = length - error.shift;
    if (!passive_ || end > length_ + kOverrun) return false;
    Residue ones = error.residue;
    for (int bit = end - 1; bit >= end - 7; --bit) {
      const Residue sum = sums_[bit];
      if ((ones == sum || (ones ^ kWeight[bit]) == sum) && counts(first, kNoFlip, length, end)) return true;
      ones ^= kWeight[bit];
    }
    return false;
  }

  // A quick test for the next.
  [[nodiscard, gnu::always_inline]] bool is_likely(Error wanted) const {
    return edits_[key_of(wanted) & 0xFFU].flip != 0 ||
           (wanted.shift == 0 && kBitOfWeight[wanted.residue % kPlaces] != kFree);
  }

  // Whether some later flip has that error.
  [[nodiscard, gnu::noinline]] bool cancels(Error wanted, int first, int length, int end) const {
    const int bit = wanted.shift == 0 ? bit_of(wanted.residue) : kNoFlip;
    if (bit != kNoFlip && bit < end && counts_if_far(first, wire_bit(bit), length, end)) return true;
    const std::uint32_t key = key_of(wanted);
    for (auto place = static_cast<std::uint8_t>(key); edits_[place].flip != 0; ++place) {
      const auto [flip, key_high] = edits_[place];
      if (key_high == key >> 8 && counts_[flip] <= end && causes(flip, wanted) &&
          counts_if_far(first, flip, length, end))
        return true;
    }
    return false;
  }

  // At some stage.
  [[nodiscard, gnu::noinline]] bool causes(int flip, Error wanted) const {
    const Window window(bits_around(flip), Window::kFirst, false);
    Error error;
    for (std::uint32_t changes = changes_in(window); changes != 0;) {
      apply(error, flip, window, changes);
      if (error.shift == wanted.shift && error.residue == wanted.residue) return true;
    }
    return false;
  }

  // The CRC passes at the sender's content bit `end`, if the header announces that length. An error-active
  // sender destroys a frame that ends late, and one that ends early unless a flip is left to fake its end.
  [[nodiscard, gnu::noinline]] bool counts(int first, int second, int length, int end) const {
    if (first >= firsts_ || !(passive_ || end == length_ || (end < length_ && second == kNoFlip)))
      return false;
    const Frame read = header_read(first, second);
    if (length_of(read) != length) return false;
    misread_ = true;
    return harm_ == nullptr || harm_->done_by(read);
  }

  [[nodiscard]] bool counts_if_far(int first, int second, int length, int end) const {
    return second > first + kRun && counts(first, second, length, end);
  }

  static int length_of(const Frame& frame) {
    return header_size(frame.extended) + 8 * frame.size() + kCrcBits;
  }

  // As those flips leave it.
  [[nodiscard]] Frame header_read(int first, int second) const {
    constexpr std::uint64_t kTop = std::uint64_t{1} << 63;
    std::uint64_t bits = head_;
    for (const int flip : {first, second}) bits ^= flip >= 0 && flip < 64 ? kTop >> flip : 0;
    bits <<= std::countl_one(bits);
    for (std::uint64_t stuffed = runs_of_five(bits) << (kRun - 1) >> kRun;
         stuffed >> (64 - kExtendedHeaderBits) != 0;) {
      const std::uint64_t after = std::bit_floor(stuffed) - 1;
      bits = (bits & ~(2 * after + 1)) | (bits & after) << 1;
      stuffed = (stuffed & after) << 1;
    }
    Frame read{.id = static_cast<std::uint32_t>(bits >> (64 - kBaseRtrBit)),
               .extended = (bits & kTop >> kIdeBit) != 0};
    const auto last = static_cast<std::uint32_t>(bits >> (64 - header_size(read.extended)));
    if (read.extended)
      read.id = read.id << kExtensionBits | (last >> kLengthBits & ((1U << kExtensionBits) - 1));
    read.remote = (last >> (kLengthBits - 1) & 1U) != 0;
    read.dlc = last & 0xFU;
    return read;
  }

  int header_;
  int length_;
  bool passive_;
  bool header_only_ = false;
  mutable bool misread_ = false;
  const Harm* harm_;
  int tail_ = 0;            // the wire bit after the CRC
  int firsts_;              // a first flip comes before this wire bit
  std::uint64_t head_ = 0;  // the first wire bits
  std::array<std::uint8_t, kMostWire / 8 + 6> wire_;
  std::array<std::uint8_t, kMostWire> counts_;        // of content bits before each wire bit
  std::array<std::uint16_t, kMostContent + 1> sums_;  // of the content bits before each
  std::array<Edit, 256> edits_{};                     // by the key's low byte, or in the next free place
  std::size_t filed_ = 0;
};

// Inlined, its tables would stay on the call stack under all else that its caller does.
[[gnu::noinline]] bool search(const Frame& frame, bool passive, const Harm* harm, Cleared& cleared) {
  Search all(frame, passive, harm);
  if (all.run()) return true;
  if (!all.misread()) cleared.keep();  // whatever counts as harm
  return false;
}

}  // namespace

bool fragile_if_passive(const Frame& frame) {
  Cleared cleared(frame, Clearance::sturdy_if_passive);
  return !cleared.known() && search(frame, true, nullptr, cleared);
}

bool mistakable(const Frame& frame, bool passive, const Harm& harm) {
  Cleared cleared(frame, passive ? Clearance::unmistakable_if_passive : Clearance::unmistakable);
  if (cleared.known()) return false;
  if (passive || fragile(frame)) return search(frame, passive, &harm, cleared);
  cleared.keep();
  return false;
}

}  // namespace kestrel::can
