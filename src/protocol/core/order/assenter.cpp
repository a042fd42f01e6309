#include "protocol/core/order/assenter.hpp"

namespace kestrel::protocol::core {

namespace {

// If its mailbox is sending, a veto is loaded one reaction after that frame.
Nanos time_to_load_behind_a_frame(const Timing& timing) { return 2 * timing.reaction + timing.frame; }

}  // namespace

// With prompt hardware a hold takes any arbitration that a first veto misses.
Nanos Assenter::time_to_load() const {
  const Timing& timing = context_.timing;
  return context_.plan.is_prompt() || context_.plan.is_stock() ? timing.reaction
                                                               : time_to_load_behind_a_frame(timing);
}

void Assenter::allow(Nanos at, Nanos time) {
  cause_at_ = std::max(cause_at_, at);
  fair_from_ = std::max(fair_from_, at + time);
  allow_for_stuck_adapters(at);
}

// A veto waits behind whatever its adapter holds, and only an idle bus shows that all have sent that.
void Assenter::allow_for_stuck_adapters(Nanos at) {
  const Timing& timing = context_.timing;
  if (context_.plan.is_stock() && line_.busy_from() <= cause_at_ + timing.reaction)
    fair_from_ = std::max(fair_from_, at + timing.reaction + timing.idle);
}

[[gnu::noinline]] void Assenter::on_frame(Decoded what, const can::Event& event) {
  const Plan& plan = context_.plan;
  const can::Frame& frame = event.frame;
  if (what.kind == Kind::filler && event.kind == can::EventKind::sent) ++fillers_;
  if (what.kind == Kind::filler && may_fill_ > 0) --may_fill_;
  if (what.kind == Kind::objection || what.kind == Kind::vouch || what.kind == Kind::beat)
    may_fill_ =
        chain_.vouchers_for(chain_.confirmed() + 1) != 0 || dispute_.is_in_round() ? kFillersInARound : 0;
  strays_ |= chain_.differing();
  // So long an outage leaves a sender error-passive, and it may then rest through the others' frames.
  const Nanos before = std::exchange(heard_at_, event.at);
  if (troubled_at_ > before && event.at > before + plan.timing.stall) {
    proofs_ = 0;
    allow(event.at, plan.timing.calm);
  }
  if (line_.interval() > plan.timing.frame) broken_at_ = event.at;
  // With prompt hardware, the first of the proofs also calls for the second vetoes.
  if (what.kind == Kind::veto && plan.is_prompt()) proofs_ = 0;
  if (what.kind == Kind::veto) second_by_ = event.at + time_to_load();
  if (what.kind == Kind::objection || (what.kind == Kind::veto && plan.is_stock()))
    return allow(event.at, time_to_load());
  const bool is_slow = plan.is_prompt()
                           ? what.kind == Kind::filler
                           : what.kind != Kind::foreign && frame.base_id() >= plan.id(Kind::life);
  const Nanos longest = Payload(event.payload)
                            ? plan.timing.frame
                            : can::worst_bits(frame.size(), frame.extended) * plan.timing.bit;
  allow_for_stuck_adapters(event.at);
  if (!is_slow || event.at - longest < fair_from_) return;
  if (event.at - longest < second_by_ && veto_.awaits_second(chain_.length())) return;
  // The first proof also serves a later round, if any veto against that has had time too.
  if (proofs_ == 0 && length_ != 0 && !plan.is_prompt() && !plan.is_stock() &&
      event.at - longest >= dispute_.waited().confirmed_at + time_to_load())
    length_ = std::max(length_, dispute_.awaited());
  // A stock adapter's timestamps show too little.
  const bool is_unbroken = !plan.is_prompt() && !plan.is_stock() && broken_at_ <= confirmed_at_;
  if ((proofs_ += is_unbroken ? kProofs : 1) >= kProofs) return;
  allow(event.at, plan.is_prompt() && veto_.awaits_second(length_) ? time_to_load_behind_a_frame(plan.timing)
                                                                   : plan.timing.reaction);
}

// The gates keep the line busy until a prompt sender has loaded a dropped frame again.
[[gnu::noinline]] void Assenter::on_error(Nanos at) {
  broken_at_ = at;
  if (line_.nears_burst()) troubled_at_ = at;
  if (troubled_at_ == at && context_.plan.is_prompt() && proofs_ < kProofs) proofs_ = 0;
  if (troubled_at_ == at || !context_.plan.is_prompt()) allow(at, context_.timing.reaction);
}

// A lone computer has no other to make up for one unfair arbitration.
bool Assenter::is_own_proof() const {
  const Plan& plan = context_.plan;
  return plan.is_prompt() && plan.majority() > 1 && troubled_at_ < confirmed_at_ &&
         !veto_.awaits_second(length_);
}

void Assenter::begin() {
  length_ = dispute_.waited().length;
  confirmed_at_ = dispute_.waited().confirmed_at;
  proofs_ = 0;
  allow(confirmed_at_, time_to_load());
  allow_for_stuck_adapters(line_.last_heard());
}

// A computer that has missed a frame has a veto, but urgent data that came before its own frames need not
// wait for that. Returns so much of the log, or 0 if that would hold other urgent data up.
Length Assenter::early_length() const {
  const Plan& plan = context_.plan;
  Length early = length_;
  bool gains = false;
  for (Length length = chain_.cleared() + 1; length <= length_; ++length) {
    const NodeId sender = chain_.sender_at(length);
    if (sender == kNoNode) continue;
    if (dispute_.is_open(length) && plan.vetoes_late(sender)) early = std::min(early, length - 1);
    if (!plan.streams[chain_.stream_at(length)].urgent || (plan.seats_in(only(sender)) & strays_) != 0)
      continue;
    if (length > early) return 0;
    gains = true;
  }
  return gains && dispute_.awaited(early) != 0 ? early : 0;
}

can::Frame Assenter::assent() const {
  const Plan& plan = context_.plan;
  const Seat seat = context_.seat;
  if (!is_own_proof()) return assent_of(plan, seat, length_, chain_.digest(length_));
  if (const Length early = strays_ != 0 ? early_length() : 0; early != 0)
    return assent_of(plan, seat, early, chain_.digest(early), false);
  // With fewer computers, a short one that fits by chance would count for too much.
  const bool is_recent =
      length_ == dispute_.waited().length && context_.now < confirmed_at_ + plan.timing.confirm / 2;
  return plan.majority() > 2 && is_recent ? short_assent_of(plan, seat, chain_.digest(length_))
                                          : assent_of(plan, seat, length_, chain_.digest(length_));
}

void Assenter::fill(bool fills) {
  const Plan& plan = context_.plan;
  if (!fills) return transmitter_.cancel(Kind::filler);
  const auto salt = static_cast<std::uint8_t>(plan.is_stock() ? 0 : fillers_ % 16);
  transmitter_.want(Kind::filler, {.id = plan.id(Kind::carry, context_.seat), .remote = true, .dlc = salt});
}

void Assenter::answer_idle_objection(bool trusted) {
  if (trusted && chain_.confirmed() == answers_after_) return;
  const Length length = chain_.confirmed();
  if (std::exchange(answers_after_, 0) < length && trusted)
    transmitter_.want(Kind::assent, assent_of(context_.plan, context_.seat, length, chain_.digest(length)));
}

[[gnu::noinline]] Nanos Assenter::poll(bool trusted, bool round_is_due) {
  const Plan& plan = context_.plan;
  if (dispute_.holds()) answers_after_ = 0;
  if (!is_active_ && answers_after_ != 0) {
    answer_idle_objection(trusted);
    return kNever;
  }
  is_active_ = trusted && dispute_.holds() && !chain_.hopeless();
  const Length awaited = is_active_ ? dispute_.awaited() : 0;
  if (!is_active_) strays_ = 0;
  if (!is_active_ || dispute_.awaited(length_) == 0) length_ = 0;
  // Where proofs take long, a later round does not make it start again.
  if (awaited > length_ && (length_ == 0 || is_own_proof())) begin();
  if (length_ != 0 && proofs_ >= kProofs) veto_.forget_seconds();
  const bool is_fair = context_.now >= fair_from_;
  // The frame after a majority begins before any veto is loaded, so the shortest of all is kept waiting. One
  // set of assents then serves the earlier rounds too.
  const bool ends_round = is_active_ && plan.is_prompt() && may_fill_ > 0 && dispute_.awaits_majority() &&
                          (length_ == 0 || round_is_due);
  const bool assents = length_ != 0 && !ends_round && (proofs_ >= kProofs || (is_fair && is_own_proof()));
  if (assents) {
    transmitter_.want(Kind::assent, assent());
  } else {
    transmitter_.cancel(Kind::assent);
  }
  const bool proves = length_ != 0 && !assents && !is_own_proof() &&
                      (is_fair || (!plan.is_stock() && fair_from_ < context_.now + plan.answer_time()));
  fill(ends_round || proves);
  return length_ != 0 && !is_fair ? fair_from_ : kNever;
}

}  // namespace kestrel::protocol::core
