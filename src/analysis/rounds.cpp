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

// The entropy of a stream's answers in one round, for each message that they name.
double name_bits(const Plan& plan, Rank rank) {
  const auto entropy = [](double p) { return p == 0 ? 0 : -p * std::log2(p) - (1 - p) * std::log2(1 - p); };
  const double named = plan.odds[rank].alone / 65536.0;
  const double again = plan.odds[rank].again / 65536.0;
  return entropy(named) / named * (1 - again) + entropy(again);
}

}  // namespace

Rounds::Rounds(const vehicle::Vehicle& of_vehicle, const Plan& of_plan)
    : vehicle(of_vehicle),
      plan(of_plan),
      gap(std::max(Nanos{0}, plan.timing.reaction - 3 * plan.timing.bit)) {
  std::vector<Rank> leading;
  std::vector<bool> followed;
  for (Rank rank = 1; rank < plan.list; ++rank) {
    urgent.push_back(flow_of(stream(rank), long_frame(plan.channels[rank].size)));
    on_ticks &= plan.channels[rank].tick != core::kNoTick;
    const auto leader = std::ranges::find_if(
        leading, [&](Rank other) { return deploy::goes_with(vehicle, stream(rank), stream(other)); });
    if (leader != leading.end()) {
      if (stream(rank).period == stream(*leader).period && stream(rank).jitter < urgent.front().cost)
        followed[leader - leading.begin()] = true;
      continue;
    }
    leading.push_back(rank);
    followed.push_back(false);
    triggers.push_back(flow_of(stream(rank), Nanos{0}));
    triggers.back().burst = 1;
  }
  alone = std::ranges::count(followed, false) > 0;
  longest_lull = lull_between(triggers, vehicle, plan);

  double bits = 0;  // of names in a round
  const auto round = static_cast<double>(deploy::mean_round_gap(vehicle, plan.timing).count());
  for (const Rank rank : plan.rank_of_stream)
    bits +=
        name_bits(plan, rank) * flow_of(stream(rank), Nanos{1}).load() / plan.channels[rank].parts * round;
  overflow = std::max(0.0, 1 - 8 * core::kAcceptNameBytes / std::max(bits, 1.0));
}

Nanos Rounds::length() const {
  const Nanos silence = on_ticks ? Nanos{0} : plan.timing.first_turn + plan.timing.jitter;
  return silence + reply(8) + (plan.majority() - 1) * reply(core::kWideTagBytes);
}

Nanos Rounds::usual_length() const {
  return length() - worst_frame(8) + usual_frame(8) -
         (plan.majority() - 1) * (worst_frame(core::kWideTagBytes) - usual_frame(core::kTagBytes)) + gap;
}

Nanos Rounds::name_cost(Rank rank) const {
  const double bits = name_bits(plan, rank) / plan.channels[rank].parts;
  return Nanos{std::llround(overflow * bits / 64 * static_cast<double>(usual_frame(8).count()))};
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
