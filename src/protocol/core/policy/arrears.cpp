#include "protocol/core/policy/arrears.hpp"

namespace kestrel::protocol::core {

// A jam on all its buses is no fault of its own, and suspends the deadlines.
void Arrears::note_lapse(Nanos from, bool deaf) {
  if (lines_.last_jam() < from && lapse_.until <= from) lapse_ = {from, context_.now, 0, deaf};
}

void Arrears::on_round() {
  const Nanos last = std::exchange(heard_, context_.now);
  if (context_.now - last > context_.timing.longest_lull()) note_lapse(last, false);
  const RoundId latest{learner_.tip().id.era, learner_.tip().id.round + learner_.lag()};
  if (latest > latest_) lapse_.missed += latest.round - std::exchange(latest_, latest).round - 1;
}

bool Arrears::grace_runs_out() const {
  const Timing& timing = context_.timing;
  // A working group ends a round in every period, or a little later to keep clear of a tick. If it ended
  // fewer, the lapse was a standstill of the group's.
  const auto missed = static_cast<std::int64_t>(lapse_.missed);
  const bool own_fault =
      lapse_.deaf || (missed > 0 && (missed + 2) * timing.round_period >= lapse_.until - lapse_.from);
  // The longer the lapse, the less hope of making up for it. Once the grace may be over, it must stay.
  return own_fault && context_.now - lapse_.from >= timing.catch_up &&
         context_.now - lapse_.until <= timing.catch_up * 4 / 3;
}

// A single repair always gets its time. Without a fault of its own it gives up only on what is not coming.
bool Arrears::too_long(Nanos since) const {
  return since <
         context_.now - (grace_runs_out() ? 2 * context_.timing.round : 4 * context_.timing.exclusion);
}

}  // namespace kestrel::protocol::core
