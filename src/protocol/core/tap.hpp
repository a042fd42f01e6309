// A node that only listens, and is told every confirmed entry although it is no member. It cannot plead, so
// after a loss it waits for a snapshot that some other node has asked for.
#pragma once

#include "protocol/core/node.hpp"

namespace kestrel::protocol::core {

class Tap : public Node {
 public:
  using Node::Node;

 protected:
  ~Tap() = default;

 private:
  void after_entries(Position first, std::span<const Entry> entries) final {
    context_.ports.listener.on_deliver(first, entries);
  }
  void after_loss() final { context_.ports.listener.on_excluded(); }
  // Only other vouches or a founding make it give up its log.
  [[nodiscard]] Nanos stalls_at() const final { return kNever; }
  [[nodiscard]] Nanos gives_up_at() const final { return chain_.hopeless() ? Node::gives_up_at() : kNever; }
};

}  // namespace kestrel::protocol::core
