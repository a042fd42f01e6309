#include "protocol/core/services/plan_check.hpp"

#include "protocol/core/codec/round_frames.hpp"

namespace kestrel::protocol::core {

void PlanCheck::on_alike(int seat) {
  const Plan& plan = context_.plan;
  if (seat >= plan.seats()) return;
  if (context_.now - alike_since_ > context_.timing.exclusion) alike_ = 0;
  if (alike_ == 0) alike_since_ = context_.now;
  alike_ |= seat_bit(static_cast<Seat>(seat)) | (context_.is_computer() ? seat_bit(context_.seat) : 0);
  unlike_ &= ~seat_bit(static_cast<Seat>(seat));
  if (std::popcount(alike_) < plan.majority()) return;
  alike_ = 0;
  sure_at_ = context_.now;
  widen();
}

// Only first-hand word counts, or two computers that were left behind could keep each other talking.
void PlanCheck::on_hello(Seat seat, const Hello& hello) {
  on_alike(seat);
  if (!hello.sure || seat == context_.seat) return;
  busy_since_ = kNever;
  told_at_ = context_.now;
  widen();
}

void PlanCheck::widen() {
  if (!outnumbered()) transmitter_.confine(tip_.known() ? Scope::all : Scope::hellos);
}

// A jam may hide an intact group, so its time does not count.
void PlanCheck::lapse(Nanos last_jam) {
  if (outnumbered()) sure_at_ = kLongAgo;
  if (outnumbered() || context_.now - std::max({sure_at_, told_at_, last_jam}) >= context_.timing.exclusion)
    transmitter_.confine(Scope::greetings);
}

// Another plan gives a greeting another 11-bit identifier, but the rest of it is laid out alike.
void PlanCheck::on_greeting(const IdUse& use, const can::Frame& frame) {
  if (is_ours(use, frame) && Ask::read(context_.plan, header_of(use, frame), frame)) {
    starved_since_ = kNever;
    return;
  }
  const int asker = decode<Ask>(header_of({Kind::slow_ask, 0, 0, true}, frame).fields).asker;
  if (asker > 0 && asker <= context_.plan.seats()) unlike_ |= seat_bit(static_cast<Seat>(asker - 1));
}

void PlanCheck::look_at(const IdUse& use, const can::Event& event) {
  const can::Frame& frame = event.frame;
  if (transmitter_.greeting_barred(event)) starved_since_ = kNever;
  // Only a group that ends rounds sends these, and a babbler only repeats itself. Data and life-signs also
  // come from members on the small side of a cut, where no computer could answer.
  const bool of_a_group =
      !is_ours(use, frame) || use.kind == Kind::accept || use.kind == Kind::commit || use.kind == Kind::vote;
  if (!of_a_group || std::exchange(last_, frame) == frame) return;
  const Timing& timing = context_.timing;
  const Nanos now = context_.now;
  busy_since_ = now - std::exchange(last_at_, now) > timing.exclusion / 2 ? now : std::min(busy_since_, now);
  // Nobody sends a snapshot unless asked, so a full bus may be why none comes.
  if (transmitter_.greets()) starved_since_ = std::min(starved_since_, now);
  if (starved_since_ < now - timing.exclusion) busy_since_ = now;
  if (now - busy_since_ < 4 * timing.exclusion) return;
  if (!std::exchange(reported_, true)) context_.ports.listener.on_wrong_plan();
  // It goes on greeting now and then, in case it is mistaken.
  const Nanos phase = (now - busy_since_) % timing.exclusion;
  if (phase > timing.retry) transmitter_.hush_until(now - phase + timing.exclusion);
}

}  // namespace kestrel::protocol::core
