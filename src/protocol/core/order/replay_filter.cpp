#include "protocol/core/order/replay_filter.hpp"

#include <utility>

namespace kestrel::protocol::core {

ReplayFilter::ReplayFilter(const Plan& plan, NodeSet senders, Arena& arena)
    : plan_(plan), senders_(senders), outranked_(arena.take<Nanos>(std::popcount(senders))) {
  const auto foreign = [&](std::size_t stream) {
    return !contains(senders, plan.stream(static_cast<StreamId>(stream)).node);
  };
  std::size_t end = plan.rank_of_stream.size();
  while (lowest_ < end && foreign(lowest_)) ++lowest_;
  while (lowest_ < end && foreign(end - 1)) --end;
  first_ = arena.take<std::uint16_t>(end - lowest_);
  std::size_t count = 0;
  for (const ChannelPlan& channel : plan.channels) {
    if (channel.role != Role::stream || !contains(senders, channel.node)) continue;
    if (!first_.empty()) first_[channel.stream - lowest_] = static_cast<std::uint16_t>(count);
    count += channel.cells() + channel.short_ids();
  }
  sightings_ = arena.take<Sighting>(count);
}

ReplayFilter::Sighting& ReplayFilter::sighting(CellNo cell, const can::Frame& frame) const {
  const ChannelPlan& channel = plan_.channel_of(cell);
  const int form = frame.extended ? 0 : 1 + short_stamp(plan_, cell, frame);
  return sightings_[first_[channel.stream - lowest_] + form * channel.cells() + cell - channel.first_cell];
}

void ReplayFilter::remember_short_form(Message message, Nanos at) {
  const ChannelPlan& channel = plan_.channel_of(message.cell);
  const ClassPlan& of_class = plan_.classes[channel.class_index];
  const auto remember_with = [&](int stamp) {
    remember(message.cell, short_frame(plan_, message, stamp), at);
  };
  if (of_class.banded()) {
    for (int band = 0; band < channel.stamps; ++band) remember_with(band);
    return;
  }
  // A long frame's date is a little early, so the short stamp may be the next one.
  remember_with(stamp_of(plan_, message));
  message.date += kLongStampSlack * of_class.fine_step;
  remember_with(stamp_of(plan_, message));
}

void ReplayFilter::remember_older_band(CellNo cell, const can::Frame& frame, Nanos at) {
  if (!plan_.class_of(plan_.rank_of_cell[cell]).banded() || short_stamp(plan_, cell, frame) == 0) return;
  if (sighting(cell, frame).print != print_of(frame)) remember(cell, frame, at);
}

bool ReplayFilter::keeps_asking(const can::Event& ask) {
  const std::uint32_t print = print_of(ask.frame);
  LastAsk& last = asks_[ask.bus];
  const bool repeated = print == last.print && ask.at - last.at < 2 * plan_.timing.round_period;
  return std::exchange(last, {ask.at, print, repeated}).repeated && repeated;
}

bool ReplayFilter::seen(CellNo cell, const can::Frame& frame, Nanos now) const {
  const std::uint32_t print = print_of(frame);
  if (frame.extended && stale_.has(print)) return true;
  const Sighting& last = sighting(cell, frame);
  if (const Rank rank = plan_.rank_of_cell[cell]; plan_.urgent(rank))
    return now - Nanos{last.at} > shelf_life(plan_.class_of(rank)) && last.print == print;
  const Nanos outranked = outranked_at(plan_.channel_of(cell).node);
  if (!frame.extended && deaf_until_ > outranked) return true;
  return last.print == print && Nanos{last.at} > outranked;
}

}  // namespace kestrel::protocol::core
