#include "analysis/unhurried.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "analysis/recovery.hpp"

namespace kestrel::analysis {

Unhurried::Unhurried(const Rounds& rounds, Nanos urgent_round)
    : rounds_(rounds),
      timing_(rounds.plan.timing),
      urgent_round_(urgent_round),
      silent_(rounds.vehicle.all_nodes()) {
  const Plan& plan = rounds.plan;
  const Nanos polls = (plan.omissions + 2) * rounds.worst_frame(0);
  for_crashes_ = plan.crashes * std::max(failed_node(rounds), polls + rounds.length());
  cycle_ = std::min(rounds.longest_lull, 2 * timing_.round_period) + urgent_round;
  for (Rank rank = 1; rank < plan.list; ++rank) {
    higher_.push_back(rounds.urgent[rank - 1]);
    note_frames(rank, rounds.vehicle.deadline(rounds.stream(rank)));
  }
  add_rounds();
  higher_.push_back({.cost = rounds.usual_frame(8), .period = timing_.round_period, .offset = {}});
  higher_.push_back(
      {.cost = rounds.usual_frame(8), .period = timing_.sync_period, .offset = {}, .burst = plan.seats()});
}

void Unhurried::add_rounds() {
  const Nanos round = rounds_.usual_frame(8) + rounds_.gap +
                      (rounds_.plan.majority() - 1) * (rounds_.gap + rounds_.usual_frame(2));
  for (Flow trigger : rounds_.triggers) {
    trigger.cost = round;
    higher_.push_back(trigger);
  }
  if (rounds_.longest_lull > timing_.round_period + timing_.round) {
    higher_.push_back({.cost = round, .period = timing_.round_period + round, .offset = {}});
  }
}

void Unhurried::note_frames(Rank rank, Nanos latest) {
  const vehicle::Stream& stream = rounds_.stream(rank);
  if (!stream.min_gap && stream.period + stream.jitter + latest < timing_.life_sign)
    silent_ &= ~only(stream.sender);
}

// Omissions count until `afterwards` past the frame's end, as they may strike its round instead.
Contention Unhurried::contention_for(const Flow& own, Nanos deadline, Nanos afterwards) const {
  const vehicle::Bound& bound = rounds_.vehicle.bound;
  Contention contention{.own = own, .higher = higher_, .errors = {}, .bit = timing_.bit};
  contention.higher.push_back({.cost = rounds_.usual_frame(0),
                               .period = timing_.life_sign,
                               .offset = {},
                               .burst = std::popcount(silent_)});
  contention.errors = {omission(rounds_), bound.window, afterwards, {}, bound.omissions};
  // One slower frame, a part for what came before, and stuffing that is worse than usual.
  contention.blocking = timing_.frame + timing_.frame + rounds_.stuffing_margin(2 * deadline) + for_crashes_;
  return contention;
}

StreamBound Unhurried::next_stream(Rank rank) {
  const vehicle::Stream& stream = rounds_.stream(rank);
  const protocol::core::ChannelPlan& layout = rounds_.plan.channels[rank];
  const protocol::core::ClassPlan& of_class = rounds_.plan.class_of(rank);
  const Nanos listing =
      stream.class_index < rounds_.plan.prompt_classes ? Nanos{0} : of_class.linger + cycle_;
  const Nanos ordering = listing + cycle_ + (rounds_.plan.omissions > 0 ? of_class.resend : Nanos{0});
  const Flow own = flow_of(stream, rounds_.usual_frame(stream.bytes, layout.first_id == 0));
  Contention contention = contention_for(own, rounds_.vehicle.deadline(stream), ordering);
  Response response = backlogged_ ? Response{} : worst_response(contention);
  const double spare = 1 - load();
  higher_.push_back(own);

  // A message waits for the commit of the one a window before it. More urgent traffic flows on meanwhile, so
  // the stream loses only what that leaves over.
  Nanos window_wait{0};
  const auto in_flight = [&] {
    return stream.burst * ((response.total + ordering + stream.jitter) / own.period + 1);
  };
  if (response.total != kNever && in_flight() > layout.window) {
    window_wait = ordering;
    const Nanos turn = (rounds_.plan.class_of(rank).linger + cycle_) / layout.window;
    contention.own_gap =
        std::max(Nanos{0}, Nanos{std::llround(spare * static_cast<double>(turn.count()))} - own.cost);
    response = worst_response(contention);
    higher_.back().jitter += ordering;
  }
  backlogged_ = response.total == kNever;
  if (backlogged_) return {};
  note_frames(rank, response.total + window_wait);
  std::vector<Term> terms{{"reaction to the submit", timing_.reaction},
                          {"blocking, crashes and joins", response.blocking},
                          {"more urgent frames, rounds and life-signs", response.higher},
                          {"omissions", response.errors},
                          {"own frames", response.own},
                          {"waiting for its stream's window", window_wait},
                          {"waiting for a round", ordering}};
  return {total(terms), terms};
}

Nanos Unhurried::removal() const {
  const Plan& plan = rounds_.plan;
  const Flow polls{.cost = rounds_.worst_frame(0) + rounds_.gap,
                   .period = timing_.life_sign,
                   .offset = {},
                   .burst = plan.omissions + 2};
  const Nanos polling = worst_response(contention_for(polls, timing_.life_sign / 2, rounds_.length())).total;
  if (polling == kNever) return kNever;
  // A stalled node is still heard until the watchdog empties its mailboxes.
  return timing_.watchdog + timing_.life_sign + 2 * timing_.overdue + polling + urgent_round_;
}

double Unhurried::load() const {
  const Contention all = contention_for({}, Nanos{0}, Nanos{0});
  double load = all.errors.load();
  for (const Flow& flow : all.higher) load += flow.load();
  return load;
}

}  // namespace kestrel::analysis
