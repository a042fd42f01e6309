#include "analysis/tick_round.hpp"

#include <algorithm>
#include <bit>

#include "can/bits.hpp"
#include "protocol/core/codec/round_frames.hpp"

namespace kestrel::analysis {
namespace {

namespace core = protocol::core;
using core::Kind;
using core::Recall;

constexpr int kLastBitErrorBits = 17;
constexpr int kTestimonyBytes = 4;
constexpr int kMostSenders = 10;

NodeSet senders_of(const Plan& plan, std::span<const Rank> ranks) {
  NodeSet senders = 0;
  for (const Rank rank : ranks) senders |= only(plan.channels[rank].node);
  return senders;
}

// One accept names its messages, whichever senders are gone, behind a new leader and its claim of the clock.
bool fits_accept(const Plan& plan, const Trigger& tick) {
  const NodeSet senders = senders_of(plan, tick.ranks);
  if (std::popcount(senders) > kMostSenders) return false;
  for (NodeSet some = senders; some != 0; some = (some - 1) & senders) {
    std::vector<Rank> ranks(plan.seats() + plan.crashes, Plan::kLead);
    std::ranges::copy_if(tick.ranks, std::back_inserter(ranks),
                         [&](Rank rank) { return contains(some, plan.channels[rank].node); });
    if (ranks.size() > core::kMaxNames ||
        core::pack(plan, ranks, core::kAcceptNameBytes).count < ranks.size())
      return false;
  }
  return true;
}

// How long after the end of the tick's first frame its last message can be released.
Nanos straggle(const Rounds& rounds, const Trigger& tick) {
  int least = 8;
  for (const Rank rank : tick.ranks) least = std::min<int>(least, rounds.plan.channels[rank].size);
  const core::Timing& timing = rounds.plan.timing;
  return tick.spread + timing.clock_error - can::unstuffed_bits(least, true) * timing.bit;
}

}  // namespace

bool TickRound::covers(const Rounds& rounds, Faults faults) {
  // The leader calls for a message that is late, and gives it up if it does not follow the call.
  const auto orderly = [&](const Trigger& tick) {
    return fits_accept(rounds.plan, tick) &&
           straggle(rounds, tick) <= can::unstuffed_bits(1, false) * rounds.plan.timing.bit;
  };
  // A bid can fail, and an election then follows. Recovery prices that.
  if (rounds.plan.bidders() > 0 && faults.crashes > 0) return false;
  return rounds.on_ticks && rounds.plan.mailboxes > 1 && std::ranges::all_of(rounds.triggers, orderly);
}

TickRound::TickRound(const Rounds& rounds, const Trigger& tick, Faults faults)
    : rounds_(rounds),
      tick_(tick),
      timing_(rounds.plan.timing),
      faults_(faults),
      recovery_(rounds, faults, {}),
      computers_(rounds.vehicle.computers()),
      senders_(senders_of(rounds.plan, tick.ranks)) {
  for (const Rank rank : tick.ranks) {
    answer_ = std::max(answer_, rounds.gap + rounds.urgent[rank - 1].cost);
    int frames = 0;
    for (const Rank other : tick.ranks)
      frames += Recall::bit_of(other) == Recall::bit_of(rank) ? rounds.urgent[other - 1].burst : 0;
    answers_ = std::max(answers_, frames);
  }
}

Nanos TickRound::frames_of(NodeSet senders) const {
  Nanos sum{0};
  for (const Rank rank : tick_.ranks) {
    const Flow& flow = rounds_.urgent[rank - 1];
    if (contains(senders, rounds_.plan.channels[rank].node)) sum += flow.burst * flow.cost;
  }
  return sum;
}

// What the round gains if the tick has only one frame, since other senders are gone or have a longer period.
// It loses their frames, so that can be less than nothing.
Nanos TickRound::alone() const {
  const Nanos all = frames_of(senders_);
  Nanos most = -all;
  for (const Rank rank : tick_.ranks) {
    const NodeSet needed = tick_.senders & computers_ & ~only(rounds_.plan.channels[rank].node);
    const Flow& flow = rounds_.urgent[rank - 1];
    if (flow.burst == 1 && std::popcount(needed) <= rounds_.plan.crashes)
      most = std::max(most, rounds_.slip() + flow.cost - all);
  }
  return most;
}

// A straggler leaves a gap only if nothing had the bus before the tick.
Nanos TickRound::slip() const {
  if (rounds_.leaves_gaps()) return rounds_.slip();
  const Nanos late = straggle(rounds_, tick_);
  return std::max({Nanos{0}, alone(), late > Nanos{0} ? late + rounds_.slip() - timing_.frame : Nanos{0}});
}

// What it adds to wait for the message of one of those nodes, or nothing if no round does.
std::optional<Nanos> TickRound::call_for(NodeSet silent) const {
  const Plan& plan = rounds_.plan;
  // A message is due until its deadline, so a later tick's round can wait for it too.
  const auto sends = [&](const Trigger& tick) { return (senders_of(plan, tick.ranks) & silent) != 0; };
  if (std::ranges::any_of(rounds_.triggers, sends) &&
      rounds_.shortest_lull() < plan.class_of(static_cast<Rank>(plan.list - 1)).deadline)
    return rounds_.call();
  if ((silent & senders_) == 0 || std::popcount(senders_) < 2) return std::nullopt;
  Nanos saved = kNever;
  // It may die between two of its frames.
  for (const Rank rank : tick_.ranks)
    saved =
        contains(silent, plan.channels[rank].node) ? std::min(saved, rounds_.urgent[rank - 1].cost) : saved;
  return rounds_.call() + std::max(-saved, alone() - slip());
}

// A destroyed frame, or a lost promise or vote, costs less than any of these. A computer that is `behind`
// answers a call with older messages, and spends each error on an ask of its own.
Nanos TickRound::omission(bool behind) const {
  const Nanos flag = kLastBitErrorBits * timing_.bit;
  const Nanos ask = rounds_.reply(0, true);
  const Nanos slow_frame = rounds_.gap + timing_.frame;
  const Nanos called = reply(Kind::recall, 2) + answers_ * (answer_ + (behind ? slow_frame : Nanos{0}));
  // Unless the sender answers, a computer then testifies that it heard the message.
  const Nanos message = flag + std::max(ask + slow_frame, called) + rounds_.reply(kTestimonyBytes, true);
  const Nanos accept = std::max(flag, timing_.turn) + (behind ? 2 : 1) * (ask + reply(Kind::accept, 8));
  return std::max({message, accept, slow_frame + reply(Kind::commit, core::kWideTagBytes)});
}

// Slow frames flow again, and one comes before the ask and one before the answer.
Nanos TickRound::ask_after_commit() const {
  return timing_.error_frame + 3 * timing_.frame + rounds_.reply(0, true);
}

// Until the first promise, less the gap that any reply has.
Nanos TickRound::silence() const { return timing_.first_turn + 2 * (timing_.turn + timing_.jitter); }

Nanos TickRound::election() const {
  return silence() + (rounds_.plan.majority() - 1) * reply(Kind::vote, core::kWideTagBytes);
}

// The bidder speaks in the turn in which the leader would repeat its accept. It has no vote in its bid.
Nanos TickRound::bid() const { return election() + reply(Kind::vote, core::kWideTagBytes); }

// Polls that have waited a round period are no longer held back, and two fit in front of each reply.
Nanos TickRound::unheld_polls() const {
  const Plan& plan = rounds_.plan;
  const Nanos poll = rounds_.control_frame(Kind::poll, 1);
  const int polls = plan.polls() + plan.seats() - 1;
  const Nanos needed = plan.nodes * rounds_.usual_frame(0) + polls * poll + plan.polls() * timing_.frame +
                       frames_of(senders_) + rounds_.usual_length();
  return needed > timing_.round_period ? std::min(2 * plan.majority(), polls) * poll : Nanos{0};
}

// What a node that has no part in the round puts in its way.
Nanos TickRound::intrusion(const Case& faults, bool elects) const {
  const Nanos restart = recovery_.restart(elects ? silence() + rounds_.gap : Nanos{0});
  const Nanos failed = faults.failing != 0 ? std::max(unheld_polls(), restart) : Nanos{0};
  if (faults.newcomer == Newcomer::none) return failed;
  if (faults.newcomer == Newcomer::in_step)
    return std::max({failed, restart, faults.overtaken ? recovery_.escorts() : Nanos{0}});
  // Its ask hides from the others that the accept is lost.
  return std::max(restart, faults.omissions > 0 && rounds_.plan.bidders() > 0 ? bid() : Nanos{0});
}

std::vector<Term> TickRound::terms_of(const Case& faults) const {
  const std::optional<Nanos> call = call_for(faults.failing);
  const bool elects = (faults.failing & computers_) != 0;
  const bool behind = faults.newcomer == Newcomer::behind;

  // A node may learn only from the commit what it has lost: if it lacks a message, or another's ask comes
  // between, or its own is lost too where no vote comes first. One that has had the other bus's accept has
  // lost nothing.
  const int unwarned = (call || behind ? 1 : 0) + (rounds_.plan.majority() <= 2 ? faults.omissions / 2 : 0);
  const int late_asks = faults.overtaken ? 0 : std::min(unwarned, faults.omissions);

  // The owner calls again while the other bus may yet bring something.
  const Nanos second_call = reply(Kind::recall, 2) + 2 * timing_.turn;
  const Nanos wait = std::max(elects ? recovery_.stuck_bus() : Nanos{0}, call ? second_call : Nanos{0});
  const Nanos other_bus = faults.overtaken ? recovery_.copies() : wait;
  return {{"omissions", faults.omissions * omission(behind)},
          {"a call for a dead sender", std::max(call.value_or(Nanos{0}), Nanos{0})},
          {"an election", elects ? election() : Nanos{0}},
          {"polls, or a node that comes back", intrusion(faults, elects)},
          {"the other bus", faults_.one_bus_out ? Nanos{0} : other_bus},
          {"asks after the commit", late_asks * std::max(ask_after_commit() - omission(behind), Nanos{0})}};
}

// Successors bid wherever more than one computer may be out, so a failed one leaves no room for a newcomer.
std::vector<TickRound::Case> TickRound::cases(int omissions) const {
  const NodeSet failing = faults_.crashes > 0 ? rounds_.vehicle.all_nodes() : 0;
  const bool returns = rounds_.plan.crashes > 0;
  std::vector<Case> found;
  for (const bool overtaken : {false, !faults_.one_bus_out}) {
    found.push_back({omissions, failing & computers_, Newcomer::none, overtaken});
    if (returns) found.push_back({omissions, failing & ~computers_, Newcomer::in_step, overtaken});
  }
  if (returns) found.push_back({omissions, 0, Newcomer::behind, false});
  return found;
}

std::vector<Term> TickRound::terms(int omissions) const {
  return terms_of(
      std::ranges::max(cases(omissions), {}, [&](const Case& one) { return total(terms_of(one)); }));
}

Nanos TickRound::after_commit(int omissions) const {
  Nanos held{0};
  for (const Case& one : cases(omissions)) {
    const std::vector<Term> terms = terms_of(one);
    held = std::max(held, total(terms) - terms.back().time);
  }
  return total(terms(omissions)) - held;
}

}  // namespace kestrel::analysis
