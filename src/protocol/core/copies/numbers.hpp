// Numbers in few bits, for the frames that repair the disks: a width, and then all but the highest bit.
#pragma once

#include "protocol/core/codec/bits.hpp"
#include "protocol/core/codec/hash.hpp"
#include "protocol/core/plan.hpp"

namespace kestrel::protocol::core {

inline constexpr int kShortWidthBits = 5;
// Every era but the first begins at a random place within so many bits.
inline constexpr int kUsualOffsetBits = kEraShift - 2;

constexpr int tail_bits(Position number) { return std::max(static_cast<int>(std::bit_width(number)) - 1, 0); }

inline void put_short(BitWriter& out, Position number) {
  out.put(std::bit_width(number), kShortWidthBits);
  out.put(number, tail_bits(number));
}

inline Position get_short(BitReader& in) {
  const auto width = static_cast<int>(in.get(kShortWidthBits));
  return width == 0 ? 0 : Position{1} << (width - 1) | in.get(width - 1);
}

// Two bits say whether it is in the first era, near the start of a later one, anywhere in one, or too far for
// any of those. So it takes at most kPositionBits + 2.
inline void put_short_position(BitWriter& out, Position position) {
  const Position era = position >> kEraShift;
  const Position offset = low_bits(position, kEraShift);
  const int form = era == 0 ? 0 : era >> 16 != 0 ? 3 : offset >> kUsualOffsetBits == 0 ? 1 : 2;
  out.put(form, 2);
  if (form == 0) return put_short(out, offset);
  if (form == 3) return out.put(position, kPositionBits);
  out.put(tail_bits(era), 4);
  out.put(era, tail_bits(era));
  out.put(offset, form == 1 ? kUsualOffsetBits : kEraShift);
}

inline Position get_short_position(BitReader& in) {
  const std::uint64_t form = in.get(2);
  if (form == 0) return get_short(in);
  if (form == 3) return in.get(kPositionBits);
  const auto tail = static_cast<int>(in.get(4));
  const Position era = Position{1} << tail | in.get(tail);
  return era << kEraShift | in.get(form == 1 ? kUsualOffsetBits : kEraShift);
}

}  // namespace kestrel::protocol::core
