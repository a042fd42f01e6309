#include "protocol/core/log/report.hpp"

namespace kestrel::protocol::core {
namespace {

// A length is a count and a shift. With the highest shift the count is a floating-point number, which reaches
// across the holes between eras, and the highest of those has no end. The frame's code has its lowest bits.
constexpr int kShiftBits = 4;
constexpr int kLengthCountBits = 7;
constexpr Position kMostCount = (1 << kLengthCountBits) - 1;
constexpr int kFloating = (1 << kShiftBits) - 1;

constexpr Position length_from(Position count, int shift) {
  if (shift < kFloating) return count << shift;
  return count < kMostCount ? (8 + count % 8) << (kFloating + 3 + count / 8) : kLastPosition;
}

std::pair<Position, int> length_of(Range range, bool rounds_up) {
  const Position length = range.end - range.first;
  for (int shift = 0; shift < kFloating; ++shift) {
    const Position count = rounds_up ? ((length - 1) >> shift) + 1 : length >> shift;
    if (count <= kMostCount) return {count, shift};
  }
  Position count = 0;
  while (count < kMostCount && length_from(count, kFloating) < length) ++count;
  return {rounds_up || length_from(count, kFloating) <= length ? count : count - 1, kFloating};
}

}  // namespace

can::Frame Report::frame(const Plan& plan, std::uint32_t id, std::uint8_t salt) const {
  const auto [count, shift] = length_of(range, std::has_single_bit(without));
  const auto code = static_cast<unsigned>(low_bits(count, kCodeBits));
  can::Frame made = plan.with_code({.id = id, .dlc = 8}, code);
  BitWriter out(made.data);
  out.put(static_cast<unsigned>(Query::report), kQueryBits);
  out.put(count >> kCodeBits, kLengthCountBits - kCodeBits);
  out.put(range.first, kPositionBits);
  out.put(shift, kShiftBits);
  return with_rider(made, code, complains ? 1U << kKeptBits | kept : without, salt);
}

Report Report::read(const can::Frame& frame) {
  BitReader in(frame.data, kQueryBits);
  const Position count = in.get(kLengthCountBits - kCodeBits) << kCodeBits | code_of(frame, true);
  const Position first = in.get(kPositionBits);
  const auto shift = static_cast<int>(in.get(kShiftBits));
  const Position end = first + length_from(count, shift);
  const auto rider = static_cast<std::uint16_t>(low_bits(rider_of(frame), kKeptBits));
  Report report{.range = {first, std::min(end, kLastPosition)}, .complains = rider != rider_of(frame)};
  (report.complains ? report.kept : report.without) = rider;
  return report;
}

}  // namespace kestrel::protocol::core
