#include "analysis/chains.hpp"

#include <numeric>

namespace kestrel::analysis {
namespace {

using vehicle::Stream;

constexpr std::int64_t kMostReleasesTried = 10'000;

bool scheduled(const Stream& stream) { return stream.offset && !stream.min_gap; }

// A device's reading goes through whichever of its gateways is active. kNever if there is no bound.
Nanos delivery_of(const vehicle::Vehicle& vehicle, const Analysis& analysis, StreamId id) {
  const auto through = [](const StreamBound& bound) {
    return bound.worst == kNever ? kNever : bound.worst - bound.flag_margin;
  };
  const bool has_copy = id > 0 && vehicle.streams[id - 1].is_copy;
  return std::max(through(analysis.streams[id]), through(analysis.streams[has_copy ? id - 1 : id]));
}

// How many releases of its first stream there are before the schedules repeat, or 0 if that is too many.
std::int64_t releases_in_cycle(const vehicle::Vehicle& vehicle, const vehicle::Chain& chain) {
  const Stream& first = vehicle.streams[chain.streams[0]];
  std::int64_t releases = 1;
  for (const StreamId id : chain.streams) {
    const Stream& stream = vehicle.streams[id];
    if (!scheduled(stream)) return 0;
    const std::int64_t own = stream.period.count() / std::gcd(stream.period.count(), first.period.count());
    if (own > kMostReleasesTried || (releases = std::lcm(releases, own)) > kMostReleasesTried) return 0;
  }
  return releases;
}

// The most that the senders wait for their next releases, in all, if every stream has an offset. A message
// that is quicker than its bound can only catch an earlier release.
Nanos scheduled_waits(const vehicle::Vehicle& vehicle, const vehicle::Chain& chain, const Analysis& analysis,
                      std::int64_t releases) {
  const Stream& first = vehicle.streams[chain.streams[0]];
  Nanos most{0};
  for (std::int64_t release = 0; release < releases; ++release) {
    Nanos submitted = *first.offset + release * first.period + first.jitter;
    Nanos waits = first.jitter + analysis.clock_error;
    for (std::size_t link = 1; link < chain.streams.size(); ++link) {
      const Stream& next = vehicle.streams[chain.streams[link]];
      const Nanos delivered = submitted + delivery_of(vehicle, analysis, chain.streams[link - 1]);
      const Nanos ahead = (*next.offset - delivered - analysis.clock_error) % next.period;
      const Nanos to_release =
          std::max((ahead + next.period) % next.period, *next.offset - delivered - analysis.clock_error);
      const Nanos wait = to_release + analysis.clock_error + next.jitter;
      submitted = delivered + wait;
      waits += wait;
    }
    most = std::max(most, waits);
  }
  return most;
}

}  // namespace

StreamBound bound_of(const vehicle::Vehicle& vehicle, const vehicle::Chain& chain, const Analysis& analysis) {
  const Nanos begins = vehicle.streams[chain.streams[0]].offset.value_or(Nanos{0});
  Nanos deliveries{0};
  Nanos waits{0};
  for (const StreamId id : chain.streams) {
    const Stream& stream = vehicle.streams[id];
    const Nanos delivery = delivery_of(vehicle, analysis, id);
    if (delivery == kNever) return {kNever, {}, "one of its streams has none"};
    deliveries += delivery;
    if (id == chain.streams[0]) continue;
    if (stream.min_gap && !chain.answer)
      return {kNever, {}, "a sporadic stream may answer at any time, unless the chain has an answer_ms"};
    // Before its first release there is none to catch.
    const Nanos to_first = stream.offset.value_or(Nanos{0}) - begins;
    waits += chain.answer.value_or(std::max(stream.period, to_first) + stream.jitter + analysis.clock_error);
  }
  if (const std::int64_t releases = releases_in_cycle(vehicle, chain); releases > 0 && !chain.answer)
    waits = std::min(waits, scheduled_waits(vehicle, chain, analysis, releases));
  return {deliveries + waits, {{"its deliveries", deliveries}, {"waiting for each next submit", waits}}};
}

}  // namespace kestrel::analysis
