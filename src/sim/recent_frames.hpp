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
  void add(NodeId node, can::FrameView frame) {
    Newest& newest = newest_[node];
    if (newest.count == 0 || newest.frame.view() != frame) {
      newest.frame = frame;
      frames_[node][newest.count++ % kFrames] = frame;
    }
  }

  // The newest first.
  [[nodiscard]] std::vector<can::AnyFrame> of(NodeId node) const {
    const std::size_t count = newest_[node].count;
    std::vector<can::AnyFrame> frames;
    for (std::size_t age = 1; age <= std::min(count, kFrames); ++age)
      frames.push_back(frames_[node][(count - age) % kFrames]);
    return frames;
  }

 private:
  static constexpr std::size_t kFrames = 32;

  // Apart, so that it stays in the cache.
  struct Newest {
    can::AnyFrame frame;
    std::size_t count = 0;
  };

  std::array<Newest, kMaxNodes> newest_{};
  std::vector<std::array<can::AnyFrame, kFrames>> frames_{kMaxNodes};
};

}  // namespace kestrel::sim
