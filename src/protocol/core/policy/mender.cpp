#include "protocol/core/policy/mender.hpp"

namespace kestrel::protocol::core {

bool Mender::in_time(CellNo cell) const {
  return clock_.sound() && clock_.now() - pool_[cell].date() <
                               context_.plan.class_of(context_.plan.rank_of_cell[cell]).mend_until();
}

void Mender::on_part(CellNo cell) {
  const Plan& plan = context_.plan;
  const Rank rank = plan.rank_of_cell[cell];
  const ChannelPlan& channel = plan.channels[rank];
  // What came before the submit is left over from an earlier message.
  const Nanos submitted = pool_[cell].date() - plan.timing.clock_error;
  const auto held = [&](int ahead) {
    const Cell& part = pool_[pool_.cell_at(rank, ahead)];
    return part.waiting() && clock_.at(part.arrived()) >= submitted;
  };
  const int here = pool_.distance(cell);
  int first = here - here % channel.parts;
  const int last = first + channel.parts - 1;
  // Unless a run of parts ends here, the rest of it is on its way.
  if (channel.node == context_.self || context_.stale() || !held(last) || (here < last && !held(here + 1)))
    return;
  while (first < last && held(first)) ++first;
  int count = 0;
  while (!held(first + count)) ++count;
  if (count == 0 || !in_time(pool_.cell_at(rank, last))) return;
  const CellNo lacking = pool_.cell_at(rank, first);
  transmitter_.want({Kind::mend, lacking}, Mend{lacking, pool_.coming_lap(lacking), count - 1}.frame(plan),
                    {.expires = context_.now + plan.timing.round_period});
}

void Mender::on_mend(const Mend& mend) {
  const Plan& plan = context_.plan;
  if (mend.first >= plan.rank_of_cell.size() || mend.lap != pool_.coming_lap(mend.first)) return;
  const Rank rank = plan.rank_of_cell[mend.first];
  if (!plan.mends(rank)) return;
  const int first = pool_.distance(mend.first);
  for (int ahead = first; ahead <= first + mend.more && ahead < plan.channels[rank].window; ++ahead) {
    const CellNo cell = pool_.cell_at(rank, ahead);
    if (!pool_[cell].waiting() || pool_[cell].verified || !in_time(cell)) continue;
    if (context_.is_computer()) pool_[cell].credible = false;
    if (plan.channels[rank].node == context_.self) outbox_.repeat(cell);
  }
}

}  // namespace kestrel::protocol::core
