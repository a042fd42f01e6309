#include "report/incidents.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::report {
namespace {

using vehicle::FaultKind;

bool ends(const record::Fault& fault, const record::Fault& earlier) {
  const bool of_software = earlier.kind == FaultKind::pause || earlier.kind == FaultKind::babble ||
                           earlier.kind == FaultKind::wrong_plan;
  switch (fault.kind) {
    case FaultKind::resume:
      return fault.node == kNoNode || (earlier.kind == FaultKind::pause && earlier.node == fault.node);
    case FaultKind::crash:
      return of_software && earlier.node == fault.node;
    case FaultKind::power_cycle:
      return of_software;
    default:
      return fault.repairs(earlier);
  }
}

}  // namespace

bool Incidents::has_room(std::size_t used) {
  shortened |= used >= most_;
  return used < most_;
}

void Incidents::leave(NodeSet nodes, Nanos at) {
  for_each_node(nodes & present_, [&](NodeId node) {
    if (!has_room(absences.size())) return;
    absences.push_back({node, at});
    open_[node] = absences.size();
  });
  present_ &= ~nodes;
}

// What was open is known to have lasted only as far as the record went.
void Incidents::on_checkpoint(const record::Checkpoint& checkpoint) {
  for (const std::size_t index : std::exchange(in_force_, {}))
    faults[index].until = std::min(faults[index].until, reached_);
  for (const std::size_t open : std::exchange(open_, {})) {
    if (open != 0) absences[open - 1].to = reached_;
  }
  for (const record::Fault& fault : checkpoint.faults) on_fault(fault);
  present_ = checkpoint.vehicle->all_nodes() & ~checkpoint.vehicle->retired_nodes();
  leave(~checkpoint.view, checkpoint.at);
}

void Incidents::on_event(const record::Event& event) {
  if (event.kind == record::EventKind::excluded) leave(only(event.node), event.at);
}

void Incidents::on_delivery(const record::Delivery& delivery) {
  for (const record::HistoryEntry& entry : delivery.entries) {
    if (!entry.is_view()) continue;
    const NodeSet members = entry.members();
    if ((views.empty() || views.back().second != members) && has_room(views.size()))
      views.emplace_back(delivery.at, members);
    for_each_node(delivery.nodes & members & ~present_, [&](NodeId node) {
      if (open_[node] != 0) absences[std::exchange(open_[node], 0) - 1].to = delivery.at;
    });
    present_ |= delivery.nodes & members;
  }
}

void Incidents::on_fault(const record::Fault& fault) {
  if (fault.kind == FaultKind::power_cycle) leave(present_, fault.at);
  if (fault.kind == FaultKind::crash && fault.node != kNoNode) leave(only(fault.node), fault.at);
  std::erase_if(in_force_, [&](std::size_t index) {
    record::Fault& earlier = faults[index];
    if (ends(fault, earlier)) earlier.until = std::min(earlier.until, fault.at);
    return earlier.until <= fault.at;
  });
  if (fault.kind == FaultKind::repair) return;
  // Omissions have their own allowance, so that a storm of them cannot crowd out the rest.
  const bool omission = fault.kind == FaultKind::omission;
  if (!has_room(omission ? omissions_ : faults.size() - omissions_)) return;
  if (lasts(fault.kind) || fault.kind == FaultKind::driven_off) in_force_.push_back(faults.size());
  faults.push_back(fault);
  omissions_ += omission ? 1 : 0;
}

}  // namespace kestrel::report
