#include "analysis/admission.hpp"

#include <fmt/format.h>

#include "protocol/core/codec/round_frames.hpp"

namespace kestrel::analysis {
namespace {

namespace core = protocol::core;

constexpr int kAnnouncementBytes = 5;

double share(Nanos cost, Nanos period) { return Seconds(cost) / Seconds(period); }
double rate(Nanos period) { return 1 / Seconds(period).count(); }

double messages(const Rounds& rounds) {
  double sum = 0;
  for (const Rank rank : rounds.plan.rank_of_stream) {
    const core::ChannelPlan& channel = rounds.plan.channels[rank];
    const vehicle::Stream& stream = rounds.stream(rank);
    const bool extended = channel.stamps == 0;
    sum += share(stream.burst * channel.parts * rounds.usual_frame(channel.size, extended), stream.period);
  }
  return sum;
}

// Each distinct urgent release takes a round.
double rounds_of_voting(const Rounds& rounds) {
  const Plan& plan = rounds.plan;
  double a_second = 0;
  for (const Trigger& trigger : rounds.triggers)
    a_second += trigger.sporadic ? 0 : rate(trigger.releases.period);
  for (Rank rank = 1; rank < plan.list; ++rank)
    a_second += rounds.stream(rank).min_gap ? rate(rounds.stream(rank).period) : 0;
  a_second = std::max(a_second, rate(plan.timing.round_period));
  const Nanos round = rounds.usual_frame(8) + (plan.majority() - 1) * rounds.usual_frame(core::kTagBytes) +
                      (plan.majority() + 1) * rounds.gap;
  return a_second * Seconds(round).count();
}

// A node's regular messages stand in for some of its own.
double life_signs(const Rounds& rounds) {
  const Plan& plan = rounds.plan;
  std::array<double, kMaxNodes> heard{};  // messages in each life-sign period
  for (const Rank rank : plan.rank_of_stream) {
    const vehicle::Stream& stream = rounds.stream(rank);
    if (stream.class_index < plan.vouching_classes)
      heard[stream.sender] += share(plan.life_sign(stream.sender), stream.period);
  }
  double sum = 0;
  for_each_node(core::all_nodes(plan), [&](NodeId node) {
    sum += std::max(1 - heard[node], 0.0) * share(rounds.usual_frame(0), plan.life_sign(node));
  });
  return sum;
}

}  // namespace

double one_bus_demand(const Rounds& rounds) {
  const Nanos announcements = rounds.plan.seats() * rounds.usual_frame(kAnnouncementBytes);
  return messages(rounds) + rounds_of_voting(rounds) + life_signs(rounds) +
         share(announcements, rounds.plan.timing.sync_period);
}

std::optional<std::string> overload_text(double demand) {
  if (!overloads(demand)) return std::nullopt;
  return fmt::format(
      "this vehicle is too much for one bus: its messages, rounds and life-signs ask for {:.0f}% of it, so "
      "it may miss deadlines even without faults. Lower its load, or release urgent streams together",
      100 * demand);
}

}  // namespace kestrel::analysis
