#include "analysis/tick_round.hpp"

#include <algorithm>
#include <bit>

#include "can/bits.hpp"
#include "protocol/core/codec/round_frames.hpp"

namespace kestrel::analysis {
namespace {

namespace core = protocol::core;
using core::Kind;

constexpr int kLastBitErrorBits = 17;

// A bid names its owner as the next leader, and some of one tick's messages.
int name_bytes_of_bid(const Plan& plan, const Trigger& tick) {
  constexpr std::size_t kMostTried = 6;
  if (tick.ranks.size() > kMostTried) return core::kAcceptNameBytes;
  int size = 0;
  for (unsigned some = 1; some < 1U << tick.ranks.size(); ++some) {
    for (int place = 1; place <= plan.bidders(); ++place) {
      std::vector<Rank> ranks(place, Plan::kLead);
      for (std::size_t i = 0; i < tick.ranks.size(); ++i)
        ranks.insert(ranks.end(), some >> i & 1U, tick.ranks[i]);
      size = std::max<int>(size, core::pack(plan, ranks, core::kAcceptNameBytes).names.size);
    }
  }
  return size;
}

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
  return faults.crashes_only() && rounds.on_ticks && rounds.punctual && rounds.plan.mailboxes > 1 &&
         std::ranges::all_of(rounds.urgent, single) && std::ranges::all_of(rounds.triggers, fits);
}

TickRound::TickRound(const Rounds& rounds, Faults faults)
    : rounds_(rounds),
      timing_(rounds.plan.timing),
      faults_(faults),
      least_frame_(std::ranges::min(rounds.urgent, {}, &Flow::cost).cost) {
  const Plan& plan = rounds.plan;
  int name_bytes = 0;
  for (const Trigger& tick : rounds.triggers) {
    if (plan.bidders() > 0) name_bytes = std::max(name_bytes, name_bytes_of_bid(plan, tick));
    for (const Rank rank : tick.ranks)
      answers_ = std::max(answers_, static_cast<int>(std::ranges::count(
                                        tick.ranks, core::Recall::bit_of(rank), core::Recall::bit_of)));
  }
  if (plan.bidders() > 0 && faults.crashes > 0)
    bid_ = rounds.control_frame(Kind::accept, core::kContentsBits / 8 + name_bytes);
  // A message is due until its deadline, so a later tick's round can wait for it too.
  if (rounds.shortest_lull() >= plan.class_of(static_cast<Rank>(plan.list - 1)).deadline)
    saved_ = least_frame_;
}

// From the end of a frame to the start of the first bid. Two timers are late.
Nanos TickRound::silence() const {
  return timing_.first_turn + timing_.turn + timing_.reaction + 2 * timing_.jitter +
         (1 - can::kIntermissionBits) * timing_.bit;
}

// A destroyed frame, or a lost promise or vote, costs less than any of these.
Nanos TickRound::omission() const {
  const Nanos flag = kLastBitErrorBits * timing_.bit;
  const Nanos ask = rounds_.reply(0, true);
  const Nanos answer = rounds_.gap + timing_.frame;
  const Nanos message = flag + std::max(ask + answer, reply(Kind::recall, 2) + answers_ * answer);
  const Nanos accept = std::max(flag, timing_.turn) + ask + reply(Kind::accept, 8);
  const Nanos behind_slow_frame = answer + reply(Kind::commit, core::kWideTagBytes);
  const Nanos bid = bid_ > Nanos{0} ? flag + ask + silence() + bid_ : Nanos{0};
  return std::max({message, accept, behind_slow_frame, bid});
}

// Slow frames flow again, and one comes before the ask and one before the answer.
Nanos TickRound::ask_after_commit() const {
  return std::max(omission(), timing_.error_frame + 3 * timing_.frame + rounds_.reply(0, true));
}

// The computer that completes a majority of promises votes, and the one that completes the votes says commit.
Nanos TickRound::after_bid() const {
  const int others = rounds_.plan.majority() - 1;
  return others * (reply(Kind::promise, core::kTagBytes) + reply(Kind::vote, core::kWideTagBytes)) +
         reply(Kind::commit, core::kWideTagBytes);
}

// A bus that sticks between two frames passes for a frame, and holds up a silence by this much.
Nanos TickRound::stuck_bus() const {
  return faults_.one_bus_out ? Nanos{0}
                             : timing_.frame + 2 * timing_.error_frame - timing_.first_turn - timing_.turn;
}

// If the tick is whole, the bid follows what only the other bus has carried. A bus that sticks then shows
// that at once, unless it still had a frame to carry. If the tick is not whole, the bid waits.
Nanos TickRound::before_bid() const {
  constexpr int kStuffErrorBits = 7;
  const bool lone = std::ranges::any_of(rounds_.triggers,
                                        [](const Trigger& tick) { return std::popcount(tick.senders) < 2; });
  const Nanos still_to_carry = lone || !timing_.replies_show() ? Nanos{0} : least_frame_;
  const Nanos in_silence = kStuffErrorBits * timing_.bit + timing_.error_frame + 2 * timing_.jitter;
  const Nanos stuck = faults_.one_bus_out ? Nanos{0} : std::max(in_silence, stuck_bus() - still_to_carry);
  const Nanos wait = std::max(stuck_bus(), (rounds_.plan.bidders() + 1) * timing_.turn + stuck);
  return (faults_.crashes - 1) * rounds_.gap + std::max(rounds_.gap + stuck, wait - saved_);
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
  if (bid_ > Nanos{0}) {
    // Its bid would be for an earlier round only if that is so far from the tick.
    const Nanos spill = reply(Kind::accept, 8) + after_bid() - rounds_.deferral() - timing_.frame;
    terms.push_back(
        {"a dead leader: a bid and its promises", silence() + bid_ + after_bid() - rounds_.length()});
    // A voter that alone has the last owner's accept cannot back a bid, and a bare majority needs it. An
    // election follows, which fetches that accept and proposes it again, with a repeat.
    const Nanos failed_bid =
        recovery.ballot() + rounds_.reply(0, true) + 3 * reply(Kind::accept, 8) + timing_.turn;
    terms.push_back({"bids that an omission makes fail", omissions * failed_bid});
    terms.push_back({"dead successors: a turn each", (f - 1) * timing_.turn});
    terms.push_back({"an earlier election", f > 1 ? std::max(spill, Nanos{0}) : Nanos{0}});
    terms.push_back({"a dead sender, and a bus that sticks", before_bid()});
  } else {
    // A node that lacks a message does not know that the accept is next.
    const Nanos sender = std::max(rounds_.call() + late_ask - saved_, rounds_.gap);
    terms.push_back({"a failed node", rounds_.computers_send ? recovery.ballot() + sender
                                                             : std::max(recovery.ballot(), sender)});
    terms.push_back({"a bus that sticks", std::max(stuck_bus() - timing_.turn, Nanos{0})});
  }
  return terms;
}

}  // namespace kestrel::analysis
