#include "protocol/core/codec/names.hpp"

#include <algorithm>

namespace kestrel::protocol::core {
namespace {

// A batch is a series of yes-or-no answers. Each narrows an interval of codes. "No" takes the low part, so
// trailing noes are free and a code that has reached the bottom of its interval has nothing more to say.
//
// A round asks about a hundred questions, so all of this is inlined, and the interval stays in registers.
// `kWide`: it may be 48 bits or more, as only a list's is.
template <bool kWide>
struct Interval {
  explicit Interval(int bytes) : width(bytes == 8 ? UINT64_MAX : std::uint64_t{1} << 8 * bytes) {}
  [[nodiscard, gnu::always_inline]] std::uint64_t yes_width(std::uint32_t odds) const {
    return kWide && width >> 48 != 0 ? (width >> 16) * odds : width * odds >> 16;
  }

  std::uint64_t width;
};

// Asks the questions in the one order that both sides share. A list holds what accepts had no room for, so it
// is as likely to begin in one block as in any other.
template <class Coder>
[[gnu::always_inline]] inline void walk(const Plan& plan, Coder& coder, int bytes) {
  bool begins_list = bytes == kListBytes;
  for (std::size_t block = 0; block < plan.block_odds.size() && !coder.done(); ++block) {
    std::size_t rank = block * kChannelsPerBlock;
    const std::size_t end = std::min(rank + kChannelsPerBlock, plan.odds.size());
    const std::size_t blocks_left = plan.block_odds.size() - block;
    if (!coder.any_below(end, begins_list ? UINT16_MAX / (blocks_left + 1) : plan.block_odds[block]))
      continue;
    const Odds* odds = plan.odds.data();
    while (rank < end && !coder.names(rank, odds[rank].first)) ++rank;
    begins_list &= rank == end;
    while (rank < end) {
      do {
        if (coder.done()) return;
      } while (coder.names(rank, odds[rank].again));
      if (++rank == end) break;
      for (std::uint32_t chance = odds[rank].after; !coder.names(rank, chance) && ++rank < end;)
        chance = odds[rank].alone;
    }
  }
}

template <bool kWide>
class Encoder {
 public:
  Encoder(std::span<const Rank> ranks, int bytes) : rest_(ranks), interval_(bytes) {}

  [[nodiscard, gnu::always_inline]] bool done() const { return interval_.width == 0 || rest_.empty(); }
  [[gnu::always_inline]] bool any_below(std::size_t end, std::uint32_t odds) {
    return put(rest_.front() < end, odds);
  }
  [[gnu::always_inline]] bool names(std::size_t rank, std::uint32_t odds) {
    if (!put(rest_.front() == rank, odds)) return false;
    rest_ = rest_.subspan(1);
    return true;
  }
  [[nodiscard]] std::uint64_t code() const { return code_; }
  [[nodiscard]] std::size_t left() const { return rest_.size(); }
  [[nodiscard]] std::uint64_t width() const { return interval_.width; }

 private:
  // A yes that has no room leaves an empty interval, in which no other has any.
  [[gnu::always_inline]] bool put(bool yes, std::uint32_t odds) {
    const std::uint64_t yes_width = interval_.yes_width(odds);
    interval_.width -= yes_width;
    if (!yes) return false;
    if (yes_width != 0) code_ += interval_.width;
    interval_.width = yes_width;
    return yes_width != 0;
  }

  std::span<const Rank> rest_;
  Interval<kWide> interval_;
  std::uint64_t code_ = 0;
};

class Decoder {
 public:
  Decoder(Names names, std::span<Rank> into)
      : next_(into.data()), end_(next_ + into.size()), interval_(names.size), code_(names.code) {}

  [[nodiscard, gnu::always_inline]] bool done() const { return code_ == 0 || next_ == end_; }
  [[gnu::always_inline]] bool any_below(std::size_t /*end*/, std::uint32_t odds) { return get(odds); }
  [[gnu::always_inline]] bool names(std::size_t rank, std::uint32_t odds) {
    if (!get(odds)) return false;
    *next_++ = static_cast<Rank>(rank);
    return true;
  }
  [[nodiscard]] std::size_t room() const { return end_ - next_; }

 private:
  [[gnu::always_inline]] bool get(std::uint32_t odds) {
    const std::uint64_t yes_width = interval_.yes_width(odds);
    interval_.width -= yes_width;
    if (code_ < interval_.width) return false;
    code_ -= interval_.width;
    interval_.width = yes_width;
    return true;
  }

  Rank* next_;
  Rank* end_;
  Interval<true> interval_;
  std::uint64_t code_;
};

template <bool kWide>
Packed encode(const Plan& plan, std::span<const Rank> ranks, int bytes) {
  Encoder<kWide> encoder(ranks, bytes);
  walk(plan, encoder, bytes);
  const int spare_bits = std::max<int>(std::bit_width(encoder.width()) - 1, 0);
  return {{encoder.code(), static_cast<std::uint8_t>(bytes)}, ranks.size() - encoder.left(), spare_bits / 8};
}

}  // namespace

Packed pack_in(const Plan& plan, std::span<const Rank> ranks, int bytes) {
  return 8 * bytes < 48 ? encode<false>(plan, ranks, bytes) : encode<true>(plan, ranks, bytes);
}

// A wider interval stays the wider, so whatever fits in some bytes also fits in more. The width that is left
// over says where to begin the search.
Packed pack(const Plan& plan, std::span<const Rank> ranks, int most_bytes) {
  Packed best = pack_in(plan, ranks, most_bytes);
  int too_few = best.count == ranks.size() ? -1 : most_bytes - 1;
  while (best.names.size - 1 > too_few) {
    const int bytes = std::max(best.names.size - std::max(best.spare_bytes, 1), too_few + 1);
    const Packed shorter = pack_in(plan, ranks, bytes);
    if (shorter.count == ranks.size()) {
      best = shorter;
    } else {
      too_few = bytes;
    }
  }
  return best;
}

std::size_t decode_names(const Plan& plan, Names names, std::span<Rank> into) {
  Decoder decoder(names, into);
  walk(plan, decoder, names.size);
  return into.size() - decoder.room();
}

}  // namespace kestrel::protocol::core
