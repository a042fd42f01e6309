#include "analysis/rounds.hpp"

#include <algorithm>
#include <cmath>

#include "analysis/phasing.hpp"
#include "deploy/core_timing.hpp"
#include "protocol/core/codec/data_frames.hpp"
#include "protocol/core/codec/round_frames.hpp"

namespace kestrel::analysis {
namespace {

namespace core = protocol::core;

constexpr std::size_t kMostTicks = 1000;

// How much more than usual a run of whitened frames can take: five standard deviations of 1.4 bits a frame.
constexpr double kStuffingMarginBits = 5 * 1.4;

Nanos lull_between(std::vector<Flow> triggers, const vehicle::Vehicle& vehicle, const Plan& plan) {
  Nanos lull = kNever;
  for (Rank rank = 1; rank < plan.list; ++rank) {
    const vehicle::Stream& stream = vehicle.streams[plan.channels[rank].stream];
    if (!stream.min_gap) lull = std::min(lull, stream.period + stream.jitter);
  }
  const std::vector<Nanos> ticks = critical_instants(triggers, kMostTicks);
  Nanos between_ticks{0};
  for (const Nanos tick : ticks) {
    Nanos next = kNever;
    for (const Flow& flow : triggers) {
      if (flow.offset) next = std::min(next, first_release(flow, tick + Nanos{1}) + 2 * flow.jitter);
    }
    between_ticks = std::max(between_ticks, next);
  }
  return std::min(lull, between_ticks);
}

}  // namespace

Rounds::Rounds(const vehicle::Vehicle& of_vehicle, const Plan& of_plan)
    : vehicle(of_vehicle),
      plan(of_plan),
      gap(std::max(Nanos{0}, plan.timing.reaction - 3 * plan.timing.bit)) {
  std::vector<Rank> leading;
  for (Rank rank = 1; rank < plan.list; ++rank) {
    urgent.push_back(flow_of(stream(rank), long_frame(stream(rank).bytes)));
    const auto takes_along = [&](Rank other) {
      return deploy::goes_with(vehicle, stream(rank), stream(other));
    };
    if (std::ranges::any_of(leading, takes_along)) continue;
    leading.push_back(rank);
    triggers.push_back(flow_of(stream(rank), Nanos{0}));
    triggers.back().burst = 1;
  }
  longest_lull = lull_between(triggers, vehicle, plan);
}

Nanos Rounds::length() const {
  return plan.timing.first_turn + gap + worst_frame(8) +
         (plan.majority() - 1) * (gap + worst_frame(core::kTagBytes));
}

Nanos Rounds::long_frame(int size) const {
  return (can::unstuffed_bits(size, true) + core::kMostStuffBits) * plan.timing.bit;
}

Nanos Rounds::stuffing_margin(Nanos run) const {
  const double frames = 1.0 + static_cast<double>(run / usual_frame(0));
  return std::llround(kStuffingMarginBits * std::sqrt(frames)) * plan.timing.bit;
}

Nanos Rounds::worst_frame(int size, bool extended) const {
  return can::worst_bits(size, extended) * plan.timing.bit;
}

Nanos Rounds::usual_frame(int size, bool extended) const {
  return Nanos{std::llround(can::mean_bits(size, extended) * plan.timing.bit.count())};
}

}  // namespace kestrel::analysis
