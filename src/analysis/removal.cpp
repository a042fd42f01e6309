#include "analysis/removal.hpp"

#include <algorithm>

#include "analysis/contenders.hpp"

namespace kestrel::analysis {

StreamBound removal_bound(const Rounds& rounds, Faults faults) {
  const Plan& plan = rounds.plan;
  const protocol::core::Timing& timing = plan.timing;
  // A node that was last heard on one bus may have no other, so a burst there is waited out. With f = 0 the
  // failure is beyond the bound already, and no burst is added to it.
  const Nanos burst = faults.buses == Buses::any && faults.crashes > 0 ? timing.life_sign : Nanos{0};
  // The failure that is being found out is long past.
  faults.crashes = std::max(faults.crashes - 1, 0);
  const Contenders contenders(rounds, faults);
  if (!contenders.bounded()) return {};

  // The other bus is polled too, until it has missed three frames.
  const Nanos other_bus = faults.buses == Buses::any ? 3 * timing.frame : Nanos{0};
  // Each poll is loaded when the last has gone, so a slower frame comes in between. After them comes a round,
  // or a tick that is near brings one. The call for a dead sender's message takes no longer than its frame
  // would.
  const Nanos work = (plan.omissions + 2) * (rounds.worst_frame(0) + timing.frame) + other_bus;
  const Nanos round = std::max(rounds.deferral(), timing.frame + rounds.length());
  const Flow own{.cost = timing.bit, .period = 2 * timing.life_sign, .offset = {}};
  Contention contention = contenders.against(own, timing.life_sign / 4, Nanos{0});
  contention.blocking += work + round;
  const Response response = worst_response(contention);
  if (response.total == kNever) return {};

  const Nanos followers = faults.crashes > 0 ? timing.overdue / 2 + plan.seats() * timing.frame : Nanos{0};
  // A computer that missed its last message takes the relay from the other bus for a sign of life.
  const Nanos relay = faults.buses == Buses::any ? timing.round_period + timing.round : Nanos{0};
  const std::vector<Term> terms{
      {"a stalled node's last frames", timing.watchdog + timing.frame},
      {"a relay of its last message", relay},
      {"a life-sign period", timing.life_sign},
      {"until it is overdue", timing.overdue + followers},
      {"a burst on the only bus where it was last heard", burst},
      {"polls", work},
      {"other nodes' life-signs, and urgent rounds", response.higher},
      {"omissions", response.errors},
      {"blocking and other failures", response.blocking + response.own - work - round},
      {"its round, or the wait for a tick", round}};
  return {total(terms), terms};
}

}  // namespace kestrel::analysis
