// CANELy's site membership: life-signs, failure detection agreement (FDA) and reception history agreement
// (RHA).
#pragma once

#include "protocol/canely/identifier.hpp"
#include "protocol/canely/outbox.hpp"

namespace kestrel::protocol::canely {

class Membership {
 public:
  Membership(const Config& config, NodeId self, Outbox& outbox)
      : config_(config), self_(self), outbox_(outbox) {}

  // Forgets the group. The node stays silent until the others must have removed it, and then asks to join.
  void restart(Nanos now);
  // Every frame on the bus, the node's own included.
  void on_frame(Nanos at, const can::Frame& frame, bool sent);
  void on_timer(Nanos now);

  [[nodiscard]] Nanos next_timer() const;
  // Empty while this node is not a member.
  [[nodiscard]] NodeSet view() const { return state_.view; }
  // A joiner does not learn who has joined with it, so all the others count as having been there before.
  [[nodiscard]] NodeSet elders() const { return state_.founder ? 0 : state_.view & ~only(self_); }
  // The nodes that the round under way may admit.
  [[nodiscard]] NodeSet entrants() const { return state_.round ? state_.round->vector & ~state_.view : 0; }

 private:
  // One run of RHA: the vector only shrinks, by intersection, until the timer ends the round.
  struct Round {
    NodeSet vector = 0;
    Nanos ends = kNever;  // set by the first vector on the bus
    int copies = 0;       // seen of this very vector
    bool voting = false;  // a node that joins a running group only listens
    NodeSet failed = 0;   // since it began
  };

  struct State {
    NodeSet view = 0;
    NodeSet joiners = 0;
    NodeSet suspects = 0;  // a failure-sign has been requested
    Nanos group_heard = kLongAgo;
    Nanos announce_at = kNever;  // a life-sign, or a request to join
    Nanos cycle_ends = kNever;
    Nanos check_at = kNever;  // no member's silence can be too long before this
    std::optional<Round> round;
    bool founder = false;
  };

  void on_life_sign(Nanos at, NodeId node);
  void on_failure_sign(Nanos at, NodeId node);
  void on_join(Nanos at, NodeId node);
  void on_vector(Nanos at, NodeId sender, NodeSet vector);
  void request_failure_sign(NodeId node);
  void check_silences(Nanos now);
  void announce(Nanos now);
  void begin_round(Nanos now);
  void send_vector();
  void end_round(Nanos now);
  void cancel(Type type, std::optional<NodeId> subject = {});

  const Config& config_;
  NodeId self_;
  Outbox& outbox_;
  State state_;
  std::array<Nanos, kMaxNodes> heard_{};
  std::array<std::uint8_t, kMaxNodes> failure_signs_{};  // copies seen
};

}  // namespace kestrel::protocol::canely
