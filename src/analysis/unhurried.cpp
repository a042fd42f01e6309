#include "analysis/unhurried.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "analysis/urgent.hpp"
#include "protocol/core/codec/round_frames.hpp"

namespace kestrel::analysis {

namespace core = protocol::core;

Unhurried::Unhurried(const Rounds& rounds, Faults faults)
    : rounds_(rounds), timing_(rounds.plan.timing), faults_(faults) {
  silence_.fill(kNever);
  urgent_round_ = timing_.frame + rounds.length();
  for (const StreamBound& bound : urgent_bounds(rounds, {}))
    urgent_round_ = std::max(urgent_round_, total(bound.terms));
  // Slow frames wait for each round, so one that has no bound leaves them with none.
  for (const StreamBound& bound : urgent_bounds(rounds, faults)) backlogged_ |= bound.worst == kNever;
  const Recovery recovery(rounds, faults, urgent_round_ - timing_.frame - rounds.length());
  omission_ = recovery.omission();
  failed_node_ = recovery.failed_node();
  other_bus_ = recovery.other_bus();

  // A round that is due just before a tick waits for it.
  const Nanos deferral = rounds.plan.ticks.empty() ? Nanos{0} : timing_.round + 2 * timing_.frame;
  // The round that a message just misses is in its wait for the bus already.
  cycle_ =
      std::min(rounds.longest_lull - rounds.usual_length(), timing_.round_period + deferral) + urgent_round_;

  for (Rank rank = 1; rank < rounds.plan.list; ++rank) {
    higher_.push_back(rounds.urgent[rank - 1]);
    higher_.back().cost =
        std::min(higher_.back().cost, rounds.usual_frame(rounds.plan.channels[rank].size, true));
    note_frames(rank, rounds.vehicle.deadline(rounds.stream(rank)));
  }
  add_rounds();
  removal_ = find_removal();
  add_services();
}

void Unhurried::add_rounds() {
  const std::size_t first = higher_.size();
  for (Flow trigger : rounds_.triggers) {
    trigger.cost = rounds_.usual_length();
    higher_.push_back(trigger);
  }
  if (rounds_.longest_lull > timing_.round_period + timing_.round) {
    higher_.push_back({.cost = rounds_.usual_length(),
                       .period = timing_.round_period + rounds_.usual_length(),
                       .offset = {}});
  }
  for (std::size_t i = first; i < higher_.size(); ++i)
    rounds_per_second_ += 1 / Seconds(higher_[i].period).count();
}

// These rank below polls. A list goes before it is full when a message has lingered long enough.
void Unhurried::add_services() {
  const Plan& plan = rounds_.plan;
  const auto add = [&](int size, Nanos period, int burst) {
    higher_.push_back({.cost = rounds_.usual_frame(size), .period = period, .offset = {}, .burst = burst});
  };
  if (plan.prompt_classes < std::ssize(plan.classes))
    add(8, plan.classes[plan.prompt_classes].linger + timing_.round_period, 1);
  add(5, timing_.sync_period, plan.seats());  // announcements of disks
  add(8, timing_.exclusion, 1);               // readings of the clock
}

void Unhurried::note_frames(Rank rank, Nanos latest) {
  const vehicle::Stream& stream = rounds_.stream(rank);
  if (!stream.min_gap && stream.class_index < rounds_.plan.vouching_classes)
    silence_[stream.sender] = std::min(silence_[stream.sender], stream.period + stream.jitter + latest);
}

// Omissions count until `afterwards` past the frame's end, as they may strike its round instead.
Contention Unhurried::contention_for(const Flow& own, Nanos deadline, Nanos afterwards) const {
  Contention contention{.own = own, .higher = higher_, .errors = {}, .bit = timing_.bit};
  // Nothing keeps the quiet nodes' life-signs from falling due together. A busy node sends one now and then.
  const auto nodes = std::span(silence_).first(rounds_.plan.nodes);
  const auto quiet =
      static_cast<int>(std::ranges::count_if(nodes, [&](Nanos gap) { return gap >= timing_.life_sign; }));
  const Nanos sign = rounds_.usual_frame(0);
  contention.higher.push_back({.cost = sign, .period = timing_.life_sign, .offset = {}, .burst = quiet});
  contention.higher.push_back(
      {.cost = sign, .period = 2 * timing_.exclusion, .offset = {}, .burst = rounds_.plan.nodes - quiet});
  contention.errors = {omission_, timing_.window, afterwards, {}, faults_.omissions};
  // A failure costs a recovery at first, and polls and a round some time later.
  const Nanos polls = (faults_.omissions + 2) * rounds_.worst_frame(0) + rounds_.length();
  contention.blocking = faults_.omissions / 2 * resent_ + timing_.frame +
                        rounds_.stuffing_margin(2 * deadline) + faults_.crashes * (failed_node_ + polls) +
                        (faults_.crashes > 0 ? other_bus_ : Nanos{0});
  return contention;
}

// From the end of its frame on the good bus to the commit.
Nanos Unhurried::ordering(Rank rank) const {
  const core::ClassPlan& of_class = rounds_.plan.class_of(rank);
  Nanos wait = cycle_;
  if (rounds_.stream(rank).class_index >= rounds_.plan.prompt_classes) {
    // It lingers, is put in a list at the next commit, and that list needs one more round. A new leader or
    // view voids the lists, and the other bus may have to be given the message first.
    wait += of_class.linger + (1 + faults_.crashes + (faults_.buses == Buses::any ? 1 : 0)) * cycle_;
  } else if (faults_.buses == Buses::any || rounds_.overflow > 0) {
    wait += timing_.frame + rounds_.length();  // a round follows at once for what an accept left out
  }
  // A slower frame gets in before the last part, and whoever then lacks one has time to ask.
  if (rounds_.plan.mends(rank)) wait += timing_.frame + timing_.round_period;
  // The computers miss it unseen by its sender, and the sender misses the recall.
  return wait + faults_.omissions / 2 * of_class.resend;
}

// A short frame needs its sender to have been heard lately, and must go before its stamp wraps.
bool Unhurried::stays_short(Rank rank, Nanos queued) const {
  const core::ClassPlan& of_class = rounds_.plan.class_of(rank);
  const Nanos span = std::max(of_class.stamps - 1, 1) * of_class.coarse_step;
  const Nanos silence = std::min(silence_[rounds_.stream(rank).sender], timing_.life_sign);
  return rounds_.plan.channels[rank].first_id != 0 && std::max(silence, queued) < span;
}

// A short frame's stamp is coarse, but one that has waited long goes in the long form.
Nanos Unhurried::flag_margin(Rank rank, Nanos worst, Nanos ordering) const {
  const core::ClassPlan& of_class = rounds_.plan.class_of(rank);
  const Nanos expiry =
      std::min(of_class.stamps * of_class.coarse_step, of_class.stamps > 1 ? of_class.last_call : kNever);
  const Nanos coarse = rounds_.plan.channels[rank].first_id == 0
                           ? Nanos{0}
                           : std::min(of_class.coarse_step, expiry + timing_.frame + ordering - worst);
  return std::max(coarse, 2 * of_class.fine_step) + 2 * timing_.clock_error;
}

StreamBound Unhurried::next_stream(Rank rank) {
  const vehicle::Stream& stream = rounds_.stream(rank);
  const core::ChannelPlan& channel = rounds_.plan.channels[rank];

  // A sender that resends a long message sends every part again, ahead of whatever is less urgent.
  resent_ = std::max(resent_, (channel.parts - 1) * rounds_.usual_frame(channel.size, true));
  const Nanos ordered = ordering(rank);
  const auto flow = [&](Nanos queued) {
    return flow_of(stream,
                   rounds_.usual_frame(channel.size, !stays_short(rank, queued)) + rounds_.name_cost(rank));
  };
  Contention contention = contention_for(flow(Nanos{0}), rounds_.vehicle.deadline(stream), ordered);
  Response response = backlogged_ ? Response{} : worst_response(contention);
  const double spare = 1 - load();
  const Flow own = flow(response.total);
  if (own.cost != std::exchange(contention.own, own).cost && response.total != kNever)
    response = worst_response(contention);
  higher_.push_back(own);

  // A message waits for the commit of the one a window before it. More urgent traffic flows on meanwhile, so
  // the stream loses only what that leaves over.
  Nanos window_wait{0};
  const int window = channel.window / channel.parts * channel.parts;
  if (response.total != kNever &&
      own.burst * ((response.total + ordered + stream.jitter) / own.period + 1) > window) {
    window_wait = ordered;
    const Nanos turn = (rounds_.plan.class_of(rank).linger + cycle_) / window;
    contention.own_gap =
        std::max(Nanos{0}, Nanos{std::llround(spare * static_cast<double>(turn.count()))} - own.cost);
    response = worst_response(contention);
    higher_.back().jitter += ordered;
  }
  backlogged_ = response.total == kNever;
  if (backlogged_) return {};
  note_frames(rank, response.total + window_wait);
  const std::vector<Term> terms{{"reaction to the submit", timing_.reaction},
                                {"blocking, failures and joins", response.blocking},
                                {"more urgent frames, rounds and life-signs", response.higher},
                                {"omissions", response.errors},
                                {"own frames", response.own},
                                {"waiting for its stream's window", window_wait},
                                {"waiting for a round", ordered}};
  return with_flag_margin({total(terms), terms}, flag_margin(rank, total(terms), ordered));
}

StreamBound Unhurried::find_removal() const {
  const Plan& plan = rounds_.plan;
  // Each poll is loaded when the last has gone, so a slower frame comes in between.
  const Flow polls{.cost = rounds_.worst_frame(0),
                   .period = 2 * timing_.life_sign,
                   .offset = {},
                   .burst = plan.omissions + 2};
  Contention contention = contention_for(polls, timing_.life_sign / 4, urgent_round_);
  contention.own_gap = timing_.frame;
  // The failure that is being found out is long past.
  if (faults_.crashes > 0)
    contention.blocking -= failed_node_ + (faults_.crashes == 1 ? other_bus_ : Nanos{0});
  const Nanos polling = backlogged_ ? kNever : worst_response(contention).total;
  if (polling == kNever) return {};
  const Nanos followers = faults_.crashes > 1 ? timing_.overdue / 2 + plan.seats() * timing_.frame : Nanos{0};
  const std::vector<Term> terms{
      {"a stalled node's last frames", timing_.watchdog + timing_.frame},
      {"a life-sign period", timing_.life_sign},
      {"until it is overdue", timing_.overdue + followers},
      {"polls, behind life-signs, rounds and faults", polling},
      {"waiting for a tick", plan.ticks.empty() ? Nanos{0} : timing_.round + 2 * timing_.frame},
      {"a round", urgent_round_}};
  return {total(terms), terms};
}

double Unhurried::load() const {
  const Contention all = contention_for({}, Nanos{0}, Nanos{0});
  double load = all.errors.load();
  for (const Flow& flow : all.higher) load += flow.load();
  return load;
}

double Unhurried::frames_per_second() const {
  double frames = (rounds_.plan.majority() - 1) * rounds_per_second_;
  for (const Flow& flow : contention_for({}, Nanos{0}, Nanos{0}).higher)
    frames += flow.burst / Seconds(flow.period).count();
  return frames;
}

}  // namespace kestrel::analysis
