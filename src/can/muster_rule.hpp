// Which frames the gates follow with a *muster*, in which each node shows in one bit that it is alive, and
// how long that takes. wire/muster.hpp shows the bits.
#pragma once

#include <algorithm>

#include "can/any_frame.hpp"
#include "can/bits.hpp"

namespace kestrel::can {

// The same at every node.
struct MusterRule {
  static constexpr int kGroupBits = 6;
  static constexpr int kGroupSlots = 4;
  static constexpr int kLeastGroups = 4;  // fewer could not be filled with overload frames

  int slots = 0;  // up to 64. With none, there are no musters.
  // A muster follows each kept frame whose 11-bit identifier is in this range.
  std::uint32_t first_id = 0;
  std::uint32_t last_id = 0;

  [[nodiscard]] constexpr bool designates(const Header& frame) const {
    return slots > 0 && !frame.extended && frame.id >= first_id && frame.id <= last_id;
  }
  // Up to and with the last sync bit.
  [[nodiscard]] constexpr int body_bits() const {
    return std::max((slots + kGroupSlots - 1) / kGroupSlots, kLeastGroups) * kGroupBits + 2;
  }
  [[nodiscard]] constexpr int bits() const { return body_bits() + kDelimiterBits; }
  // Counted from its frame's start. It begins in the last bit of that frame's intermission.
  [[nodiscard]] static constexpr int bit_of(int slot, int frame_bits) {
    return frame_bits + kIntermissionBits - 1 + slot + (slot / kGroupSlots + 1) * (kGroupBits - kGroupSlots);
  }
  // By how much it delays the next frame.
  [[nodiscard]] constexpr int cost_bits() const { return bits() + kIntermissionBits - 1; }
  bool operator==(const MusterRule&) const = default;
};

}  // namespace kestrel::can
