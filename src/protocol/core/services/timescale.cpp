#include "protocol/core/services/timescale.hpp"

#include <utility>

namespace kestrel::protocol::core {

Timescale::Timescale(const Timing& plan_timing)
    : timing(plan_timing.tick),
      unit(plan_timing.clock_error / kErrorUnits),
      wear_(static_cast<std::int32_t>(unit * (1 << kRateShift) / timing.hop)) {}

void Timescale::restart(Nanos offset, Nanos lapsed) {
  offset_ = offset;
  fresh_at_ = expires_ = trimmed_at_ = rated_at_ = kLongAgo;
  lapses_ = lapsed;
  trim_ = {};
  rate_ = samples_ = 0;
}

// An alpha-beta filter, with the gains of a least-squares line through the last few samples. One that follows
// closely on another, as from the second bus, says nothing about the rate.
void Timescale::sample(Nanos local, Nanos time, Seat source) {
  // A new source brings a new rate. All keep the old one until they have measured it, and so stay together.
  if (source != kNoSeat && std::exchange(source_, source) != source) {
    samples_ = 0;
    rated_at_ = kLongAgo;
  }
  filter_units_ = kFilterUnits - (source == kNoSeat ? 1 : 0);
  const Nanos surprise = samples_ == 0 ? Nanos{0} : time - plain(local) - trim(local);
  const Nanos gap = local - rated_at_;
  const bool apart = gap >= timing.hop;
  if (apart) samples_ = std::min(samples_ + 1, kMemory);
  const int n = apart ? samples_ : samples_ + 2;
  const int divisor = n * (n + 1);
  offset_ = time - local;
  trim_ = surprise * (2 * (2 * n - 1)) / divisor / (apart ? 1 : 2) - surprise;
  trimmed_at_ = local;
  if (!apart) return;
  rated_at_ = local;
  if (n == 1) return;
  const std::int64_t change = surprise * (6 << kRateShift) / (divisor * std::max(gap, timing.period()));
  rate_ = static_cast<std::int32_t>(std::clamp<std::int64_t>(rate_ + change, -wear_, wear_));
}

}  // namespace kestrel::protocol::core
