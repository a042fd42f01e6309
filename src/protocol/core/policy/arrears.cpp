#include "protocol/core/policy/arrears.hpp"

namespace kestrel::protocol::core {

void Arrears::on_hearing_again(Nanos last) {
  deaf_until_ = context_.now;
  lapse_ = {.from = last, .until = context_.now, .deaf = true, .cut_off = lines_.away()};
}

// A node that sees errors is on the bus. If they cost it whole rounds, they are past the bound. But one that
// comes back from a cut, still trying to send, causes errors itself.
void Arrears::on_proposal() {
  const Nanos last = std::exchange(proposed_, context_.now);
  const bool cut_off = lines_.away(context_.now - last);
  const bool drowned = std::exchange(errors_, 0) > context_.plan.omissions + 1 && !cut_off;
  const bool standstill = context_.now - last > context_.timing.longest_lull() && deaf_until_ < last;
  if (drowned || (standstill && learner_.tip().id.round > 0)) upset_ = context_.now;
  if (cut_off || context_.now - last > context_.timing.longest_lull())
    lull_ = drowned ? Lapse{} : Lapse{.from = last, .until = context_.now, .cut_off = cut_off};
}

void Arrears::on_round() {
  if (lines_.drowned()) drowned_ = context_.now;
  on_proposal();
  if (context_.now - std::exchange(heard_, context_.now) > context_.timing.catch_up) resumed_ = context_.now;
  const RoundId latest{learner_.tip().id.era, learner_.tip().id.round + learner_.lag()};
  if (latest <= latest_) return;
  const RoundNo missed = latest.round - std::exchange(latest_, latest).round - 1;
  if (missed > 0 && lapse_.until <= lull_.from) lapse_ = lull_;
  lapse_.missed += missed;
}

Nanos Arrears::heard_a_majority() const {
  auto times = voters_;
  for (int i = 1; i < context_.plan.majority(); ++i) *std::ranges::max_element(times) = kLongAgo;
  return std::ranges::max(times);
}

bool Arrears::grace_runs_out() const {
  const Timing& timing = context_.timing;
  // A jam on all its buses suspends the deadlines.
  if (lines_.last_jam() >= lapse_.from && !lapse_.cut_off) return false;
  // A working group ends a round in every period, or a little later to keep clear of a tick. If it ended
  // fewer, the lapse was a standstill of the group's. A single round may only have been slow to cross a
  // bridge.
  const auto missed = static_cast<std::int64_t>(lapse_.missed);
  const bool own_fault = lapse_.deaf || (missed > (lapse_.cut_off ? 0 : 1) &&
                                         (missed + 2) * timing.round_period >= lapse_.until - lapse_.from);
  // The longer the lapse, the less hope of making up for it. Once the grace may be over, it must stay.
  return own_fault && context_.now - lapse_.from >= timing.catch_up &&
         context_.now - lapse_.until <= timing.catch_up * 4 / 3;
}

bool Arrears::relapses() const {
  constexpr int kRepairedInTime = 2;
  const Timing& timing = context_.timing;
  if (!learner_.decided() || learner_.grasp() != Learner::Grasp::incomplete || learner_.discarded() ||
      std::cmp_less_equal(learner_.batch().missing_count(),
                          std::max(context_.plan.omissions, kRepairedInTime)))
    return false;
  // Lines counts it as away until it is in step, or for a while.
  if (lapse_.until >= punctual_ || lines_.away(context_.now - punctual_ - timing.longest_hold / 2))
    return false;
  // It may leave only for a fault of its own, and can tell one only while nothing else has gone wrong.
  if (context_.now - std::max(upset_, lines_.last_jam()) < timing.exclusion) return false;
  return lines_.away(timing.catch_up) || context_.now - silent_until_ < timing.catch_up;
}

// A single repair always gets its time. Without a fault of its own it gives up only on what is not coming,
// although the group is at work.
bool Arrears::too_long(Nanos since) const {
  if (since == kLongAgo) return true;
  if (grace_runs_out()) return since < context_.now - 2 * context_.timing.round;
  return std::max({since, resumed_, lines_.last_jam(), drowned_}) <
         context_.now - 4 * context_.timing.exclusion;
}

}  // namespace kestrel::protocol::core
