// When a simulator must wake a node. Firmware links none of this.
#include "can/bits.hpp"
#include "protocol/core/computer.hpp"

namespace kestrel::protocol::core {

// A frame of any other kind wakes every node, so only the handlers of these need say when they may act.
constexpr TopicSet kRoutine =
    kUrgentData | kPartData |
    topics_of(Kind::data, Kind::answer, Kind::accept, Kind::vote, Kind::commit, Kind::open, Kind::list,
              Kind::life_sign, Kind::time, Kind::disk, Kind::catch_up, Kind::recent, Kind::fetch,
              Kind::fetched, Kind::rescue, Kind::refill);

Interest Node::least_interest(bool callbacks) const {
  const Timers& timers = context_.timers;
  const bool being_removed =
      learner_.grasp() != Learner::Grasp::nothing && contains(learner_.batch().toggles(), context_.self);
  // Whatever else a listener comes to send, now or in a later core, may depend on any frame.
  const bool sends_more =
      !context_.is_computer() && !transmitter_.wants_only(topics_of(Kind::data, Kind::life_sign));
  const bool calm = membership_.member() && !being_removed && intent_ == Intent::stay && !asker_.lacking() &&
                    !disputes_.active() && !asker_.offer(0) && !asker_.offer(1) && !transmitter_.offering() &&
                    !outbox_.owes() && log_.gap_since() == kNever && !sends_more && plan_check_.may_found();
  if (!calm) return Interest::everything(timers.next());
  Interest interest{
      .at = std::min({timers.next_except<Timer::hold, Timer::turn, Timer::poll, Timer::standing,
                                         Timer::resend, Timer::life_sign, Timer::time>(),
                      std::max(timers.at(Timer::standing), give_up_at()),
                      outbox_.soonest_urgent_resend(hold_.until(), hold_.least_until())}),
      .unless_held =
          std::min({timers.at(Timer::life_sign), timers.at(Timer::time), outbox_.soonest_slow_resend()}),
      .topics = ~kRoutine,
      .topics_if_loaded =
          transmitter_.yields() ? kUrgentData | topics_above(kFirstHeld) : topics_of(Kind::commit),
      .topics_after_loss = kUrgentData | kPartData | topics_of(Kind::data, Kind::accept, Kind::commit),
      .sent = transmitter_.acts_when_sent() || outbox_.acts_when_sent(),
      .errors = true,
      .holds_submits = !outbox_.sends_urgent(),
      .loaded = !transmitter_.empty() && !transmitter_.holds_back()};
  // Any frame ends a bus's rest.
  if (!transmitter_.empty() || context_.is_computer()) interest.buses = kBothBuses & ~lines_.usable();
  if (!transmitter_.empty()) interest.at = std::min(interest.at, plan_check_.data_until());
  if (outbox_.has_parts()) interest.buses = kBothBuses;
  // Where its own frames fail, any frame may prompt a greeting.
  for (BusId bus = 0; bus < kBusCount; ++bus) interest.buses |= lines_.unheard(bus) ? bus_bit(bus) : 0;
  if (transmitter_.holds_back()) interest.at = std::min(interest.at, timers.at(Timer::hold));
  if (transmitter_.holds_back() || outbox_.awaits_commit() || callbacks)
    interest.topics |= topics_of(Kind::commit);
  if (asker_.active()) interest.topics_after_loss |= topics_of(Kind::vote);
  // Under a bid, an error counts towards the round's end even after a vote has followed it.
  const bool bid = learner_.grasp() != Learner::Grasp::nothing && context_.is_bid(learner_.proposal().ballot);
  if (asker_.active() && (asker_.saw_error(0) || asker_.saw_error(1) || bid || asker_.superseded()))
    interest.topics |= topics_of(Kind::accept, Kind::vote, Kind::commit);
  // A vote shows that its ask was lost.
  if (asker_.has_asked(0) || asker_.has_asked(1)) interest.topics |= topics_of(Kind::vote);
  if (thrift_.possible()) {
    // A listener that has seen what the computers have objects only when they do, and that wakes it.
    const bool alike = !context_.is_computer() && thrift_.has_both_buses();
    (alike ? interest.topics_after_loss : interest.topics) |= topics_of(Kind::list, Kind::commit);
  }
  log_.add_interest(interest, callbacks);
  clock_.add_interest(interest);
  return interest;
}

// What is ordered counts too, unless a round's hash has vouched for it: a node takes a frame that equals it
// for a repeat.
Digest Node::digest_of_holdings() const {
  if (!tip().known()) return 0;
  Digest digest = hash(tip().digest, pool_.digest());
  for (CellNo number = 0; const Cell& cell : pool_.cells()) {
    const ChannelPlan& channel = context_.plan.channel_of(number++);
    const bool in_use =
        channel.role == Role::list || (channel.role == Role::stream && contains(tip().view, channel.node));
    if (cell.state == Cell::State::ordered && !cell.verified && in_use)
      digest = hash(digest, number, cell.masked);
  }
  return digest;
}

Interest Computer::least_interest(bool callbacks) const {
  const bool doubts = doubts_[0].any() || doubts_[1].any();
  // Until the leader has proposed, or has let its turn pass in silence, a follower only listens.
  const bool listens = !leads() && turns_.suspicions() == 0 && voter_.promised().ballot == 0 &&
                       learner_.grasp() == Learner::Grasp::nothing && !learner_.open_page().commit;
  const bool busy = (turns_.open() && !listens) || (may_speak() && (next_offer(0) || next_offer(1))) ||
                    doubts || witness_.asked() || transmitter_.shares() || detector_.polling() ||
                    !voter_.votes();
  const Timing& timing = context_.timing;
  Interest interest = busy ? Interest::everything(context_.timers.next()) : Node::least_interest(callbacks);
  // The host only guesses when a node holds back, and for a computer that guess saves next to nothing.
  interest.at = std::min(interest.at, std::exchange(interest.unless_held, kNever));
  interest.holds_submits = false;
  // Any node may have sent what a proposal names, and then has to speak for it.
  const bool unverified =
      learner_.grasp() == Learner::Grasp::incomplete || learner_.grasp() == Learner::Grasp::mismatched;
  interest.alarm = (surprising_ || unverified) && turns_.open();
  // The others hurry as soon as they hear that its disk fails. Its own turn may come a few frames later.
  interest.alarm |= keeper_.failing() && context_.now - keeper_.announced() < 4 * timing.frame;
  // These only inform it.
  TopicSet informing = topics_of(Kind::life_sign, Kind::data, Kind::disk);
  if (proposer_.pressed()) informing &= ~topics_of(Kind::data);
  if (listens) informing |= kUrgentData;
  if (listens && transmitter_.empty()) informing |= topics_of(Kind::list, Kind::time);
  interest.topics |= ~informing;
  interest.senders = bridge_.limping();
  if (listens && !busy) {
    interest.vigil = {turns_.open() ? turns_.progress() : kNever,
                      context_.timers.at(Timer::turn),
                      kUrgentData,
                      timing.first_turn + timing.turn,
                      timing.hold + 2 * timing.frame,
                      static_cast<BusSet>(lines_.usable() | lines_.watched())};
  }
  if (!busy && context_.timers.at(Timer::poll) < interest.at)
    interest.at = std::min(interest.at, detector_.soonest_poll());
  // Between rounds it only looks for an error flag, which the host takes for trouble. A coarse stamp may pass
  // for one.
  if (!turns_.open() && timing.jitter >= can::kIntermissionBits * timing.bit)
    interest.at = std::min(interest.at, context_.timers.at(Timer::turn));
  if (!transmitter_.empty() && !proposer_.lists_ready()) interest.sent = true;
  return interest;
}

}  // namespace kestrel::protocol::core
