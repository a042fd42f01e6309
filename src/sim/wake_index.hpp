// Which nodes must be given a turn, for an event or at a time: their Interests, inverted.
#pragma once

#include <algorithm>
#include <array>

#include "protocol/stack.hpp"
#include "wire/report.hpp"

namespace kestrel::sim {

class WakeIndex {
 public:
  WakeIndex(int nodes, Nanos loss_horizon, protocol::Rounds rounds = {}, Nanos reaction = {});

  void set(NodeId node, const protocol::Interest& interest);
  void clear(NodeId node) { set(node, {}); }
  void note_loss(NodeSet nodes, Nanos now);
  // Those that are alert for a loss, and have had none for the horizon.
  [[nodiscard]] NodeSet long_since_lossy(Nanos now) const;
  void forget_losses(NodeSet nodes) { lossy_ &= ~nodes; }
  // Until then, nodes may disagree on whether a round is under way.
  void distrust_rounds(Nanos until);

  // Returns whether some node's line has stayed busy after a frame, for an error or overload flag.
  bool on_edge(const wire::Report& edge);
  // Also begins the vigils that wait for the event.
  NodeSet woken_by(const wire::Report& report, int topic, NodeSet loaded, NodeSet addressed = ~NodeSet{0});
  [[nodiscard]] Nanos next_time();
  // Each node is named once, and then not until it is set again.
  NodeSet due(Nanos now);

 private:
  struct Keen {
    NodeSet always = 0;
    NodeSet if_loaded = 0;
    NodeSet after_loss = 0;
    NodeSet vigil = 0;
  };
  struct Timers {
    Nanos at = kNever;
    Nanos unless_held = kNever;
    Nanos vigil = kNever;

    [[nodiscard]] Nanos earliest() const { return std::min({at, unless_held, vigil}); }
  };

  void follow_round(const can::Event& event, int topic);
  void retime_vigil(NodeId node);
  void retime(NodeId node);

  int nodes_;
  Nanos loss_horizon_;
  protocol::Rounds rounds_;
  Nanos reaction_;
  Nanos closed_ = kLongAgo;
  std::array<Nanos, kBusCount> opened_{kNever, kNever};  // by the first frame since the last round closed
  Nanos held_until_ = kLongAgo;
  Nanos distrusted_until_ = kLongAgo;
  NodeSet held_ = 0;  // due as soon as the hold ends
  std::array<protocol::Interest, kMaxNodes> interests_{};
  std::array<Keen, 64> topics_{};
  std::array<NodeSet, kBusCount> buses_{};
  std::array<NodeSet, kMaxNodes> followers_{};  // by sender
  NodeSet sent_ = 0;
  NodeSet errors_ = 0;
  NodeSet thought_loaded_ = 0;  // by their stacks alone
  NodeSet vigilant_ = 0;
  std::array<NodeSet, kBusCount> line_busy_{};
  std::array<std::array<Nanos, kBusCount>, kMaxNodes> idle_since_{};
  NodeSet lossy_ = 0;
  std::array<Nanos, kMaxNodes> lossy_until_{};
  std::array<Timers, kMaxNodes> timers_{};
  std::array<Nanos, kMaxNodes> times_{};  // the earliest of each node's timers
  Nanos earliest_ = kNever;
  bool earliest_stale_ = false;
};

}  // namespace kestrel::sim
