// The time after a node's fault in which it may still be removed, and the part of it that has no deadlines.
#pragma once

#include <array>

#include "can/units.hpp"
#include "record/saved.hpp"

namespace kestrel::verify {

class Grace {
 public:
  explicit Grace(Nanos length) : length_(length) {}

  // Returns when a grace next runs out, at which time it must be called again.
  Nanos follow(Nanos now, NodeSet faulty);
  // These nodes have delivered a message of the most urgent class on time.
  void on_urgent_delivery(NodeSet nodes, Nanos submitted);

  [[nodiscard]] NodeSet removable() const { return removable_; }
  [[nodiscard]] NodeSet catching_up() const { return catching_up_; }

  KESTREL_SAVED_EXCEPT((length_), faulty_, removable_, catching_up_, recovered_at_);

 private:
  Nanos length_;
  NodeSet faulty_ = 0;
  NodeSet removable_ = 0;
  NodeSet catching_up_ = 0;
  std::array<Nanos, kMaxNodes> recovered_at_{};
};

}  // namespace kestrel::verify
