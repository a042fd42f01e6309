#include "protocol/core/policy/speaker.hpp"

#include "protocol/core/policy/lines.hpp"

namespace kestrel::protocol::core {

void Speaker::on_advance() {
  said_ = {};
  highest_ = 0;
  insists_ = needed_ = false;
}

void Speaker::on_proposal() {
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat) count_vote(seat);
}

// The tag is kept, since a vote can come before the proposal is whole here.
bool Speaker::on_vote(Seat seat, RoundTag tag, BusId bus) {
  Said& said = said_[seat];
  said.vote_on = (std::exchange(said.vote, tag) == tag ? said.vote_on : 0) | bus_bit(bus);
  count_vote(seat);
  return said.counted;
}

void Speaker::count_vote(Seat seat) {
  Said& said = said_[seat];
  said.counted =
      said.vote_on != 0 && voter_.latest() && said.vote == vote_tag(tip_.digest, seat, *voter_.latest());
  if (said.counted) voter_.on_vote(seat, *voter_.latest());
}

// Another's promise alone moves nobody, so a computer that is deaf or flickers loses only its own vote.
void Speaker::on_promise(Seat seat, Promise promise, BusId bus) {
  Said& said = said_[seat];
  if (promise.ballot < said.promise) return;
  said.promise_on =
      (std::exchange(said.promise, promise.ballot) == promise.ballot ? said.promise_on : 0) | bus_bit(bus);
  last_promise_[bus] = seat;
  voter_.on_promise(seat, promise);
  highest_ = std::max(highest_, promise.ballot);
  const bool suspects_too = voter_.promised().ballot > 0 && !proposed_in(voter_.promised().ballot);
  const bool carried = std::popcount(voter_.promisers(promise.ballot)) >= context_.plan.majority() - 1 &&
                       voter_.owner(promise.ballot) == context_.seat;
  if ((suspects_too || carried) && voter_.promise(promise.ballot)) insists_ = false;
}

void Speaker::on_rejected(BusSet buses) {
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (has_bus(buses, bus) && last_promise_[bus] != kNoSeat)
      said_[last_promise_[bus]].promise_on &= ~bus_bit(bus);
  }
}

// Computers outside the view are passed over at first, as they are probably dead.
Ballot Speaker::ballot_after(Ballot ballot) const {
  const Plan& plan = context_.plan;
  ++ballot;
  while (ballot < plan.computers.size() && tip_.view != 0 &&
         !contains(tip_.view, plan.computers[voter_.owner(ballot)]))
    ++ballot;
  return std::min(ballot, kMostBallots - 2);
}

// It moves on only from a ballot that had its chance, so ballots do not climb while there is no quorum.
void Speaker::suspect() {
  const Ballot own = voter_.promised().ballot;
  const int others = std::popcount<SeatSet>(voter_.promisers(own) & ~seat_bit(voter_.owner(own)));
  const bool had_chance = own == 0 || proposed_in(own) || others >= context_.plan.majority() - 1;
  needed_ = own > 0 && highest_ > 0;
  const Ballot spent = std::max(own, voter_.latest() ? voter_.latest()->ballot : 0);
  insists_ = !voter_.promise(highest_ > spent ? highest_ : had_chance ? ballot_after(spent) : own);
  said_[context_.seat].promise_on = 0;
  if (!insists_) context_.marks.hit(Mark::suspicion);
}

// The owner's own vote and promise go without saying, and the computer that completes a majority says commit.
std::optional<can::Frame> Speaker::offer(BusId bus) const {
  if (!voter_.votes()) return std::nullopt;
  const Plan& plan = context_.plan;
  const Promise promised = voter_.promised();
  const Said& own = said_[context_.seat];
  if (promised.voted == promised.ballot) {
    const auto voted_here = [&](const Said& said) { return said.counted && has_bus(said.vote_on, bus); };
    const bool needed = !owns_ballot() && voter_.latest()->ballot == promised.ballot && !voted_here(own) &&
                        std::ranges::count_if(said_, voted_here) < plan.majority() - 2;
    return needed ? std::optional(vote_frame(plan, tip_.digest, context_.seat, *voter_.latest()))
                  : std::nullopt;
  }
  if (promised.ballot == 0) return std::nullopt;
  const auto promised_here = [&](const Said& said) {
    return said.promise == promised.ballot && has_bus(said.promise_on, bus);
  };
  const auto heard = std::ranges::count_if(said_, promised_here) -
                     (promised_here(said_[voter_.owner(promised.ballot)]) ? 1 : 0);
  const bool needed = insists_ || (!owns_ballot() && heard < plan.majority() - 1);
  if (!needed || promised_here(own)) return std::nullopt;
  return promise_frame(plan, tip_.digest, context_.seat, promised);
}

}  // namespace kestrel::protocol::core
