// Which injected faults are in force, and so which nodes are correct and which buses join them.
#pragma once

#include <array>
#include <vector>

#include "record/events.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::verify {

struct Health {
  NodeSet correct = 0;
  NodeSet failed = 0;    // crashed, paused, cut off or bus-off on both buses: these must be removed
  NodeSet hindered = 0;  // running, but paused or cut off
  NodeSet disabled = 0;  // not correct, whatever the others do
  NodeSet crashed = 0;
  NodeSet leaving = 0;  // on purpose
  NodeSet babbling = 0;
  NodeSet paused = 0;
  NodeSet bad_disks = 0;      // full, or failing to sync
  std::uint64_t surging = 0;  // classes
  BusSet joining = 0;         // the buses that each join all correct nodes
  BusSet broken = 0;          // down or cut
  BusSet noisy = 0;           // losing over half their frames
  BusSet babbled = 0;         // with or without a guardian
  // For each set of buses that may be jammed, and each node: the computers that could answer it.
  std::array<std::array<NodeSet, kMaxNodes>, kBothBuses + 1> in_reach{};
};

constexpr bool majority(NodeSet nodes, NodeSet computers) {
  return 2 * std::popcount(nodes & computers) > std::popcount(computers);
}

// The nodes whose disks this line makes old or empty.
NodeSet disks_harmed(const record::Fault& fault);

class FaultsInForce {
 public:
  FaultsInForce(const vehicle::Vehicle& vehicle, BusSet buses_in_use);

  void add(const record::Fault& fault);
  void mark_running(NodeId node) { crashed_ &= ~only(node); }
  // Drops the faults that have ended by `now`.
  Health health_at(Nanos now);
  [[nodiscard]] Nanos next_end() const;

 private:
  [[nodiscard]] std::vector<NodeSet> segments(BusId bus, NodeSet able) const;
  void find_reach(Health& health) const;
  [[nodiscard]] NodeSet unplugged(BusId bus) const;
  [[nodiscard]] BusSet noisy_buses() const;

  NodeSet all_;
  NodeSet computers_;
  BusSet buses_in_use_;
  NodeSet crashed_ = 0;
  NodeSet leaving_ = 0;
  NodeSet wrong_plan_ = 0;  // to the group, these are as good as crashed
  std::vector<record::Fault> lasting_;
};

}  // namespace kestrel::verify
