// The gates' status register, at every node: which media work.
//
// A medium's bit drops when a frame is kept that the controller did not hear over it, since it is dead, cut
// on the way, or shut out, or when it has spoilt several frames of one sender in a row. It rises once the
// node has heard every frame over it, unspoilt, for a period in which every member sends. A change interrupts
// the driver.
#pragma once

#include <algorithm>
#include <array>

#include "can/units.hpp"
#include "wire/gates.hpp"

namespace kestrel::wire {

class Health {
 public:
  using ByMedium = std::array<NodeSet, kBusCount>;

  void reset(NodeId node) {
    for (Medium& medium : media_) medium.down &= ~only(node);
  }

  // `keepers` have kept a frame, which was wrong on the media `spoilt`. Returns those whose register changed.
  NodeSet on_frame(NodeId sender, NodeSet keepers, const ByMedium& missed, BusSet spoilt, BitTime now,
                   BitTime removal) {
    NodeSet changed = 0;
    for (BusId bus = 0; bus < kBusCount; ++bus) {
      Medium& medium = media_[bus];
      const NodeSet before = medium.down;
      const NodeSet wrong = contains(spoilt, bus) ? keepers : missed[bus];
      int& in_a_row = medium.spoilt_in_a_row[sender];
      in_a_row = contains(spoilt, bus) ? std::min(in_a_row + 1, kMostSpoilt) : 0;
      if ((before | wrong | in_a_row) == 0) continue;
      medium.down |= in_a_row == kMostSpoilt ? keepers : missed[bus];
      medium.on_trial &= ~wrong;
      for_each_node(before & keepers & ~wrong, [&](NodeId node) {
        Trial& trial = medium.trials[node];
        // A group is never silent for so long, so the node was cut off, and knows nothing of that time.
        if (!contains(medium.on_trial, node) || now > trial.heard_at + removal) trial.began_at = now;
        trial.heard_at = now;
        medium.on_trial |= only(node);
        if (now >= trial.began_at + removal * 5 / 4) medium.down &= ~only(node);
      });
      changed |= before ^ medium.down;
    }
    return changed;
  }

  [[nodiscard]] BusSet working(NodeId node) const {
    return (contains(media_[0].down, node) ? 0 : 1) | (contains(media_[1].down, node) ? 0 : 2);
  }

 private:
  static constexpr int kMostSpoilt = 4;  // which rare noise does not reach

  struct Trial {
    BitTime began_at = 0;
    BitTime heard_at = 0;
  };
  struct Medium {
    NodeSet down = 0;
    NodeSet on_trial = 0;  // the last frame that they kept came over it
    std::array<Trial, kMaxNodes> trials{};
    std::array<int, kMaxNodes> spoilt_in_a_row{};  // by sender
  };

  std::array<Medium, kBusCount> media_{};
};

}  // namespace kestrel::wire
