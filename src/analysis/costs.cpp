#include "analysis/costs.hpp"

#include "analysis/phasing.hpp"
#include "protocol/core/codec/control.hpp"
#include "protocol/core/order/claims.hpp"

namespace kestrel::analysis {
namespace {

namespace core = protocol::core;

// The variance of the number of stuff bits, for each random bit.
constexpr double kStuffVariance = 0.022;
constexpr int kRandomBitsBesideData = 26;
// The plan's identifiers have longer runs than random ones.
constexpr double kIdentifierStuffBits = 0.5;
// A frame takes the long form if it is fragile, which under 2% are, or if its claim has slipped.
constexpr double kLongShare = 0.03;
// From a frame's end to the next start, if the monitor drops it, less the intermission.
constexpr int kDropBits = 23;
// A medium that sticks dominant is heard for longer than that.
constexpr int kStuckBits = 36;
// The sender of a dropped frame loads it again in this time, or else a slower frame slips in.
constexpr int kReloadBits = 20;

Nanos scaled(Nanos time, double factor) { return std::chrono::ceil<Nanos>(time * factor); }

double squared(Nanos time) { return std::pow(static_cast<double>(time.count()), 2); }

}  // namespace

Flow flow_of(const Work& work, Nanos period, Nanos jitter) {
  return {.cost = work.mean, .period = period, .jitter = jitter, .offset = {}, .variance = work.variance};
}

Work released(std::span<const Flow> flows, Nanos length) {
  Work sum;
  for (const Flow& flow : flows) sum += Work{flow.cost, flow.variance} * releases(flow, -flow.jitter, length);
  return sum;
}

Costs::Costs(const vehicle::Vehicle& of_vehicle, const deploy::CoreLayout& layout, const Faults& under)
    : vehicle(of_vehicle),
      plan(layout.plan()),
      timing(plan.timing),
      faults(under),
      skew(timing.clock_error + vehicle.hardware.jitter),
      watchdog(layout.watchdog()),
      returning(vehicle.bound.crashes),
      longest(frame(8)),
      vouch(frame(core::kVouch.size)),
      round(vouch * plan.majority()),
      life_sign(frame(0)),
      losses_in_window_(faults.crashes_only() || faults.one_bus_out ? faults.omissions
                                                                    : 2 * faults.omissions + 4),
      losses_once_(faults.crashes_only() && !faults.one_bus_out ? 1 : 0) {
  for (StreamId id = 0; id < plan.streams.size(); ++id)
    longest = std::ranges::max(longest, long_form(id), {}, &Work::mean);
  gap = Work{vehicle.hardware.reaction} + longest;
}

Work Costs::frame(int size, bool long_form) const {
  return {scaled(timing.bit, can::mean_bits(size, long_form) + kIdentifierStuffBits),
          kStuffVariance * (8 * size + kRandomBitsBesideData) * squared(timing.bit)};
}

Work Costs::long_form(StreamId stream) const { return frame(plan.streams[stream].part_size, true); }

Work Costs::usual_form(StreamId id) const {
  const core::StreamPlan& stream = plan.streams[id];
  if (stream.turns == 0) return long_form(id);
  const Work brief = frame(core::short_size(stream));
  const Nanos more = long_form(id).mean - brief.mean;
  // Twice the true variance, since a few rare events have a longer tail than a normal sum.
  Work usual = brief + Work{scaled(more, kLongShare), 2 * kLongShare * squared(more)};
  // A sporadic message is long if it comes later than its short form can say.
  if (const auto least = vehicle.streams[id].min_gap) {
    const Nanos said = core::steps_of(stream, stream.gaps - 1) * stream.step + stream.stale;
    usual.mean = std::max(usual.mean, scaled(long_form(id).mean, std::min(Seconds(*least) / said, 1.0)));
  }
  return usual;
}

Nanos Costs::flag_margin(StreamId id) const { return core::flag_margin(plan.streams[id], timing); }

int Costs::lap(StreamId id) const {
  return plan.streams[id].turns == 0 ? core::kCounts : plan.streams[id].turns;
}

int Costs::losses(Nanos length) const {
  const Nanos window = vehicle.bound.window;
  return losses_once_ + losses_in_window_ * static_cast<int>((length + window - Nanos{1}) / window);
}

// All the losses of a window may strike one frame, whose stuff bits then count each time.
Work Costs::lost(int frames) const {
  const bool reloads = vehicle.hardware.reaction <= kReloadBits * timing.bit;
  const Nanos each = longest.mean + (reloads ? kDropBits * timing.bit : gap.mean + 3 * timing.bit);
  return {frames * each + std::min(frames, losses_once_) * (kStuckBits - kDropBits) * timing.bit,
          frames * (std::min(frames, losses_in_window_ + losses_once_) + 2) * longest.variance};
}

double Costs::loss_load() const {
  const Nanos each = lost(losses_once_ + 1).mean - lost(losses_once_).mean;
  return losses_in_window_ * (Seconds(each) / vehicle.bound.window);
}

}  // namespace kestrel::analysis
