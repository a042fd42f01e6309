// The frames that carry the shared clock. No sender knows when its frame will win the bus, so a Reading tells
// the time at which an earlier frame on that bus ended: a commit, or a Marker sent for the purpose.
#pragma once

#include "protocol/core/codec/header.hpp"

namespace kestrel::protocol::core {

// The clock's units and ages, all of which scale with the bus.
struct ClockTiming {
  constexpr explicit ClockTiming(Nanos tick) : step(tick / 8), hop(10'600 * tick), retry(3000 * tick) {}

  Nanos step;   // the unit of a Reading
  Nanos hop;    // clocks drift apart in this time by as much as one Reading may be wrong
  Nanos retry;  // of a request, and how long any of these frames may wait

  [[nodiscard]] constexpr Nanos period() const { return 2 * hop; }
  // A source stands behind its clock for this long after it has composed a round that is then decided.
  [[nodiscard]] constexpr Nanos overhang() const { return retry / 2; }
  [[nodiscard]] constexpr Nanos staleness_step() const { return hop / 4; }
  [[nodiscard]] constexpr Nanos zero_step() const { return 8 * step; }
};

// It has all that a node needs which knows nothing of the time.
struct Marker {
  static constexpr int kSize = 8;
  static constexpr int kCoarseShift = 13;
  static constexpr int kZeroBits = 21;
  static constexpr std::uint32_t kNoZero = (1U << kZeroBits) - 1;

  std::int64_t coarse = 0;       // when it was queued, in steps, less the low kCoarseShift bits
  std::uint32_t zero = kNoZero;  // what the clock read at the first view, in zero steps
  std::uint32_t count = 0;       // so that no two in a row are the same
  Seat seat = 0;                 // nor two that answer one request
  constexpr void each(auto field) {
    field(coarse, 36), field(zero, kZeroBits), field(count, 3), field(seat, 4);
  }
};

// What a Reading says in full. The frame has room for only part of it, and the seal covers the rest.
struct Statement {
  Era era = 0;
  std::uint32_t term = 0;  // a bid has the next one
  Seat seat = 0;
  Word marker = 0;  // 0 if it is about a commit
  std::int64_t steps = 0;
  std::uint32_t zero = Marker::kNoZero;
  std::uint32_t staleness = 0;  // of the sender's clock, in staleness steps, rounded up
};

struct Reading {
  static constexpr int kSize = 4;
  static constexpr int kTimeBits = 16;
  static constexpr int kMostStaleness = 15;

  std::uint64_t steps = 0;
  std::uint32_t staleness = 0;
  std::uint64_t seal = 0;
  constexpr void each(auto field) { field(steps, kTimeBits), field(staleness, 4), field(seal, 12); }

  static constexpr Word of(const Statement& s) {
    const Word sender = Word{s.era} << 40 | Word{s.zero} << 16 | s.staleness << 8 | s.seat;
    return encode(
        Reading{static_cast<std::uint64_t>(s.steps), s.staleness, hash(sender, s.term, s.marker, s.steps)});
  }
};

// The identifier of a request for Markers.
struct TimeAsk {
  NodeId node = 0;
  std::uint32_t count = 0;
  constexpr void each(auto field) { field(node, 6), field(count, kFieldBits - 6); }
};

}  // namespace kestrel::protocol::core
