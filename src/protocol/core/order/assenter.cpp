#include "protocol/core/order/assenter.hpp"

namespace kestrel::protocol::core {

void Assenter::allow(Nanos at, Nanos time) {
  cause_at_ = std::max(cause_at_, at);
  fair_from_ = std::max(fair_from_, at + time);
  allow_for_stuck_adapters(at);
}

// A veto waits behind whatever its adapter holds, and only an idle bus shows that all have sent that.
void Assenter::allow_for_stuck_adapters(Nanos at) {
  const Timing& timing = context_.timing;
  if (context_.plan.lacks(Ability::take_back) && line_.busy_from() <= cause_at_ + timing.reaction)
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
  is_objected_ |= what.kind == Kind::objection;
  const Nanos before = line_.kept_before();
  heard_at_ = event.at;
  if (troubled_at_ > before && event.at > before + plan.timing.stall) {
    proofs_ = 0;
    allow(event.at, Nanos{0});
    on_outage(event.at);
  }
  // The first frame after a burst wakes every sender that rests.
  if (troubled_at_ > before) allow(event.at, time_to_load(plan));
  if (line_.interval() > plan.timing.frame) broken_at_ = event.at;
  const bool is_read_back =
      read_backs_.heard_at() == event.at && (length_ == 0 || read_backs_.heard_from() <= length_);
  if (is_read_back) proofs_ = 0;
  if (is_read_back || what.kind == Kind::objection ||
      (what.kind == Kind::veto && plan.lacks(Ability::take_back)))
    return allow(event.at, time_to_load(context_.plan));
  const bool is_outranked = what.kind != Kind::foreign && frame.base_id() >= plan.id(Kind::life);
  const Nanos longest = Payload(event.payload)
                            ? plan.timing.frame
                            : can::worst_bits(frame.size(), frame.extended) * plan.timing.bit;
  allow_for_stuck_adapters(event.at);
  if (!is_outranked || is_own_proof() || event.at - longest < fair_from_) return;
  // The first proof also serves a later round, if any veto against that has had time too.
  if (proofs_ == 0 && length_ != 0 && !plan.is_prompt() && !plan.lacks(Ability::take_back) &&
      event.at - longest >=
          std::max(dispute_.waited().confirmed_at, read_backs_.heard_at()) + time_to_load(context_.plan))
    length_ = std::max(length_, dispute_.awaited(read_backs_.all_read()));
  // A stock adapter's timestamps show too little.
  const bool is_unbroken =
      !plan.is_prompt() && !plan.lacks(Ability::watch_line) && broken_at_ <= confirmed_at_;
  if ((proofs_ += is_unbroken ? kProofs : 1) < kProofs) allow(event.at, plan.timing.reaction);
}

// The gates keep the line busy until a prompt sender has loaded a dropped frame again.
[[gnu::noinline]] void Assenter::on_error(Nanos at) {
  broken_at_ = at;
  if (line_.nears_burst()) troubled_at_ = at;
  if (is_objected_ && line_.burst_length() > 0) read_backs_.on_burst();
  if (troubled_at_ == at && context_.plan.is_prompt()) proofs_ = 0;
  if (troubled_at_ == at || !context_.plan.is_prompt()) allow(at, context_.timing.reaction);
}

// A lone computer has no other to make up for one unfair arbitration.
bool Assenter::is_own_proof() const {
  const Plan& plan = context_.plan;
  return plan.is_prompt() && plan.majority() > 1 && troubled_at_ < std::max(confirmed_at_, heard_at_);
}

void Assenter::begin() {
  length_ = dispute_.waited().length;
  confirmed_at_ = dispute_.waited().confirmed_at;
  proofs_ = 0;
  allow(std::max(confirmed_at_, read_backs_.heard_at()), time_to_load(context_.plan));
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
  return plan.majority() > 2 && is_of_last_round()
             ? short_assent_of(plan, seat, chain_.digest(dispute_.waited().length))
             : assent_of(plan, seat, length_, chain_.digest(length_));
}

// That is recent, and has confirmed no data that its assent is not for.
bool Assenter::is_of_last_round() const {
  const Dispute::Round& round = dispute_.waited();
  if (length_ == round.length) return context_.now < confirmed_at_ + context_.timing.confirm / 2;
  return length_ < round.length && dispute_.last_data(length_, round.length) == length_ &&
         context_.now >= round.confirmed_at + context_.timing.reaction &&
         context_.now < round.confirmed_at + context_.timing.confirm / 2;
}

void Assenter::fill(bool fills) {
  const Plan& plan = context_.plan;
  if (!fills) return transmitter_.cancel(Kind::filler);
  const auto salt = static_cast<std::uint8_t>(plan.lacks(Ability::send_codes) ? 0 : fillers_ % 16);
  transmitter_.want(Kind::filler, {.id = plan.id(Kind::carry, context_.seat), .remote = true, .dlc = salt});
}

void Assenter::answer_idle_objection(bool trusted) {
  if (trusted && chain_.confirmed() == answers_after_) return;
  const Length length = chain_.confirmed();
  if (std::exchange(answers_after_, 0) < length && trusted)
    transmitter_.want(Kind::assent, assent_of(context_.plan, context_.seat, length, chain_.digest(length)));
}

[[gnu::noinline]] Nanos Assenter::poll(bool trusted, bool round_is_due, bool may_carry) {
  const Plan& plan = context_.plan;
  if (dispute_.holds()) answers_after_ = 0;
  if (!is_active_ && answers_after_ != 0) {
    answer_idle_objection(trusted);
    return kNever;
  }
  is_active_ = trusted && dispute_.holds() && !chain_.hopeless();
  const Length awaited = is_active_ ? dispute_.awaited() : 0;
  if (!is_active_) strays_ = 0;
  is_objected_ &= dispute_.holds();
  if (!is_active_ || dispute_.awaited(length_) == 0) length_ = 0;
  // Where proofs take long, a later round does not make it start again.
  if (awaited > length_ && (length_ == 0 || is_own_proof())) begin();
  // Its assent may be for more than is disputed.
  read_backs_.read_back(may_carry ? chain_.length() : is_active_ ? std::max(dispute_.held(), length_) : 0);
  const bool is_checked = length_ != 0 && read_backs_.all_read() >= length_;
  const bool is_fair = context_.now >= fair_from_;
  // The frame after a majority begins before any veto is loaded, so the shortest of all is kept waiting. One
  // set of assents then serves the earlier rounds too.
  const bool ends_round = is_active_ && plan.is_prompt() && may_fill_ > 0 && dispute_.awaits_majority() &&
                          (length_ == 0 || round_is_due);
  // One that is alone has nobody to wait for.
  const bool assents =
      is_checked && !ends_round && (proofs_ >= kProofs || (is_fair && is_own_proof()) || line_.alone());
  if (assents) {
    transmitter_.want(Kind::assent, assent());
  } else {
    transmitter_.cancel(Kind::assent);
  }
  const bool proves =
      is_checked && !assents && !is_own_proof() &&
      (is_fair || (!plan.lacks(Ability::take_back) && fair_from_ < context_.now + plan.answer_time()));
  fill(ends_round || proves);
  if (may_carry && context_.now < denied_by()) return denied_by();
  return length_ != 0 && !is_fair ? fair_from_ : kNever;
}

}  // namespace kestrel::protocol::core
