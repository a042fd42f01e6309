// How a receiver knows when a message is late: its sender claims a vehicle time that was not after the
// submit.
//
// The long form claims the step in which the submit fell. The short form goes on from the stream's last
// claim, and is used while that is true and no more than `stale` behind. A claim never changes once it has
// been offered, since a babbler could repeat any version of the frame.
#pragma once

#include "protocol/core/codec/data.hpp"

namespace kestrel::protocol::core {

// Rounded down. Vehicle time begins a little before 0.
constexpr std::int64_t step_at(const Cadence& cadence, Nanos time) {
  return (time < Nanos{0} ? time - cadence.step + Nanos{1} : time) / cadence.step;
}

// A stamp comes round after twice this long, so a sender takes it off a frame that is still waiting.
KESTREL_ONCE inline Nanos stamp_lasts(const Plan& plan, const StreamPlan& stream) {
  return plan.cadence(stream).step * (1 << (stamp_bits(stream) - 1));
}

// By how much a receiver may overestimate a message's age.
constexpr Nanos flag_margin(const Cadence& cadence, const Timing& timing) {
  return cadence.stale + cadence.drift + 2 * timing.clock_error;
}

struct Claim {
  static constexpr std::int64_t kNone = INT64_MIN;

  std::int64_t step = kNone;
  std::optional<std::uint8_t> gap{};  // with which the short form gives it

  // That of the stream's next message.
  [[nodiscard]] constexpr Claim next(const StreamPlan& stream, const Cadence& cadence,
                                     const VehicleTime& submitted) const {
    if (submitted.error == kNever) return {};
    for (int code = stream.gaps - 1; step != kNone && code >= 0; --code) {
      const Nanos behind = submitted.now - (step + steps_of(stream, cadence, code)) * cadence.step;
      if (behind > cadence.stale) break;
      if (behind >= Nanos{0})
        return {step + steps_of(stream, cadence, code), static_cast<std::uint8_t>(code)};
    }
    return {step_at(cadence, submitted.now)};
  }
  [[nodiscard]] constexpr std::uint16_t stamp(const StreamPlan& stream) const {
    return step == kNone ? kUndated : static_cast<std::uint16_t>(low_bits(step, stamp_bits(stream)));
  }
};

// For how long after `time` a message with that stamp is provably on time.
KESTREL_ONCE constexpr Nanos time_left(const StreamPlan& stream, const Cadence& cadence, std::uint16_t stamp,
                                       const VehicleTime& time) {
  if (stamp == kUndated || time.error == kNever) return -stream.deadline;
  const Nanos latest = time.now + time.error;
  const Nanos claimed = latest_with(step_at(cadence, latest), stamp, stamp_bits(stream)) * cadence.step;
  return claimed + stream.deadline - cadence.drift - latest;
}

}  // namespace kestrel::protocol::core
