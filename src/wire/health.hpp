// The gates' status register, at every node: which media work.
//
// A medium's bit drops when a frame is kept that the controller did not hear over it, since it is dead, cut
// on the way, or shut out. It rises after a whole period with no such frame, and every member sends in each.
// A change interrupts the driver.
#pragma once

#include <array>
#include <utility>

#include "can/units.hpp"
#include "wire/gates.hpp"

namespace kestrel::wire {

class Health {
 public:
  using ByMedium = std::array<NodeSet, kBusCount>;

  void reset(NodeId node) {
    for (BusId medium = 0; medium < kBusCount; ++medium) {
      missed_[medium] &= ~only(node);
      down_[medium] &= ~only(node);
    }
  }

  // Returns the nodes whose register has changed.
  NodeSet on_frame(const ByMedium& missed, BitTime now, BitTime removal) {
    const bool period_ends = now >= period_ends_;
    if (period_ends) period_ends_ = now + removal * 5 / 4;
    NodeSet changed = 0;
    for (BusId medium = 0; medium < kBusCount; ++medium) {
      const NodeSet still_down = period_ends ? std::exchange(missed_[medium], 0) : down_[medium];
      missed_[medium] |= missed[medium];
      changed |= down_[medium] ^ (still_down | missed[medium]);
      down_[medium] = still_down | missed[medium];
    }
    return changed;
  }

  [[nodiscard]] BusSet working(NodeId node) const {
    return (contains(down_[0], node) ? 0 : 1) | (contains(down_[1], node) ? 0 : 2);
  }

 private:
  ByMedium missed_{};  // in this period
  ByMedium down_{};
  BitTime period_ends_ = 0;
};

}  // namespace kestrel::wire
