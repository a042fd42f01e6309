// What each node's own software has put on the wire lately, in this life or an earlier one, for a babbler to
// repeat. To repeat anything older would be a forgery.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "wire/report.hpp"

namespace kestrel::sim {

class RecentFrames {
 public:
  // Nobody need have received the frame. A retry is no new frame.
  void add(NodeId node, const can::Frame& frame) {
    Last& last = last_[node];
    if (last.count == 0 || last.frames[(last.count - 1) % kFrames] != frame)
      last.frames[last.count++ % kFrames] = frame;
  }

  // The newest first.
  [[nodiscard]] std::vector<can::Frame> of(NodeId node) const {
    const Last& last = last_[node];
    std::vector<can::Frame> frames;
    for (std::size_t age = 1; age <= std::min(last.count, kFrames); ++age)
      frames.push_back(last.frames[(last.count - age) % kFrames]);
    return frames;
  }

 private:
  static constexpr std::size_t kFrames = 32;

  struct Last {
    std::array<can::Frame, kFrames> frames{};
    std::size_t count = 0;
  };

  std::vector<Last> last_{kMaxNodes};
};

}  // namespace kestrel::sim
