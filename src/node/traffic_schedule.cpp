#include "node/traffic_schedule.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::node {
namespace {

enum Draw : std::uint64_t { kStreamKey = 0x7261'6666'6963, kPhase, kGap, kJitter };

constexpr double kPeriodsInAnEpoch = 1 << 16;

// Exponential with mean 1, by von Neumann's method: std::log may differ in its last bit between machines.
double exponential(vehicle::Random random) {
  for (int whole = 0;; ++whole) {
    const double first = random.unit();
    bool odd_run = true;
    for (double last = first, next = random.unit(); next < last; last = next, next = random.unit()) {
      odd_run = !odd_run;
    }
    if (odd_run) return whole + first;
  }
}

Nanos scaled(Nanos time, double factor) {
  return Nanos(static_cast<std::int64_t>(std::min<double>(time.count() * factor, kNever.count())));
}

}  // namespace

ReleaseSchedule::ReleaseSchedule(const vehicle::Stream& stream, StreamId id, std::uint64_t seed)
    : stream_(&stream), key_(vehicle::Random(seed, kStreamKey, id).next()) {
  nominal_ = stream.offset.value_or(Nanos(vehicle::Random(key_, kPhase).below(stream.period.count())));
  next_ = jittered();
  if (stream.min_gap) epoch_end_ = epoch();
}

Nanos ReleaseSchedule::gap(std::uint64_t index) const {
  if (!stream_->min_gap) return stream_->period;
  return *stream_->min_gap + scaled(stream_->period - *stream_->min_gap, exponential({key_, kGap, index}));
}

Nanos ReleaseSchedule::jittered() const {
  return nominal_ + vehicle::Random(key_, kJitter, index_).between(Nanos{0}, stream_->jitter);
}

Nanos ReleaseSchedule::epoch() const { return scaled(stream_->period, kPeriodsInAnEpoch); }

void ReleaseSchedule::begin_epoch(std::int64_t number) {
  index_ = static_cast<std::uint64_t>(number) << 32;
  nominal_ = number * epoch() + gap(index_++);
  epoch_end_ = (number + 1) * epoch();
}

void ReleaseSchedule::advance_declared() {
  nominal_ += gap(index_++);
  if (nominal_ >= epoch_end_) [[unlikely]]
    begin_epoch(epoch_end_ / epoch());
}

void ReleaseSchedule::advance() {
  if (factor_ != 1) {
    next_ += std::max(Nanos{1}, scaled(gap(surge_index_++), 1 / factor_));
    return;
  }
  advance_declared();
  next_ = std::max(next_, jittered());  // jitter may exceed the gap
}

void ReleaseSchedule::skip_to(Nanos time) {
  if (next_ >= time) return;
  if (factor_ == 1 && !stream_->min_gap) {
    const auto periods = std::max<std::int64_t>(0, (time - stream_->jitter - nominal_) / stream_->period - 1);
    index_ += periods;
    nominal_ += periods * stream_->period;
  } else if (factor_ == 1 && time - stream_->jitter >= epoch_end_) {
    begin_epoch((time - stream_->jitter) / epoch());
    next_ = jittered();
  }
  while (next_ < time) advance();
}

void ReleaseSchedule::surge(Nanos now, double factor) {
  const double before = std::exchange(factor_, factor);
  if (factor != 1) {
    next_ = now + scaled(next_ - now, before / factor);
  } else if (before != 1) {
    next_ = jittered();
    skip_to(now);
  }
}

}  // namespace kestrel::node
