#include "verify/grace.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::verify {

Nanos Grace::follow(Nanos now, NodeSet faulty) {
  const NodeSet recovered = std::exchange(faulty_, faulty) & ~faulty;
  for_each_node(recovered, [&](NodeId node) { recovered_at_[node] = now; });
  removable_ = (removable_ | recovered) & ~faulty;
  Nanos next = kNever;
  for_each_node(removable_, [&](NodeId node) {
    const Nanos ends = recovered_at_[node] + length_;
    if (ends <= now) {
      removable_ &= ~only(node);
    } else {
      next = std::min(next, ends);
    }
  });
  catching_up_ = (catching_up_ | recovered) & removable_;
  return next;
}

void Grace::on_urgent_delivery(NodeSet nodes, Nanos submitted) {
  for_each_node(nodes & catching_up_, [&](NodeId node) {
    if (submitted >= recovered_at_[node]) catching_up_ &= ~only(node);
  });
}

}  // namespace kestrel::verify
