// The frames that carry messages. Every payload byte is the application's, masked by the frame's count.
//
// The short form has 11 identifier bits, which give only the stream and the count modulo `short_ids`. The
// long form has 29, and is for whatever is unusual: it has the whole count, the time left and a salt. In
// either form a stream's frames fall in priority until the count comes round.
//
// Some streams have *other* identifiers too, at another rank. An urgent stream has one below the vouches, for
// a long form that a pause has held up. A stream that rides in its sender's slot has a second set beside the
// life-sign's.
//
// A *primer* is an empty frame with an urgent stream's short identifier, or one in a slot. See Machine.
#pragma once

#include <optional>

#include "protocol/core/context.hpp"

namespace kestrel::protocol::core {

inline constexpr int kShareBits = 2;
inline constexpr int kCountBits = 9;
inline constexpr int kLeftBits = 4;
inline constexpr std::uint8_t kUsualLeft = (1 << kLeftBits) - 1;  // it claims what a short form does
inline constexpr int kSaltBits = 2;
inline constexpr int kPrintBits = 6;
inline constexpr std::uint8_t kUnprimed = 0;
static_assert(kShareBits + kCountBits + kLeftBits + 1 + kSaltBits == can::kExtensionBits);

struct LongForm {
  std::uint16_t count = 0;
  std::uint8_t left = 0;     // steps to the deadline when the frame ends, at the least
  bool after_short = false;  // the short form of this frame has been offered, so a babbler could repeat it
  std::uint8_t salt = 0;

  static LongForm read(const can::Frame& frame);
};

constexpr int turn_of(const StreamPlan& stream, int count) {
  return stream.short_ids == 0 ? 0 : count % stream.short_ids;
}
// A stream's short identifiers are numbered, first its own and then those in the slot.
constexpr int places_of(const StreamPlan& stream) { return stream.short_ids * (stream.rides ? 2 : 1); }
constexpr int place_of(const StreamPlan& stream, int count, bool other) {
  return turn_of(stream, count) + (other && stream.rides ? stream.short_ids : 0);
}
// The places from here on need a primer.
constexpr int first_primed(const StreamPlan& stream) { return stream.urgent ? 0 : stream.short_ids; }
constexpr std::uint32_t primer_id(const StreamPlan& stream, int place) {
  return stream.urgent ? stream.first_id + place : stream.other_id + place - stream.short_ids;
}
std::uint32_t base_id(const StreamPlan& stream, int count, bool other);
can::Frame short_frame(const StreamPlan& stream, int count, const can::Bytes& part, bool other = false);
can::Frame long_frame(const StreamPlan& stream, LongForm form, const can::Bytes& part, bool other = false);
can::Bytes unmask(const StreamPlan& stream, int count, int salt, const can::Bytes& data);
// A few bits that tell a short frame from the one before it with the same identifier. Never kUnprimed.
std::uint8_t print_of(const can::Frame& frame);
constexpr bool is_primer(const can::Frame& frame) { return frame.dlc == 0 && !frame.extended; }
std::optional<StreamId> stream_of(const Plan& plan, IdUse use, const can::Frame& frame);

}  // namespace kestrel::protocol::core
