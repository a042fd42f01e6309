// One node's model of the shared clock, and the proof of how good it is. docs/time.md has the argument.
//
// The `plain` time is the last sample, carried on at the node's own rate. Its staleness is the time since the
// source last stood behind that sample, and one hop for each Reading in between. Each hop of staleness is
// worth one unit of error. A filter learns the source's rate, but may move the time that is shown only a
// bounded way from the plain time, so nothing is proved about the filter.
//
// Once it has lapsed, the model only knows a widening range. It shows the earliest time in that range, and a
// new source that has missed the old one's time goes on from the latest. So however long a node is away, it
// is corrected forwards.
#pragma once

#include <algorithm>

#include "protocol/core/codec/time_frames.hpp"

namespace kestrel::protocol::core {

class Timescale {
 public:
  static constexpr int kMostHops = 5;     // of staleness. What is left of these units, the filter may use,
  static constexpr int kFilterUnits = 2;  // up to so many, and one fewer after a second-hand Reading.
  // Between two sound clocks, at worst: one that has heard only an old source, a successor that was nearly
  // stale, the Reading from that one to the next, and a node that has just heard the last.
  static constexpr int kErrorUnits = kMostHops + kMostHops + 1 + (1 + kFilterUnits);
  // No clock is sound for longer after its source last stood behind it.
  static constexpr int kLeaseHops = kMostHops - 1;

  // Timing::clock_error for this hardware.
  static constexpr Nanos error_for(Nanos tick, Nanos jitter, double clock_ppm) {
    const ClockTiming timing(tick);
    const Nanos drift{static_cast<std::int64_t>(static_cast<double>(timing.hop.count()) * 2e-6 * clock_ppm) +
                      1};
    return kErrorUnits * std::max(jitter + timing.step, drift);
  }

  explicit Timescale(const Timing& timing);

  // Forgets the filter, and is stale. The offset has been drifting since `lapsed`.
  void restart(Nanos offset, Nanos lapsed = kNever);
  // This node is to be the source, and does not know how the clock has run since it lapsed.
  void take_up(Nanos local) {
    offset_ += doubt(local);
    lapses_ = std::max(lapses_, local);
  }
  void expire() { fresh_at_ = expires_ = kLongAgo; }
  // The clock read `time` at `local`. `source` is kNoSeat if that is second hand.
  void sample(Nanos local, Nanos time, Seat source);
  void renew(Nanos fresh_at, bool source) {
    fresh_at_ = fresh_at;
    lapses_ = expires_ = fresh_at + (source ? kLeaseHops : kMostHops) * timing.hop;
  }

  // All of these take a time on the node's own clock.
  [[nodiscard]] Nanos plain(Nanos local) const { return local + offset_; }
  [[nodiscard]] Nanos shown(Nanos local) const {
    if (local >= expires_) return plain(local) - doubt(local);
    const Nanos left = std::min(expires_ - local, filter_units_ * timing.hop);
    const Nanos room = scaled(left, wear_);
    return plain(local) + std::clamp(trim(local), -room, room);
  }
  [[nodiscard]] Nanos fresh_at() const { return fresh_at_; }
  [[nodiscard]] Nanos expires() const { return expires_; }

  const ClockTiming timing;
  const Nanos unit;

 private:
  static constexpr int kRateShift = 24;
  static constexpr int kMemory = 12;  // samples

  static constexpr Nanos scaled(Nanos span, std::int32_t rate) {
    return Nanos{span.count() * rate >> kRateShift};
  }
  // How far two crystals can have drifted since it lapsed. In two parts, since years would overflow.
  [[nodiscard]] Nanos doubt(Nanos local) const {
    if (local <= lapses_) return {};
    constexpr Nanos kPart{1 << kRateShift};
    const Nanos away = local - lapses_;
    return Nanos{away / kPart * wear_} + scaled(away % kPart, wear_);
  }
  [[nodiscard]] Nanos trim(Nanos local) const {
    const Nanos longest = kMostHops * timing.hop;
    return trim_ + scaled(std::clamp(local - trimmed_at_, -longest, longest), rate_);
  }

  Nanos offset_{};
  Nanos fresh_at_ = kLongAgo;
  Nanos expires_ = kLongAgo;
  Nanos lapses_ = kNever;  // the same, but it outlasts the era
  Nanos trim_{};           // the filter's estimate less the plain time
  Nanos trimmed_at_ = kLongAgo;
  Nanos rated_at_ = kLongAgo;
  std::int32_t rate_ = 0;  // of the trim
  std::int32_t wear_;      // one unit a hop
  int samples_ = 0;
  int filter_units_ = kFilterUnits;
  Seat source_ = kNoSeat;
};

}  // namespace kestrel::protocol::core
