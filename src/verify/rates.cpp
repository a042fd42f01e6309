#include "verify/rates.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::verify {
namespace {

// Releases follow each node's idea of vehicle time, which starts up to a frame late and is then corrected.
constexpr int kClockSlackBits = 180;
// Clocks may start so long before the first view, and a release that falls due meanwhile goes at that view.
constexpr int kEarlyStartBits = 300;
// In a surge, an early release is what it seems.
constexpr Nanos kSurgeSlack = std::chrono::microseconds(1);
// A stream that has exceeded its rate has no deadlines for this long.
constexpr Nanos kAfterExcess = std::chrono::milliseconds(500);

}  // namespace

// A leaky bucket that lets through what the stream declares: its burst, its jitter and clock drift.
void Rates::on_submit(const record::Event& submit, const Situation& situation) {
  const vehicle::Stream& stream = vehicle_->streams[submit.stream];
  Meter& meter = meters_[submit.stream];
  // As the history has it, so that a run and its history get the same verdict.
  const Nanos at = std::chrono::floor<std::chrono::microseconds>(submit.at);
  const Nanos gap = stream.min_gap.value_or(stream.period);
  const Nanos share = gap / stream.burst;
  // A gateway allows for its own crystal and its device's, and its own may be fast instead.
  const double ppm = vehicle_->hardware.clock_ppm;
  const bool relayed =
      !vehicle_->segments.empty() && vehicle_->is_from_device(vehicle_->original(submit.stream));
  const Nanos drift{
      static_cast<std::int64_t>(static_cast<double>(share.count()) * (relayed ? 3 * ppm + 2 : ppm) * 1e-6)};
  const bool surging = (situation.health().surging >> stream.class_index & 1) != 0;
  // What followed an excess may have used up the room for jitter, which hardly drains by itself. So the count
  // starts afresh with a submit that keeps its distance from the last.
  const Nanos least = gap - drift * stream.burst - stream.jitter;
  const Nanos last = std::exchange(meter.last, at);
  if (meter.spoilt && at > meter.exceeded_at + kAfterExcess && at >= last + least) {
    meter.drained_at = kLongAgo;
    meter.spoilt = false;
  }
  const bool held_for_first_view = submit.life == 1 && situation.member_since(submit.node) == submit.at &&
                                   at <= kEarlyStartBits * vehicle_->bit_time();
  const Nanos due = held_for_first_view ? -kEarlyStartBits * vehicle_->bit_time() : at;
  const Nanos filled = std::max(meter.drained_at, due) + share - drift;
  const Nanos brim =
      at + gap + stream.jitter + (surging ? kSurgeSlack : kClockSlackBits * vehicle_->bit_time());
  // An excess starts the count afresh. A bucket left full would overflow at the stream's next jitter.
  meter.drained_at = filled <= brim ? filled : at + gap;
  const bool exceeds = filled > brim;
  // The fresh count must not hide that a stream which has exceeded its rate in this surge is still too fast.
  meter.rushes = surging && (exceeds || (meter.rushes && at < last + gap));
  if (!exceeds && !meter.rushes) return;

  if (exceeds) {
    meter.spoilt = true;
    meter.exceeded_at = at;
  }
  if (meter.lapses.empty() || meter.lapses.back().to < at) meter.lapses.push_back({at});
  meter.lapses.back().to = std::max(meter.exceeded_at + kAfterExcess, submit.at + Nanos{1});
  while (meter.lapses.front().to < situation.remembered_from()) meter.lapses.pop_front();
}

bool Rates::kept(StreamId stream, Nanos from, Nanos to) const {
  const std::deque<Lapse>& lapses = meters_[stream].lapses;
  const auto next = std::ranges::lower_bound(lapses, from, {}, &Lapse::to);
  return next == lapses.end() || next->from > to;
}

}  // namespace kestrel::verify
