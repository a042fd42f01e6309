// Every node's attachment to one bus.
#pragma once

#include <array>

#include "wire/controller.hpp"
#include "wire/mailboxes.hpp"

namespace kestrel::wire {

struct Taps {
  BusId bus = 0;
  NodeSet holding = 0;    // has a frame in a mailbox
  NodeSet connected = 0;  // switched on, and on a working cable
  NodeSet line_busy = 0;  // what its controller shows
  Nanos busy{};
  std::array<Controller, kMaxNodes> controllers{};
  std::array<Mailboxes, kMaxNodes> mailboxes{};

  void update_holding(NodeId node) {
    holding = mailboxes[node].empty() ? holding & ~only(node) : holding | only(node);
  }

  void begin_attempt(NodeId node, Nanos at) {
    mailboxes[node].begin_attempt(at);
    if (mailboxes[node].attempt().fd()) mailboxes[node].set_esi(controllers[node].passive());
  }

  [[nodiscard]] NodeSet passive(NodeSet nodes) const {
    NodeSet found = 0;
    for_each_node(nodes, [&](NodeId node) { found |= controllers[node].passive() ? only(node) : 0; });
    return found;
  }

  // Of nodes that have begun an attempt, those with the lowest arbitration key.
  [[nodiscard]] NodeSet winners(NodeSet contenders) const {
    NodeSet best = 0;
    std::uint32_t best_key = UINT32_MAX;
    for_each_node(contenders, [&](NodeId node) {
      const std::uint32_t key = mailboxes[node].attempt_key();
      if (key < best_key) best = 0;
      if (key <= best_key) best |= only(node);
      best_key = std::min(best_key, key);
    });
    return best;
  }
};

constexpr NodeId first_node(NodeSet set) { return static_cast<NodeId>(std::countr_zero(set)); }

}  // namespace kestrel::wire
