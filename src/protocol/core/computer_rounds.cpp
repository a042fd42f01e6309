// A round at a computer: it opens, its owner proposes, the kernel votes, and silence moves it on.
#include "protocol/core/computer.hpp"

namespace kestrel::protocol::core {

using Haste = Diffuser::Haste;

void Computer::enter_round() {
  const Plan& plan = context_.plan;
  const Nanos proposed_at = std::exchange(proposed_at_, kNever);
  slow_round_ = context_.now - proposed_at > plan.timing.longest_hold;
  voter_.open({tip().id.era, learner_.open_round()}, tip().leader);
  speaker_.on_advance();
  turns_.end();
  founder_.on_commit(last_commit_);
  transmitter_.cancel(Kind::open);
  considered_.reset();
  stood_back_ = kNever;
  repeat_on_ = repeats_ = 0;
  asked_ = deferred_ = surprising_ = false;
  context_.timers.clear(Timer::round);
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (doubts_[bus].recalled() || lines_.noisy(bus) || !has_bus(lines_.watched() & lines_.usable(), bus))
      doubts_[bus].clear();
  }

  // An urgent message that the leader left out is set aside until its sender repeats it. If the sender has
  // died, a later leader would otherwise deliver it late.
  for (Rank rank = Plan::kLead + 1; rank < plan.list; ++rank) {
    Cell& cell = pool_[pool_.cell_at(rank, 0)];
    if (!pool_.proposable(rank, 0) || !contains(tip().view, plan.channels[rank].node)) continue;
    if (!leads() && cell.arrived() < proposed_at) cell.credible = false;
    if (cell.credible) open_round();
  }
  if (thrift_.on() && bridge_.lame() != 0) thrift_.object();
  if (learner_.lag() == 0) bridge_.review_waiting();
  if (leads() && !context_.stale()) proposer_.write_lists();
  const bool founding = tip().id.round == 0;
  schedule_round(founding ? last_commit_ - plan.timing.round_period
                          : last_commit_ + plan.timing.round_period);
  if (!founding && proposer_.in_a_hurry()) schedule_round(context_.now);
}

// The others allow for the leader's accept to win the bus, and then speak up one by one.
void Computer::schedule_round(Nanos at) {
  const int place = (context_.seat + context_.plan.seats() - tip().leader) % context_.plan.seats();
  const Nanos wait = place == 0 ? Nanos{0}
                                : (tip().view == 0 ? context_.timing.round_period : Nanos{0}) +
                                      (2 + place) * context_.timing.frame;
  if (!deferred_) context_.timers.set_by(Timer::round, at + wait);
}

// A round that began just before a tick would hold up that tick's messages, and the tick brings its own
// round.
Nanos Computer::clear_of_ticks() const {
  const Timing& timing = context_.timing;
  const Nanos vehicle_now = clock_.vehicle_time(context_.now).now;
  Nanos clear = context_.now;
  for (const Tick& tick : clock_.sound() && tip().view != 0 ? context_.plan.ticks : std::span<const Tick>{}) {
    const Nanos over = tick.jitter + timing.reaction + 3 * timing.frame;
    const Nanos next =
        tick.period - ((vehicle_now - over - tick.offset) % tick.period + tick.period) % tick.period;
    if (next - over < timing.round + 2 * timing.frame) clear = std::max(clear, context_.now + next);
  }
  return clear;
}

void Computer::on_round_due() {
  if (!voter_.votes() || turns_.open()) return;
  if (const Nanos clear = clear_of_ticks(); clear > context_.now && !deferred_) {
    schedule_round(clear);
    deferred_ = true;
    return;
  }
  context_.timers.set(Timer::round, context_.now + context_.timing.round_period);
  if (!leads()) {
    transmitter_.want(
        {Kind::open},
        make_frame(context_.plan, {Kind::open, context_.seat,
                                   static_cast<std::uint32_t>(learner_.open_round() % kRoundsOpened)}),
        {.expires = context_.now + context_.timing.round_period, .held = false});
    return;
  }
  if (tip().view == 0) proposer_.write_lists();
  if (tip().view == 0 && !proposer_.lists_ready())
    return context_.timers.set(Timer::round, context_.now + context_.timing.frame);
  open_round();
  propose();
}

void Computer::open_round() {
  if (!voter_.votes() || turns_.open()) return;
  turns_.begin();
  transmitter_.cancel(Kind::open);
}

// A computer that lacks a message that is due may have been cut off. Those that have it then speak first.
void Computer::on_turn_timer() {
  // Slow frames flow again after a commit, and one would slip in before the answer to an ask.
  const BusSet rejected = turns_.look();
  if (!turns_.open() && rejected != 0 && learner_.page(tip().id.round).commit)
    diffuser_.owe_commit(tip().id.round, rejected, Haste::round);
  if (!turns_.open()) return;
  speaker_.on_rejected(rejected);
  Turns::Patience patience;
  if (learner_.grasp() == Learner::Grasp::nothing && turns_.suspicions() == 0 && !speaker_.contested()) {
    const Outstanding lacks = outstanding();
    patience = {.lacks = lacks != Outstanding::none,
                .for_doubt = doubts_[0].any() || doubts_[1].any() || lines_.trusted() != kBothBuses,
                .for_others = lacks == Outstanding::probably,
                .for_owner = lines_.watched() == kBothBuses && !urgent_crossed()};
  }
  if (const auto turn = turns_.take(patience)) on_turn(*turn);
}

bool Computer::urgent_crossed() const {
  for (Rank rank = Plan::kLead + 1; rank < context_.plan.list; ++rank) {
    const Cell& cell = pool_[pool_.cell_at(rank, 0)];
    if (cell.waiting() && cell.credible && cell.carried != kBothBuses) return false;
  }
  return true;
}

void Computer::on_turn(Turn turn) {
  if (!voter_.votes() || learner_.decided()) return turns_.end();
  if (left_behind()) return;
  if (may_propose()) {
    const auto recalling = [&](BusId bus) {
      return recalls(bus) && !context_.ports.controllers.activity(bus).busy;
    };
    if (turn != Turn::propose || !(recalling(0) || recalling(1))) propose();
    return;
  }
  if (turn == Turn::propose) return;
  if (turn == Turn::repair) {
    const bool proposed = voter_.promised().voted == voter_.promised().ballot;
    if (speaker_.owns_ballot() && proposed && repeats_++ < context_.plan.omissions) {
      repeat_on_ = kBothBuses;
      return;
    }
    if (!std::exchange(asked_, true) && asker_.on_stall()) return;
    // Somebody else may have a reason to take this turn.
    if (turns_.after_error() || proposed || learner_.grasp() == Learner::Grasp::incomplete) return;
  }
  suspect();
  if (voter_.promised().ballot > 0) propose();
}

void Computer::suspect() {
  speaker_.suspect();
  turns_.on_suspicion();
  repeats_ = 0;
  asked_ = false;
  // It may be the one that is behind, in a round that the others have long ended.
  if (turns_.suspicions() > 2) asker_.ask_for_snapshot();
}

// The order must not outrun all its members, so an owner that has not delivered everything stands back for
// one that has. The pause helps gaps to fill. It is kept short, since there may be no such computer. But if
// no member is left at all, the era is over.
bool Computer::may_propose() {
  if (!voter_.may_propose()) return false;
  if (level() || tip().view == 0) return true;
  const Timing& timing = context_.timing;
  const bool member = membership_.member();
  if (!member && context_.now - detector_.heard_a_member() > timing.life_sign + timing.overdue) return false;
  stood_back_ = std::min(stood_back_, context_.now);
  return voter_.bound() || context_.now - stood_back_ > (member ? 2 * timing.retry : timing.round_period);
}

// It need wait for no silence if it has all that can be due, or has sat one out already.
void Computer::propose_if_ready() {
  if (!voter_.may_propose()) return;
  if (voter_.bound() || turns_.suspicions() > 0 || outstanding() == Outstanding::none) propose();
}

void Computer::propose() {
  if (!may_propose() || learner_.decided() || context_.stale()) return;
  // After a stall or a cut the others have given up on its ballot, and an accept would only be in their way.
  if (stalled() || speaker_.deposed()) return suspect();
  if (learner_.grasp() != Learner::Grasp::nothing && learner_.proposal().ballot > voter_.promised().ballot)
    return;
  if (voter_.bound()) context_.marks.hit(Mark::reproposal);
  const Proposal proposal =
      voter_.propose(voter_.bound() ? Value{}
                                    : proposer_.compose(voter_.promised().ballot, slow_round_ || !in_touch(),
                                                        time_source_.on_compose()));
  learner_.on_accept(Accept::of(learner_.open_round(), tip().digest, proposal), 0);
  considered_ = proposal;
  diffuse(proposal);
}

// A leader that was briefly cut off may have polled a node that everyone else could hear.
bool Computer::objects_to(const Proposal& proposal) const {
  NodeSet alive = proposal.ballot == 0 ? detector_.alive(learner_.batch().toggles() & tip().view) : 0;
  for_each_node(alive, [&](NodeId node) {
    if (pool_[pool_.cell_at(context_.plan.member(node), 0)].waiting()) alive &= ~only(node);
  });
  return alive != 0;
}

void Computer::consider_proposal() {
  if (stalled() && speaker_.owns_ballot()) diffuser_.forget(kBothBuses);
  if (learner_.grasp() == Learner::Grasp::verified && !learner_.decided() &&
      considered_ != learner_.proposal()) {
    considered_ = learner_.proposal();
    const bool later = !voter_.latest() || considered_->ballot > voter_.latest()->ballot;
    if (later) {
      // It withholds its vote by promising the next ballot, whose owner may yet be bound to this proposal.
      const bool objects = objects_to(*considered_);
      open_round();
      if (objects && voter_.promised().ballot == 0) suspect();
      voter_.on_proposal(*considered_);
      if (!objects) diffuse(*considered_);
    }
  }
  if (!voter_.decision() || learner_.decided()) return;
  const Proposal& decision = *voter_.decision();
  learner_.decide(Accept::of(learner_.open_round(), tip().digest, decision));
}

// Each bus that may be the one that joins everybody gets the payloads that it lacks, and then the accept.
void Computer::diffuse(const Proposal& proposal) {
  const Plan& plan = context_.plan;
  const Accept accept = Accept::of(learner_.open_round(), tip().digest, proposal);
  proposed_at_ = std::min(proposed_at_, context_.now);
  asked_ = false;
  speaker_.on_proposal();
  if (would_go_unheard(false) && voter_.owner(proposal.ballot) != context_.seat) return;
  const Batch& batch = learner_.batch();
  const BusSet required = bridge_.required();
  surprising_ = batch.toggles() != 0;
  for (const CellNo cell : batch.cells()) {
    surprising_ |= context_.now - pool_[cell].arrived() > plan.timing.exclusion / 2;
    if (pool_[cell].carried == kBothBuses || thrifty(cell)) continue;
    diffuser_.owe_message(
        cell, bridge_.required_of(plan.channel_of(cell).node, required) & ~pool_[cell].carried, Haste::round);
  }
  const BusSet carried = learner_.open_page().accept == accept ? learner_.open_page().accept_on : 0;
  diffuser_.owe_accept(accept, kBothBuses & ~carried, Haste::round);
}

// A frame that every node sends is acknowledged by none. Without listeners, the owner alone sends the accept,
// and the others the commit.
bool Computer::would_go_unheard(bool commit) const {
  NodeSet listeners = tip().view;
  for (const NodeId computer : context_.plan.computers) listeners &= ~only(computer);
  const bool proposed = voter_.latest() && voter_.owner(voter_.latest()->ballot) == context_.seat;
  return listeners == 0 && context_.plan.seats() > 1 && proposed == commit;
}

// A recall holds up a round, so there it is only for an urgent message that the proposal is waiting for.
bool Computer::recalls(BusId bus) const {
  if (!doubts_[bus].any() || !voter_.votes() || !has_bus(lines_.watched() & lines_.usable(), bus))
    return false;
  if (speaker_.contested() || voter_.promised().ballot > 0 ||
      (lines_.noisy(bus) && !(speaker_.owns_ballot() && turns_.open())))
    return false;
  if (!turns_.open()) return !has_bus(hold_.buses(), bus) || outstanding() != Outstanding::none;
  return learner_.grasp() == Learner::Grasp::nothing && outstanding() != Outstanding::none;
}

std::optional<can::Frame> Computer::next_offer(BusId bus) const {
  if (const auto frame = diffuser_.offer(bus)) return frame;
  if (const auto frame = asker_.offer(bus)) return frame;
  if (recalls(bus)) return doubts_[bus].recall(context_, clock_);
  if (has_bus(repeat_on_, bus) && voter_.latest())
    return Accept::of(learner_.open_round(), tip().digest, *voter_.latest()).frame(context_.plan);
  // Its promise would bind the next owner to a proposal that it made while nobody could hear it.
  const bool unheard = voter_.latest() && voter_.owner(voter_.latest()->ballot) == context_.seat &&
                       learner_.open_page().accept_on == 0;
  return unheard && !speaker_.needed() ? std::nullopt : speaker_.offer(bus);
}

// The end of the frame that is under way will bring another chance, and may make the offer needless.
bool Computer::may_offer(BusId bus, bool patient) const {
  if (patient && context_.now > last_event_[other_bus(bus)]) return true;
  const can::Activity line = context_.ports.controllers.activity(bus);
  return !line.busy || line.since <= last_event_[bus];
}

}  // namespace kestrel::protocol::core
