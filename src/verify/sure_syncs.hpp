// The record does not say when a computer synced what it delivered. But it has surely done so, if it is still
// delivering long after that and nothing has befallen it meanwhile.
#pragma once

#include "record/observer.hpp"
#include "verify/check_context.hpp"
#include "verify/copies.hpp"

namespace kestrel::verify {

class SureSyncs {
 public:
  explicit SureSyncs(NodeSet computers) : computers_(computers) {}

  void on_delivery(const record::Delivery& delivery, const CheckContext& context) {
    const Health& health = context.situation.health();
    const vehicle::Vehicle& vehicle = context.vehicle;
    for_each_node(delivery.nodes & computers_ & ~health.disabled & ~health.bad_disks, [&](NodeId node) {
      auto& [due, end] = waiting_[node];
      if (delivery.at < due) return;
      ends_[node] = std::max(ends_[node], std::exchange(end, delivery.first + delivery.entries.size()));
      due = delivery.at + std::max(vehicle.hardware.accept_time(), vehicle.bound.removal) +
            3 * vehicle.hardware.disk_sync;
    });
  }

  void on_fault(const record::Fault& fault) {
    using enum vehicle::FaultKind;
    if (fault.kind == omission) return;
    const NodeSet named = fault.node == kNoNode ? 0 : only(fault.node);
    if (fault.kind == disk_corrupt || fault.kind == disk_full || fault.kind == sync_fail) struck_ |= named;
    for_each_node(fault.kind == power_cycle ? ~NodeSet{0} : named, [&](NodeId node) { waiting_[node] = {}; });
    for_each_node(fault.kind == disk_corrupt ? named : disks_harmed(fault),
                  [&](NodeId node) { ends_[node] = 0; });
  }

  // `copies` are as they were before it.
  void on_inventory(const record::Holding& inventory, const Copies& copies) {
    if (contains(struck_, inventory.node)) return;
    for (const auto& [holders, alike] : copies.by_holders()) {
      if (!contains(holders.synced & ~holders.listed, inventory.node)) continue;
      for (const record::Position first : alike.firsts)
        damaged_ |= std::max(first, inventory.end) < std::min(copies.end_of(first), ends_[inventory.node]);
    }
  }

  [[nodiscard]] bool has_seen_real_damage() const { return damaged_; }
  [[nodiscard]] const record::SavedEnds& ends() const { return ends_; }

  KESTREL_SAVED_EXCEPT((computers_), waiting_, ends_, struck_, damaged_);

 private:
  NodeSet computers_;
  std::array<std::pair<Nanos, record::Position>, kMaxNodes> waiting_{};
  record::SavedEnds ends_{};
  NodeSet struck_ = 0;  // by a fault whose losses may show at any later time
  bool damaged_ = false;
};

}  // namespace kestrel::verify
