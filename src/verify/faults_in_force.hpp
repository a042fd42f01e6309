// Which injected faults are in force, and so which nodes are correct and which buses join them.
#pragma once

#include <array>
#include <vector>

#include "record/events.hpp"
#include "vehicle/vehicle.hpp"
#include "verify/crosswise.hpp"

namespace kestrel::verify {

struct Health {
  NodeSet correct = 0;
  NodeSet connected = 0;  // correct, or only misled
  NodeSet failed = 0;     // crashed, paused, cut off or bus-off on both buses: these must be removed
  NodeSet hindered = 0;   // running, but paused, cut off or misled
  NodeSet cut_off = 0;    // running, and on no segment that counts
  NodeSet disabled = 0;   // not correct, whatever the others do
  NodeSet crashed = 0;
  NodeSet leaving = 0;  // on purpose
  NodeSet babbling = 0;
  NodeSet paused = 0;
  NodeSet misled = 0;
  NodeSet answering = 0;    // computers that run, and are not paused or babbling
  NodeSet passed_over = 0;  // on the one of two crosswise segments that was not kept
  NodeSet bad_disks = 0;    // full, or failing to sync
  NodeSet full_disks = 0;
  std::uint64_t surging = 0;     // classes
  BusSet joining = 0;            // the buses that each join all correct nodes
  BusSet broken = 0;             // down or cut
  BusSet noisy = 0;              // losing over half their frames
  BusSet babbled = 0;            // with or without a guardian
  bool only_dead_buses = false;  // both are, and there is no other fault
  Nanos next_change = kNever;
  // Each node's segment, which is itself alone if it cannot use that bus.
  std::array<std::array<NodeSet, kMaxNodes>, kBusCount> segment_of{};

  KESTREL_SAVED(correct, connected, failed, hindered, cut_off, disabled, crashed, leaving, babbling, paused,
                misled, answering, passed_over, bad_disks, full_disks, surging, joining, broken, noisy,
                babbled, only_dead_buses, next_change, segment_of);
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
  // See Situation.
  void carry_over(std::span<const int> classes, NodeSet added) {
    for (record::Fault& fault : lasting_) fault.renumber_class(classes);
    crashed_ |= added;
  }
  [[nodiscard]] const std::vector<record::Fault>& lasting() const { return lasting_; }
  // Drops the faults that have ended by `now`.
  Health health_at(Nanos now);
  Crosswise& crosswise() { return crosswise_; }
  [[nodiscard]] const Crosswise& crosswise() const { return crosswise_; }
  FreeRestarts& free_restarts() { return free_restarts_; }
  [[nodiscard]] const FreeRestarts& free_restarts() const { return free_restarts_; }

  KESTREL_SAVED_EXCEPT((all_, retired_, computers_, buses_in_use_, cables_), crashed_, leaving_, wrong_plan_,
                       lasting_, crosswise_, free_restarts_);

 private:
  [[nodiscard]] std::vector<NodeSet> segments(BusId bus, NodeSet without) const;
  [[nodiscard]] NodeSet quorate_in(const std::vector<NodeSet>& segments, const Health& health) const;
  [[nodiscard]] Cuts find_cuts(const Health& health) const;
  [[nodiscard]] NodeSet under(vehicle::FaultKind kind, BusId bus) const;
  void add_lasting(Health& health) const;
  void find_correct(Nanos now, Health& health);
  [[nodiscard]] NodeSet unplugged(BusId bus) const;
  [[nodiscard]] BusSet noisy_buses() const;

  NodeSet all_;
  NodeSet retired_;
  NodeSet computers_;
  BusSet cables_;
  BusSet buses_in_use_;
  NodeSet crashed_ = 0;
  NodeSet leaving_ = 0;
  NodeSet wrong_plan_ = 0;  // to the group, these are as good as crashed
  std::vector<record::Fault> lasting_;
  Crosswise crosswise_;
  FreeRestarts free_restarts_;
};

}  // namespace kestrel::verify
