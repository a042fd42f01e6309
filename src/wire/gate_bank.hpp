// Every node's gates. In a disturbed frame most nodes only listen, and their gates go through the same
// states. Such *twins* are clocked as one, until they read different levels.
#pragma once

#include <array>
#include <numeric>

#include "wire/gates.hpp"
#include "wire/taps.hpp"

namespace kestrel::wire {

class GateBank {
 public:
  GateBank() {
    std::iota(head_.begin(), head_.end(), NodeId{0});
    for (NodeId node = 0; node < kMaxNodes; ++node) twins_[node] = only(node);
  }

  // Its slot and seat may be a twin's. But gates have no twins while those matter.
  const Gates& operator[](NodeId node) const { return gates_[head_[node]]; }
  // To change one node's.
  Gates& own(NodeId node) {
    if (twins_[head_[node]] != only(node)) part(head_[node], only(node));
    return gates_[node];
  }

  // The first of each set of twins stands for them all.
  [[nodiscard]] NodeSet heads() const { return heads_; }
  [[nodiscard]] NodeSet twins(NodeId head) const { return twins_[head]; }
  Gates& shared(NodeId head) { return gates_[head]; }

  // None of `some` is then the twin of a node that is not among them.
  void keep_apart(NodeSet some) {
    for_each_node(shared_, [&](NodeId head) {
      if (const NodeSet these = twins_[head] & some; these != 0 && these != twins_[head]) part(head, these);
    });
  }
  void part_all(NodeSet nodes) {
    for_each_node(nodes, [this](NodeId node) { own(node); });
  }
  // At each bit. Now and then it looks for new twins among those.
  void pair_up(NodeSet nodes) {
    if (++bits_ < next_look_) return;
    constexpr int kMostTried = 6;
    std::array<NodeId, kMostTried> tried{};  // the last that had no earlier twin
    int count = 0;
    bool found = false;
    for_each_node(heads_ & nodes, [&](NodeId node) {
      if (gates_[node].answers_for_itself()) return;
      for (int i = 0; i < std::min(count, kMostTried); ++i) {
        if (!(gates_[tried[i]] == gates_[node])) continue;
        found = true;
        return join(tried[i], node);
      }
      tried[count < kMostTried ? count : kMostTried - 1 - count % 2] = node;
      ++count;
    });
    pause_ = found ? kShortestPause : std::min(2 * pause_, kLongestPause);
    next_look_ = bits_ + pause_;
  }
  // They are about to be clocked again, after a leap.
  void look_soon() { next_look_ = bits_; }

 private:
  static constexpr int kShortestPause = 16;
  static constexpr int kLongestPause = 128;

  void join(NodeId head, NodeId other) {
    for_each_node(twins_[other], [&](NodeId node) { head_[node] = head; });
    twins_[head] |= twins_[other];
    heads_ &= ~only(other);
    shared_ = (shared_ | only(head)) & ~only(other);
  }
  void part(NodeId head, NodeSet some) {
    const NodeSet leaving = contains(some, head) ? twins_[head] & ~some : some;
    const NodeId first = first_node(leaving);
    gates_[first].take_state(gates_[head]);
    for_each_node(leaving, [&](NodeId node) { head_[node] = first; });
    twins_[first] = leaving;
    twins_[head] &= ~leaving;
    heads_ |= only(first);
    for (const NodeId one : {head, first})
      shared_ = twins_[one] != only(one) ? shared_ | only(one) : shared_ & ~only(one);
  }

  std::array<Gates, kMaxNodes> gates_{};  // only a head's are up to date
  std::array<NodeId, kMaxNodes> head_{};
  std::array<NodeSet, kMaxNodes> twins_{};  // of a head, and itself
  NodeSet heads_ = ~NodeSet{0};
  NodeSet shared_ = 0;  // the heads that have twins
  std::int64_t bits_ = 0;
  std::int64_t next_look_ = 0;
  int pause_ = kShortestPause;
};

}  // namespace kestrel::wire
