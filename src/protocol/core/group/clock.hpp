// Vehicle time. Every node has timestamped the last beat, and one computer now and then says when that was.
// Nothing but the application's timers depends on it.
#pragma once

#include "protocol/core/codec/control.hpp"

namespace kestrel::protocol::core {

class Clock {
 public:
  Clock(const Context& context, std::uint32_t& changes)
      : offset_(context.ports.battery_offset), changes_(changes) {}

  // Time 0, unless it knows better.
  void on_first_view(Nanos now) {
    if (!offset_) set(-now, now);
  }
  void on_beat(Nanos at, std::uint64_t digest) {
    beat_at_ = at;
    beat_digest_ = digest;
  }
  void on_reading(const can::Frame& frame, Nanos now) {
    if (kTime.fits(frame, beat_digest_))
      set(Nanos{static_cast<std::int64_t>(kTime.value(frame) << kTimeShift)} - kEpoch - beat_at_, now);
  }

  [[nodiscard]] bool known() const { return offset_.has_value(); }
  [[nodiscard]] can::Frame reading(std::uint32_t id) const {
    const Nanos rounded = beat_at_ + *offset_ + kEpoch + Nanos{1 << (kTimeShift - 1)};
    return kTime.frame(id, static_cast<std::uint64_t>(rounded.count()) >> kTimeShift, beat_digest_);
  }
  // The first local time after `local` at which vehicle time is `phase` past a multiple of `period`.
  [[nodiscard]] Nanos next_on_grid(Nanos local, Nanos period, Nanos phase) const {
    return local + period - ((local + *offset_ - phase) % period + period) % period;
  }
  // A correction backwards holds it still.
  [[nodiscard]] Nanos at(Nanos local) const {
    return offset_ ? std::max(local + *offset_, floor_) : kLongAgo;
  }

 private:
  static constexpr Nanos kEpoch =
      std::chrono::seconds(1);  // the beat that makes the first view is before time 0

  void set(Nanos offset, Nanos now) {
    floor_ = at(now);
    offset_ = offset;
    ++changes_;
  }

  std::optional<Nanos> offset_;
  std::uint32_t& changes_;
  Nanos floor_ = kLongAgo;
  Nanos beat_at_{};
  std::uint64_t beat_digest_ = 0;
};

}  // namespace kestrel::protocol::core
