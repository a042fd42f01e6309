// Follows which life each node is in.
#pragma once

#include "record/observer.hpp"

namespace kestrel::record {

struct LifeCounter final : Observer {
  explicit LifeCounter(NodeSet first_nodes) {
    for_each_node(first_nodes, [&](NodeId node) { begun[node] = 1; });
  }
  void on_checkpoint(const Checkpoint& checkpoint) override {
    named = checkpoint.lives;
    begun = checkpoint.begun;
  }
  void on_life(Nanos /*at*/, NodeId node, std::uint32_t life) override {
    named[node] = life;
    begun[node] = std::max(begun[node], life);
  }
  // A life can end before its first line.
  void on_fault(const Fault& fault) override {
    if (fault.kind == FaultKind::restart && fault.node != kNoNode) ++begun[fault.node];
  }

  Lives named{};
  Lives begun{};
};

}  // namespace kestrel::record
