// What each node has put on the wire lately, in this life or an earlier one, for a babbler to repeat.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "wire/report.hpp"

namespace kestrel::sim {

class RecentFrames {
 public:
  static constexpr std::size_t kLastFrames = 32;  // to repeat an older one would be a forgery

  // Nobody need have received the frame.
  void add(const wire::Report& report) {
    const can::EventKind kind = report.event.kind;
    const bool attempt = kind == can::EventKind::received || kind == can::EventKind::send_failed;
    for_each_node(attempt ? report.senders : 0, [&](NodeId node) {
      Last& last = last_[node];
      const bool retry = last.count > 0 && last.frames[(last.count - 1) % kLastFrames] == report.event.frame;
      if (!retry) last.frames[last.count++ % kLastFrames] = report.event.frame;
    });
  }

  // However long ago, and the newest first.
  [[nodiscard]] std::vector<can::Frame> last_of(NodeId node) const {
    const Last& last = last_[node];
    std::vector<can::Frame> frames;
    for (std::size_t age = 1; age <= std::min(last.count, kLastFrames); ++age)
      frames.push_back(last.frames[(last.count - age) % kLastFrames]);
    return frames;
  }

 private:
  struct Last {
    std::array<can::Frame, kLastFrames> frames{};
    std::size_t count = 0;
  };

  std::vector<Last> last_{kMaxNodes};
};

}  // namespace kestrel::sim
