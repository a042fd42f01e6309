#include "protocol/core/codec/data.hpp"

#include "protocol/core/codec/control.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr int kLeftShift = kSaltBits + 1;
constexpr int kCountShift = kLeftShift + kLeftBits;
constexpr int kShareShift = kCountShift + kCountBits;

}  // namespace

std::uint32_t base_id(const StreamPlan& stream, int count, bool other) {
  if (!other) return stream.first_id + turn_of(stream, count);
  return stream.other_id + (stream.rides ? turn_of(stream, count) : 0);
}

LongForm LongForm::read(const can::Frame& frame) {
  return {static_cast<std::uint16_t>(low_bits(frame.id >> kCountShift, kCountBits)),
          static_cast<std::uint8_t>(low_bits(frame.id >> kLeftShift, kLeftBits)),
          (frame.id >> kSaltBits & 1) != 0, static_cast<std::uint8_t>(low_bits(frame.id, kSaltBits))};
}

can::Bytes unmask(const StreamPlan& stream, int count, int salt, const can::Bytes& data) {
  const std::uint64_t mask = mix(stream.first_id, count << kSaltBits | salt);
  return std::bit_cast<can::Bytes>(low_bits(std::bit_cast<std::uint64_t>(data) ^ mask, 8 * stream.part_size));
}

can::Frame short_frame(const StreamPlan& stream, int count, const can::Bytes& part, bool other) {
  return {
      .id = base_id(stream, count, other), .dlc = stream.part_size, .data = unmask(stream, count, 0, part)};
}

can::Frame long_frame(const StreamPlan& stream, LongForm form, const can::Bytes& part, bool other) {
  const std::uint32_t extension = stream.share << kShareShift | form.count << kCountShift |
                                  form.left << kLeftShift | (form.after_short ? 1U : 0U) << kSaltBits |
                                  form.salt;
  return {.id = base_id(stream, form.count, other) << can::kExtensionBits | extension,
          .extended = true,
          .dlc = stream.part_size,
          .data = unmask(stream, form.count, form.salt, part)};
}

std::uint8_t print_of(const can::Frame& frame) {
  const auto print =
      static_cast<std::uint8_t>((word_of(frame) + 1) * 0x9E3779B97F4A7C15U >> (64 - kPrintBits));
  return print == kUnprimed ? 1 : print;
}

std::optional<StreamId> stream_of(const Plan& plan, IdUse use, const can::Frame& frame) {
  const std::size_t share = frame.extended ? low_bits(frame.id >> kShareShift, kShareBits) : 0;
  if (use.first + share >= plan.by_priority.size()) return std::nullopt;
  const StreamId id = plan.by_priority[use.first + share];
  const StreamPlan& stream = plan.streams[id];
  const bool fits = stream.share == share && (frame.dlc == stream.part_size || is_primer(frame)) &&
                    (frame.extended || stream.short_ids > 0);
  return fits ? std::optional(id) : std::nullopt;
}

}  // namespace kestrel::protocol::core
