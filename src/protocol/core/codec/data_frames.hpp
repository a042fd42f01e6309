// A message on the wire. All eight bytes may be the application's, so the identifier says the rest:
//
//   short, 11 bits  the cell, and the submit time in coarse steps modulo a few
//   long, 29 bits   the cell, whether it is hearsay, the lap, the submit time in fine steps, and a salt
//
// Stamps are vehicle time and not ages, so a frame stays true when it is repeated, by whoever repeats it.
// Urgent messages are always long.
//
// In a *banded* class, a short frame's stamp is an age all the same: band n says that it is less than n+1
// steps old. Each band outranks the younger ones, so a backlog is shared among the class's streams.
#pragma once

#include <optional>

#include "protocol/core/codec/header.hpp"

namespace kestrel::protocol::core {

// Sequence numbers count modulo twice the cells, and the top bit is the lap.
struct Message {
  CellNo cell = 0;
  bool lap = false;
  Word masked = 0;
  Nanos date{};          // vehicle time. It was submitted no earlier.
  bool hearsay = false;  // a computer repeats it, and may have misread it. Only a long frame can say so.
};

// XORed onto a payload. Zeros then stuff like random data, and a constant payload differs from lap to lap.
// An empty payload has one bit for that, which a short frame sends as its remote bit.
constexpr Word mask_of(CellNo cell, bool lap, int size) {
  return size == 0 ? Word{lap} : low_bits(mix(0x6B657374U, 2U * cell + (lap ? 1 : 0)), 8 * size);
}

// By which a sender knows a message of its own in the order.
using Print = std::uint32_t;
inline constexpr Print kAnyBytes = 0;  // no message's
Print print_of(ByteSpan bytes);
// A page of outcomes holds a long message's print in place of its bytes.
Print print_of(const Plan& plan, const Entry& entry);

inline constexpr int kLongStampSlack = 3;  // steps by which a long frame's stamp may precede its submit
// No long frame has more, which bounds its length well below the worst case.
inline constexpr int kMostStuffBits = 10;

// XORed onto a long frame's payload and stamp, so that each salt gives an unrelated frame.
constexpr Word pattern_of(std::uint32_t salt) {
  return (low_bits(salt, kSaltBits) + 1) * 0x9E3779B97F4A7C15U;
}

// A turn is a cell's place in its class, the mark of hearsay, and the lap. So a sender's frame outranks
// hearsay.
inline constexpr std::uint32_t kTurnsPerCell = 4;

constexpr int long_ids_for(const ClassPlan& of_class) {
  return ((int{kTurnsPerCell} * of_class.cells << (of_class.stamp_bits + kSaltBits)) +
          (1 << can::kExtensionBits) - 1) >>
         can::kExtensionBits;
}

constexpr std::uint32_t long_fields(const IdUse& use, const can::Frame& frame) {
  return std::uint32_t{use.index} << can::kExtensionBits | low_bits(frame.id, can::kExtensionBits);
}

// Two flips can change a few prefixes of a frame whatever follows them, so the salt reaches the lap too. It
// is its own inverse.
constexpr std::uint32_t salted_turn(std::uint32_t turn, std::uint32_t salt) { return turn ^ (salt & 1U); }

// The pattern's top bits, which differ from salt to salt. So no run of stamps begins with a fragile prefix.
Word stamp_pattern(const ClassPlan& of_class, std::uint32_t salt);

// Of a short frame.
inline int short_stamp(const ClassPlan& of_class, const ChannelPlan& channel, CellNo cell,
                       const can::Frame& frame) {
  const int index = static_cast<int>(frame.id) - channel.first_id;
  return of_class.banded() ? channel.stamps - 1 - index / of_class.band_ids
                           : index - (cell - channel.first_cell) * channel.stamps;
}
inline int short_stamp(const Plan& plan, CellNo cell, const can::Frame& frame) {
  return short_stamp(plan.class_of(plan.rank_of_cell[cell]), plan.channel_of(cell), cell, frame);
}

// A stamp in a frame that ended at `latest`, in vehicle time, as the latest date that fits it.
inline Nanos date_of(const ClassPlan& of_class, const ChannelPlan& channel, IdUse use,
                     const can::Frame& frame, Nanos latest) {
  const auto latest_step = [&](int stamp, int stamps, Nanos step) {
    const Nanos age = (latest - stamp * step) % (stamps * step);
    return latest - (age < Nanos{0} ? age + stamps * step : age);
  };
  if (use.extended) {
    const std::uint32_t fields = long_fields(use, frame);
    const Word stamp = low_bits(fields >> kSaltBits ^ stamp_pattern(of_class, fields), of_class.stamp_bits);
    return latest_step(static_cast<int>(stamp), 1 << of_class.stamp_bits, of_class.fine_step);
  }
  const int stamp = short_stamp(of_class, channel, use.index, frame);
  if (of_class.banded()) return latest - (stamp + 1) * of_class.coarse_step;
  return latest_step(stamp, channel.stamps, of_class.coarse_step);
}
inline Nanos date_of(const Plan& plan, IdUse use, const can::Frame& frame, CellNo cell, Nanos latest) {
  return date_of(plan.classes[use.owner], plan.channel_of(cell), use, frame, latest);
}

// Without its date. A short frame has no lap either.
inline std::optional<Message> read_message(const Plan& plan, const IdUse& use, const can::Frame& frame) {
  if (!use.extended) return Message{use.index, false, frame.remote ? 1 : word_of(frame.data)};
  const ClassPlan& of_class = plan.classes[use.owner];
  const std::uint32_t fields = long_fields(use, frame);
  const std::uint32_t turn = salted_turn(fields >> (of_class.stamp_bits + kSaltBits), fields);
  if (turn / kTurnsPerCell >= of_class.cells) return std::nullopt;

  return Message{
      static_cast<CellNo>(of_class.first_cell + turn / kTurnsPerCell),
      turn % 2 != 0,
      frame.dlc == 0 ? turn % 2 : low_bits(word_of(frame.data) ^ pattern_of(fields), 8 * frame.size()),
      {},
      turn / 2 % 2 != 0};
}

// Whether two flipped bits could make that control frame pass for a message. `frail`: as for long_frame.
bool passes_for_a_message(const Plan& plan, const can::Frame& control, bool frail);

// These need a channel that has short identifiers.
std::uint32_t short_id(const Plan& plan, CellNo cell, int stamp);
// For a class that is not banded.
int stamp_of(const Plan& plan, const Message& message);
can::Frame short_frame(const Plan& plan, const Message& message, int stamp);

struct ShortForm {
  can::Frame frame;
  Nanos left{};  // in which it must leave its mailbox, or its stamp would be false or too coarse
};
// Nothing, if it is too late for that. Its sender was last `heard` then. Both are vehicle times.
std::optional<ShortForm> short_form(const Plan& plan, const Message& message, Nanos heard, Nanos now);
// The same frame that `arrived` here from another node, so that a relay merges with its sender's own copy.
std::optional<ShortForm> heard_form(const Plan& plan, const Message& message, Nanos arrived, Nanos now);
// A short frame can be believed only if its sender has been heard since this vehicle time. Otherwise it might
// be a whole wrap older, and replayed.
Nanos short_frame_horizon(const Plan& plan, const Message& message);

// For the next answer, since a guardian stops a frame that keeps repeating.
inline constexpr std::uint8_t kOtherSalt = 2;
// No two flipped bits turn it into another frame. `kind` is data or answer.
// `frail`: its sender may be error-passive.
can::Frame long_frame(const Plan& plan, const Message& message, Kind kind, std::uint32_t first_salt = 0,
                      bool frail = false);
// No fresh frame bears an older date: a sender moves it up, to one that is still past the deadline.
constexpr Nanos shelf_life(const ClassPlan& of_class) { return 4 * of_class.deadline; }
constexpr Nanos date_to_send(const ClassPlan& of_class, Nanos date, Nanos now) {
  return std::max(date, (now / of_class.deadline - 2) * of_class.deadline);
}

}  // namespace kestrel::protocol::core
