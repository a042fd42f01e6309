// Computers that were misled, or missed a frame that others kept, and when that excuses a restart.
#pragma once

#include <array>

#include "verify/faults_in_force.hpp"

namespace kestrel::verify {

class Behind {
 public:
  explicit Behind(const vehicle::Vehicle& vehicle);

  // Call whenever the health may have changed. Returns when it must be called again.
  Nanos follow(Nanos now, const Health& health);
  // A frame that some receiver kept, at its end. Without any, as in a bare history, a cut is taken to miss a
  // frame at once, and a pause to overflow the queue as soon as it could.
  void on_frame(Nanos start, Nanos end, NodeSet senders);
  void on_wire_known() { wire_known_ = true; }
  void on_joined(NodeSet nodes) { nodes_ &= ~nodes; }
  // Returns whether any of them has now caught up.
  bool on_delivery(NodeSet nodes, Nanos submitted);

  [[nodiscard]] NodeSet nodes() const { return nodes_; }
  // Whether the next frame could add to those.
  [[nodiscard]] bool watching() const { return ((deaf_ | paused_) & ~nodes_) != 0; }
  [[nodiscard]] bool excuses_restart(NodeSet failed) const;

  KESTREL_SAVED_EXCEPT((computers_, rx_queue_, soonest_overflow_), wire_known_, nodes_, deaf_, paused_,
                       crashed_, of_);

 private:
  struct Computer {
    Nanos fell_at{};
    Nanos missed_at{};  // the last frame
    Nanos expires{};
    Nanos deaf_until{};
    NodeSet hears = 0;  // while it is cut off
    Nanos paused_at{};
    int queued = 0;
    Nanos faulty_since = kNever;
    Nanos failed_at = kLongAgo;  // its last crash, or the start of its last fault of over 3 ms

    KESTREL_SAVED(fell_at, missed_at, expires, deaf_until, hears, paused_at, queued, faulty_since, failed_at);
  };

  void fall(NodeId node, Nanos at);
  Nanos follow_misses(NodeId node, Nanos now, const Health& health);
  Nanos follow_failures(NodeId node, Nanos now, const Health& health);

  NodeSet computers_;
  int rx_queue_;
  Nanos soonest_overflow_;
  bool wire_known_ = false;
  NodeSet nodes_ = 0;
  NodeSet deaf_ = 0;  // cut off, now or since the last frame began
  NodeSet paused_ = 0;
  NodeSet crashed_ = 0;
  std::array<Computer, kMaxNodes> of_{};
};

}  // namespace kestrel::verify
