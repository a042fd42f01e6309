#include "protocol/core/codec/names.hpp"

#include <algorithm>

namespace kestrel::protocol::core {
namespace {

// A batch is a series of yes-or-no answers. Each narrows an interval of codes. "No" takes the low part, so
// trailing noes are free and a code that has reached the bottom of its interval has nothing more to say.
class Interval {
 public:
  explicit Interval(int bytes) : width_(bytes == 8 ? UINT64_MAX : std::uint64_t{1} << 8 * bytes) {}
  [[nodiscard]] std::uint64_t yes_width(std::uint16_t odds) const {
    return width_ >> 48 != 0 ? (width_ >> 16) * odds : width_ * odds >> 16;
  }
  [[nodiscard]] std::uint64_t width() const { return width_; }
  void narrow(std::uint64_t width) { width_ = width; }

 private:
  std::uint64_t width_;
};

// Asks the questions in the one order that both sides share. A list holds what accepts had no room for, so it
// is as likely to begin in one block as in any other.
template <class Coder>
void walk(const Plan& plan, Coder& coder, int bytes) {
  const std::size_t ranks = plan.odds.size();
  std::size_t previous = ranks;
  for (std::size_t first = 0; first < ranks && !coder.done(); first += kChannelsPerBlock) {
    const std::size_t end = std::min(first + kChannelsPerBlock, ranks);
    const std::size_t block = first / kChannelsPerBlock;
    const bool begins_list = bytes == kListBytes && previous == ranks;
    const auto even = static_cast<std::uint16_t>(UINT16_MAX / (plan.block_odds.size() - block + 1));
    if (!coder.any_below(end, begins_list ? even : plan.block_odds[block])) continue;
    bool found = false;
    for (std::size_t rank = first; rank < end; ++rank) {
      const Odds& odds = plan.odds[rank];
      const std::uint16_t chance = !found ? odds.first : previous + 1 == rank ? odds.after : odds.alone;
      if (!coder.names(rank, chance)) continue;
      found = true;
      previous = rank;
      while (coder.names(rank, odds.again)) {
      }
      if (coder.done()) return;
    }
  }
}

class Encoder {
 public:
  Encoder(std::span<const Rank> ranks, int bytes) : ranks_(ranks), interval_(bytes) {}

  [[nodiscard]] bool done() const { return full_ || count_ == ranks_.size(); }
  bool any_below(std::size_t end, std::uint16_t odds) { return put(ranks_[count_] < end, odds); }
  bool names(std::size_t rank, std::uint16_t odds) {
    if (done() || !put(ranks_[count_] == rank, odds)) return false;
    ++count_;
    return true;
  }
  [[nodiscard]] std::uint64_t code() const { return code_; }
  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  bool put(bool yes, std::uint16_t odds) {
    const std::uint64_t yes_width = interval_.yes_width(odds);
    const std::uint64_t no_width = interval_.width() - yes_width;
    if (yes && yes_width == 0) full_ = true;
    if (full_) return false;
    if (yes) code_ += no_width;
    interval_.narrow(yes ? yes_width : no_width);
    return yes;
  }

  std::span<const Rank> ranks_;
  Interval interval_;
  std::uint64_t code_ = 0;
  std::size_t count_ = 0;
  bool full_ = false;
};

class Decoder {
 public:
  Decoder(Names names, std::span<Rank> into) : into_(into), interval_(names.size), code_(names.code) {}

  [[nodiscard]] bool done() const { return code_ == 0 || count_ == into_.size(); }
  bool any_below(std::size_t /*end*/, std::uint16_t odds) { return get(odds); }
  bool names(std::size_t rank, std::uint16_t odds) {
    if (!get(odds) || count_ == into_.size()) return false;
    into_[count_++] = static_cast<Rank>(rank);
    return true;
  }
  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  bool get(std::uint16_t odds) {
    const std::uint64_t yes_width = interval_.yes_width(odds);
    const std::uint64_t no_width = interval_.width() - yes_width;
    const bool yes = code_ >= no_width;
    if (yes) code_ -= no_width;
    interval_.narrow(yes ? yes_width : no_width);
    return yes;
  }

  std::span<Rank> into_;
  Interval interval_;
  std::uint64_t code_;
  std::size_t count_ = 0;
};

}  // namespace

Packed pack_in(const Plan& plan, std::span<const Rank> ranks, int bytes) {
  Encoder encoder(ranks, bytes);
  walk(plan, encoder, bytes);
  return {{encoder.code(), static_cast<std::uint8_t>(bytes)}, encoder.count()};
}

Packed pack(const Plan& plan, std::span<const Rank> ranks, int most_bytes) {
  Packed best = pack_in(plan, ranks, most_bytes);
  while (best.count == ranks.size() && best.names.size > 0) {
    const Packed shorter = pack_in(plan, ranks, best.names.size - 1);
    if (shorter.count < ranks.size()) break;
    best = shorter;
  }
  return best;
}

std::size_t unpack(const Plan& plan, Names names, std::span<Rank> into) {
  Decoder decoder(names, into);
  walk(plan, decoder, names.size);
  return decoder.count();
}

}  // namespace kestrel::protocol::core
