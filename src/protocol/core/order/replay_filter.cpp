#include "protocol/core/order/replay_filter.hpp"

namespace kestrel::protocol::core {

ReplayFilter::ReplayFilter(const Plan& plan, NodeSet senders, Arena& arena)
    : plan_(plan),
      senders_(senders),
      outranked_(arena.take<Nanos>(std::popcount(senders))),
      first_(arena.take<std::uint16_t>(plan.channels.size())) {
  std::size_t count = 0;
  for (Rank rank = 0; rank < plan.channels.size(); ++rank) {
    const ChannelPlan& channel = plan.channels[rank];
    if (channel.role != Role::stream || !contains(senders, channel.node)) continue;
    if (!first_.empty()) first_[rank] = static_cast<std::uint16_t>(count);
    count += channel.cells() + channel.short_ids();
  }
  sightings_ = arena.take<Sighting>(count);
}

ReplayFilter::Sighting& ReplayFilter::sighting(CellNo cell, const can::Frame& frame) const {
  const Rank rank = plan_.rank_of_cell[cell];
  const ChannelPlan& channel = plan_.channels[rank];
  return sightings_[first_[rank] + (frame.extended ? cell - channel.first_cell
                                                   : channel.cells() + frame.id - channel.first_id)];
}

// A long frame's date is a little early, so the short stamp may be the next one.
void ReplayFilter::remember_short_form(Message message, Nanos at) {
  remember(message.cell, short_frame(plan_, message), at);
  message.date += kLongStampSlack * plan_.class_of(plan_.rank_of_cell[message.cell]).fine_step;
  remember(message.cell, short_frame(plan_, message), at);
}

bool ReplayFilter::seen(CellNo cell, const can::Frame& frame, Nanos now) const {
  const Sighting& last = sighting(cell, frame);
  if (const Rank rank = plan_.rank_of_cell[cell]; plan_.urgent(rank))
    return now - last.at > shelf_life(plan_.class_of(rank)) && last.print == print_of(frame);
  const Nanos outranked = outranked_at(plan_.channel_of(cell).node);
  if (!frame.extended && deaf_until_ > outranked) return true;
  return last.print == print_of(frame) && last.at > outranked;
}

}  // namespace kestrel::protocol::core
