#include "analysis/tick_round.hpp"

#include <algorithm>

#include "protocol/core/codec/round_frames.hpp"

namespace kestrel::analysis {
namespace {

namespace core = protocol::core;
using core::Kind;

constexpr int kLastBitErrorBits = 17;

// Of all its messages, in one accept.
bool fits_bid(const Plan& plan, const Trigger& tick) {
  std::vector<Rank> ranks(plan.seats() + plan.crashes, Plan::kLead);
  ranks.resize(plan.bidders() > 0 ? plan.bidders() : ranks.size());
  ranks.insert(ranks.end(), tick.ranks.begin(), tick.ranks.end());
  return ranks.size() <= core::kMaxNames &&
         core::pack(plan, ranks, core::kAcceptNameBytes).count == ranks.size();
}

}  // namespace

bool TickRound::covers(const Rounds& rounds, Faults faults) {
  const auto single = [](const Flow& flow) { return flow.burst == 1; };
  const auto fits = [&](const Trigger& tick) { return fits_bid(rounds.plan, tick); };
  // A bid can fail, and an election then follows. Recovery prices that.
  if (rounds.plan.bidders() > 0 && faults.crashes > 0) return false;
  return faults.crashes_only() && rounds.on_ticks && rounds.punctual && rounds.plan.mailboxes > 1 &&
         std::ranges::all_of(rounds.urgent, single) && std::ranges::all_of(rounds.triggers, fits);
}

TickRound::TickRound(const Rounds& rounds, Faults faults)
    : rounds_(rounds),
      timing_(rounds.plan.timing),
      faults_(faults),
      least_frame_(std::ranges::min(rounds.urgent, {}, &Flow::cost).cost) {
  const Plan& plan = rounds.plan;
  for (const Trigger& tick : rounds.triggers) {
    for (const Rank rank : tick.ranks)
      answers_ = std::max(answers_, static_cast<int>(std::ranges::count(
                                        tick.ranks, core::Recall::bit_of(rank), core::Recall::bit_of)));
  }
  // A message is due until its deadline, so a later tick's round can wait for it too.
  if (rounds.shortest_lull() >= plan.class_of(static_cast<Rank>(plan.list - 1)).deadline)
    saved_ = least_frame_;
}

// A destroyed frame, or a lost promise or vote, costs less than any of these.
Nanos TickRound::omission() const {
  const Nanos flag = kLastBitErrorBits * timing_.bit;
  const Nanos ask = rounds_.reply(0, true);
  const Nanos answer = rounds_.gap + timing_.frame;
  const Nanos message = flag + std::max(ask + answer, reply(Kind::recall, 2) + answers_ * answer);
  const Nanos accept = std::max(flag, timing_.turn) + ask + reply(Kind::accept, 8);
  const Nanos behind_slow_frame = answer + reply(Kind::commit, core::kWideTagBytes);
  return std::max({message, accept, behind_slow_frame});
}

// Slow frames flow again, and one comes before the ask and one before the answer.
Nanos TickRound::ask_after_commit() const {
  return std::max(omission(), timing_.error_frame + 3 * timing_.frame + rounds_.reply(0, true));
}

// A bus that sticks between two frames passes for a frame, and holds up a silence by this much.
Nanos TickRound::stuck_bus() const {
  return faults_.one_bus_out ? Nanos{0}
                             : timing_.frame + 2 * timing_.error_frame - timing_.first_turn - timing_.turn;
}

std::vector<Term> TickRound::terms(int omissions) const {
  const int f = faults_.crashes;
  std::vector<Term> terms{{"omissions", omissions * omission()}};
  const Recovery recovery(rounds_, faults_, {});
  // Where no vote comes before the commit, a node may not know in time that its ask or the accept is lost.
  const Nanos late_ask =
      omissions > 0 && rounds_.plan.majority() <= 2 ? ask_after_commit() - omission() : Nanos{0};
  terms.push_back({"asks after the commit", omissions / 2 * late_ask});
  if (f == 0) return terms;
  // A node that lacks a message does not know that the accept is next.
  const Nanos sender = std::max(rounds_.call() + late_ask - saved_, rounds_.gap);
  terms.push_back({"a failed node", rounds_.computers_send ? recovery.ballot() + sender
                                                           : std::max(recovery.ballot(), sender)});
  terms.push_back({"a bus that sticks", std::max(stuck_bus() - timing_.turn, Nanos{0})});
  return terms;
}

}  // namespace kestrel::analysis
