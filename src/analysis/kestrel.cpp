#include "analysis/kestrel.hpp"

#include <algorithm>

#include "analysis/unhurried.hpp"
#include "analysis/urgent.hpp"
#include "deploy/core_layout.hpp"

namespace kestrel::analysis {

Analysis analyze_kestrel(const vehicle::Vehicle& vehicle) {
  const deploy::CoreLayout layout(vehicle);
  const Plan& plan = layout.plan();
  const Rounds rounds(vehicle, plan);
  Analysis analysis;
  analysis.streams.resize(vehicle.streams.size());
  for (Rank rank = 1; const StreamBound& bound : urgent_bounds(rounds, {plan.omissions, plan.crashes}))
    analysis.streams[plan.channels[rank++].stream] = bound;

  Nanos urgent_round{0};
  for (const StreamBound& bound : urgent_bounds(rounds, {})) {
    urgent_round = std::max(urgent_round, bound.worst);
  }
  Unhurried unhurried(rounds, std::min(urgent_round, kNever / 16));
  analysis.removal = unhurried.removal();
  for (auto rank = static_cast<Rank>(plan.list + 1 + plan.nodes); rank < plan.channels.size(); ++rank) {
    analysis.streams[plan.channels[rank].stream] = unhurried.next_stream(rank);
  }
  analysis.load = unhurried.load();
  analysis.assumptions = {
      "At most f nodes fail or rejoin while one message or removal is under way.",
      "Urgent classes: worst-case stuffing, whatever the payloads.",
      "Other classes and removal: stuffing is statistical. Payloads are whitened, so any that are not chosen "
      "against the mask stuff like random ones."};
  return analysis;
}

}  // namespace kestrel::analysis
