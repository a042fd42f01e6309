// Lets nodes of the bus's own process hear the log ahead of their turns, in time that a thread would
// otherwise spend waiting. A node does the same whenever it hears an event, so its turn then finds little
// left to do.
#pragma once

#include "link/crew.hpp"
#include "node/software.hpp"

namespace kestrel::link {

// For one thread. It feeds the nodes that have had their last turn from it.
class Feeder {
 public:
  Feeder(const Horizon& horizon, node::EventRing log, NodeSet computers)
      : horizon_(&horizon), log_(log), computers_(computers) {}

  node::Reply take_turn(NodeId node, node::Software& software, const node::Turn& turn);
  // One node, for about a microsecond. False if none is behind.
  bool feed() { return feed(~NodeSet{0}); }
  // Likewise, from within a computer's wait for its disk.
  bool feed_diskless() { return feed(~computers_); }

 private:
  bool feed(NodeSet among);
  void look_at_horizon();

  const Horizon* horizon_;
  node::EventRing log_;
  NodeSet computers_;
  std::uint64_t end_ = 0;  // the horizon, at the last look
  NodeSet following_ = 0;  // they have had a turn here, and will have another
  NodeSet urgent_ = 0;     // of those: they will soon wake, and have not heard all
  NodeSet behind_ = 0;     // by a whole run
  NodeId last_fed_ = 0;
  std::array<node::Software*, kMaxNodes> software_{};
  std::array<std::uint64_t, kMaxNodes> cursors_{};
  std::array<Nanos, kMaxNodes> wakes_{};
};

}  // namespace kestrel::link
