#include "protocol/core/codec/data_frames.hpp"

#include "can/bits.hpp"
#include "can/fragility.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr std::int64_t steps_in(Nanos time, Nanos step) {
  return time / step - (time % step < Nanos{0} ? 1 : 0);
}
constexpr std::int64_t modulo(std::int64_t value, int base) { return (value % base + base) % base; }

}  // namespace

Nanos date_of(const Plan& plan, const IdUse& use, const can::Frame& frame, CellNo cell, Nanos latest) {
  const ClassPlan& of_class = plan.classes[use.owner];
  if (use.extended) {
    const std::uint32_t stamp = header_of(use, frame).fields >> kSaltBits;
    return latest_with(steps_in(latest, of_class.fine_step), stamp, of_class.stamp_bits) * of_class.fine_step;
  }
  const ChannelPlan& channel = plan.channel_of(cell);
  const std::int64_t stamp = frame.id - channel.first_id - (cell - channel.first_cell) * of_class.stamps;
  const std::int64_t now = steps_in(latest, of_class.coarse_step);
  return (now - modulo(now - stamp, of_class.stamps)) * of_class.coarse_step;
}

can::Frame short_frame(const Plan& plan, const Message& message) {
  const ChannelPlan& channel = plan.channel_of(message.cell);
  const ClassPlan& of_class = plan.classes[channel.class_index];
  const std::int64_t stamp = modulo(steps_in(message.date, of_class.coarse_step), of_class.stamps);
  const auto id = channel.first_id + (message.cell - channel.first_cell) * of_class.stamps + stamp;
  return {.id = static_cast<std::uint32_t>(id), .dlc = channel.size, .data = bytes_of(message.masked)};
}

Nanos short_frame_expiry(const Plan& plan, const Message& message) {
  const Timing& timing = plan.timing;
  const ClassPlan& of_class = plan.class_of(plan.rank_of_cell[message.cell]);
  const Nanos margin = timing.watchdog + timing.reaction + timing.frame + 2 * timing.clock_error;
  return steps_in(message.date, of_class.coarse_step) * of_class.coarse_step +
         std::min(of_class.stamps * of_class.coarse_step - margin, of_class.last_call);
}

Nanos short_frame_horizon(const Plan& plan, const Message& message) {
  const ClassPlan& of_class = plan.class_of(plan.rank_of_cell[message.cell]);
  return (steps_in(message.date, of_class.coarse_step) - of_class.stamps + 1) * of_class.coarse_step;
}

can::Frame long_frame(const Plan& plan, const Message& message, Kind kind) {
  const ChannelPlan& channel = plan.channel_of(message.cell);
  const ClassPlan& of_class = plan.classes[channel.class_index];
  const std::uint32_t first = kind == Kind::answer ? of_class.first_answer_id : of_class.first_long_id;
  const std::uint32_t turn = 2U * (message.cell - of_class.first_cell) + (message.lap ? 1 : 0);
  const int most_bits = can::unstuffed_bits(channel.size, true) - can::kIntermissionBits + kMostStuffBits;
  // Each salt fails about one time in thirty. When all do, an earlier stamp is just as true.
  for (std::int64_t stamp = steps_in(message.date, of_class.fine_step);; --stamp) {
    const auto fields =
        static_cast<std::uint32_t>(turn << of_class.stamp_bits | low_bits(stamp, of_class.stamp_bits));
    for (std::uint32_t salt = 0; salt < 1U << kSaltBits; ++salt) {
      const can::Frame frame{
          (first << can::kExtensionBits) + (fields << kSaltBits | salt), true, false, channel.size,
          bytes_of(low_bits(message.masked ^ salt * 0x9E3779B97F4A7C15U, 8 * channel.size))};
      if (can::wire_length(frame) <= most_bits && !can::fragile(frame)) return frame;
    }
  }
}

}  // namespace kestrel::protocol::core
