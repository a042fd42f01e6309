// What one node has read in a muster: see muster.hpp.
#pragma once

#include <array>
#include <cstdint>

#include "can/units.hpp"

namespace kestrel::wire {

using SlotSet = std::uint64_t;  // bit i is slot i

struct MusterResult {
  BusSet sound = 0;                           // the media on which every guard and sync bit was right
  std::array<SlotSet, kBusCount> answered{};  // on each of those

  // Those that answered on every sound medium, so that one bad medium cannot speak for a dead node.
  [[nodiscard]] SlotSet present() const {
    return sound == kBothBuses ? answered[0] & answered[1] : answered[0] | answered[1];
  }
  bool operator==(const MusterResult&) const = default;
};

}  // namespace kestrel::wire
