#include "protocol/core/services/plan_check.hpp"

namespace kestrel::protocol::core {

// It is as sure as the oldest word that it needs for a majority is recent.
void PlanCheck::on_alike(int seat) {
  const Plan& plan = context_.plan;
  if (seat >= plan.seats()) return;
  alike_at_[seat] = context_.now - context_.delay;
  if (context_.is_computer()) alike_at_[context_.seat] = context_.now;
  unlike_ &= ~seat_bit(static_cast<Seat>(seat));
  for (const Nanos at : std::span(alike_at_).first(plan.seats())) {
    const auto since = [&](Nanos other) { return other >= at; };
    if (std::ranges::count_if(alike_at_, since) >= plan.majority()) sure_at_ = std::max(sure_at_, at);
  }
  renew(sure_at_ + context_.timing.gather);
}

// Only first-hand word counts, or two computers that were left behind could keep each other talking.
void PlanCheck::on_hello(Seat seat, const Hello& hello) {
  on_alike(seat);
  if (hello.sure && seat != context_.seat) on_told();
}

void PlanCheck::on_told() {
  refused_at_ = kNever;
  renew(context_.now - context_.delay + context_.timing.gather / 2);
}

void PlanCheck::renew(Nanos until) {
  if (outnumbered()) return;
  speaks_until_ = std::max(speaks_until_, until);
  if (context_.now < speaks_until_) transmitter_.confine(tip_.known() ? Scope::all : Scope::hellos);
}

// "The group has this plan." It has a greeting's shape, and to a node with another plan it is a rebuff.
can::Frame PlanCheck::assurance(bool again) const {
  const Ask fields{Ask::For::cell, static_cast<std::uint16_t>(context_.plan.fingerprint & Ask::kNoTip),
                   kGroup, again};
  return make_frame(context_.plan,
                    {Kind::slow_ask, 0, static_cast<std::uint32_t>(encode(fields)), true, true});
}

// Another plan gives a greeting another 11-bit identifier, but the rest of it is laid out alike.
void PlanCheck::on_greeting(const IdUse& use, const can::Frame& frame, BusId bus) {
  if (const auto ask =
          is_ours(use, frame) ? Ask::read(context_.plan, header_of(use, frame), frame) : std::nullopt) {
    barred_since_ = kNever;
    if (ask->asker != 0) on_alike(ask->asker - 1);
    // A member that is behind must answer polls before a snapshot could come. In a standstill, listeners may
    // be the only ones that hear a majority.
    const bool stalled =
        context_.now - (data_until_ - context_.timing.gather) > context_.timing.longest_lull();
    if (tip_.known() && (stalled || context_.is_computer()) && sure() && ask->asker != context_.seat + 1)
      transmitter_.want({Kind::unused}, assurance(ask->again),
                        {.expires = context_.now + context_.timing.retry / 4});
    return;
  }
  if (frame == assurance(false) || frame == assurance(true)) {
    transmitter_.cancel({Kind::unused}, bus_bit(bus));
    if (tip_.known()) on_told();
    return;
  }
  const auto foreign = decode<Ask>(header_of({Kind::slow_ask, 0, 0, true}, frame).fields);
  if (foreign.asker == kGroup) return on_rebuff(foreign);
  if (foreign.asker > 0 && foreign.asker <= context_.plan.seats())
    unlike_ |= seat_bit(static_cast<Seat>(foreign.asker - 1));

  const bool leads_a_group = context_.seat == tip_.leader && context_.now < data_until_;
  if (!leads_a_group || context_.now < next_rebuff_) return;
  next_rebuff_ = context_.now + context_.timing.exclusion / 2;
  transmitter_.want({Kind::unused}, assurance(again_ = !again_), {.expires = next_rebuff_});
}

// One frame could be an accident, and its repeats a babbler's.
void PlanCheck::on_rebuff(const Ask& rebuff) {
  const std::optional<Ask> last = std::exchange(last_rebuff_, rebuff);
  const bool confirms = last && last->subject == rebuff.subject && last->again != rebuff.again;
  if (confirms && transmitter_.scope() != Scope::all) refuse();
}

void PlanCheck::look_at(const IdUse& use, const can::Event& event) {
  const Timing& timing = context_.timing;
  const Nanos now = context_.now;
  // It goes on greeting now and then, since the others may yet get its plan.
  if (refused_at_ != kNever) {
    const Nanos phase = (now - refused_at_) % timing.exclusion;
    if (phase > timing.retry) transmitter_.hush_until(now - phase + timing.exclusion);
  }
  // No leader can answer a greeting that the node's own guardian stops, which its own plan's tables never do.
  if (now - barred_at_ > timing.exclusion) barred_since_ = kNever;
  if (!context_.stale() && transmitter_.greeting_barred(event)) {
    barred_at_ = now;
    barred_since_ = std::min(barred_since_, now);
  }
  const bool of_a_group = !is_ours(use, event.frame) || use.kind == Kind::accept ||
                          use.kind == Kind::commit || use.kind == Kind::vote;
  if (of_a_group && barred_since_ <= now - 4 * timing.exclusion) refuse();
}

void PlanCheck::refuse() {
  refused_at_ = std::min(refused_at_, context_.now);
  if (!std::exchange(reported_, true)) context_.ports.listener.on_wrong_plan();
}

}  // namespace kestrel::protocol::core
