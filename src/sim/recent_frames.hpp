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

  // `reach`: how many controller events back it remembers.
  explicit RecentFrames(std::size_t reach) : ring_(reach) {}

  // Nobody need have received the frame.
  void add(const wire::Report& report) {
    const can::EventKind kind = report.event.kind;
    const bool attempt = kind == can::EventKind::received || kind == can::EventKind::send_failed;
    ring_[next_] = {attempt ? report.senders : 0, report.event.frame};
    if (++next_ == ring_.size()) next_ = 0;
    for_each_node(attempt ? report.senders : 0, [&](NodeId node) {
      Last& last = last_[node];
      const bool retry = last.count > 0 && last.frames[(last.count - 1) % kLastFrames] == report.event.frame;
      if (!retry) last.frames[last.count++ % kLastFrames] = report.event.frame;
    });
  }

  // However long ago, and in no order.
  [[nodiscard]] std::vector<can::Frame> last_of(NodeId node) const {
    const Last& last = last_[node];
    return {last.frames.begin(), last.frames.begin() + std::min(last.count, kLastFrames)};
  }

  // The newest first.
  [[nodiscard]] std::vector<can::Frame> of(NodeId node) const {
    std::vector<can::Frame> frames;
    for (std::size_t age = 1; age <= ring_.size(); ++age) {
      const Sent& sent = ring_[(next_ + ring_.size() - age) % ring_.size()];
      if (contains(sent.senders, node)) frames.push_back(sent.frame);
    }
    return frames;
  }

 private:
  struct Sent {
    NodeSet senders = 0;
    can::Frame frame;
  };

  struct Last {
    std::array<can::Frame, kLastFrames> frames{};
    std::size_t count = 0;
  };

  std::vector<Last> last_{kMaxNodes};
  std::vector<Sent> ring_;
  std::size_t next_ = 0;
};

}  // namespace kestrel::sim
