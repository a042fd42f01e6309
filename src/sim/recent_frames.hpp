// What each node has put on the wire lately, in this life or an earlier one, for a babbler to repeat.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "wire/report.hpp"

namespace kestrel::sim {

class RecentFrames {
 public:
  // `reach`: how many controller events back it remembers.
  explicit RecentFrames(std::uint64_t reach) : reach_(reach) {}

  // Nobody need have received the frame.
  void add(const wire::Report& report) {
    ++events_;
    const can::EventKind kind = report.event.kind;
    if (kind != can::EventKind::received && kind != can::EventKind::send_failed) return;
    for_each_node(report.senders, [&](NodeId node) {
      std::deque<Sent>& sent = sent_[node];
      sent.push_back({events_, report.event.frame});
      while (!recent(sent.front())) sent.pop_front();
    });
  }

  // The newest first.
  [[nodiscard]] std::vector<can::Frame> of(NodeId node) const {
    std::vector<can::Frame> frames;
    for (auto sent = sent_[node].rbegin(); sent != sent_[node].rend() && recent(*sent); ++sent)
      frames.push_back(sent->frame);
    return frames;
  }

 private:
  struct Sent {
    std::uint64_t event = 0;
    can::Frame frame;
  };

  [[nodiscard]] bool recent(const Sent& sent) const { return events_ - sent.event < reach_; }

  std::uint64_t reach_;
  std::uint64_t events_ = 0;
  std::array<std::deque<Sent>, kMaxNodes> sent_;
};

}  // namespace kestrel::sim
