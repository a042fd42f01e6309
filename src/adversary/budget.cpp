#include "adversary/budget.hpp"

#include <vector>

namespace kestrel::adversary {

using vehicle::FaultKind;

bool Budget::omits(const vehicle::Fault& fault) const {
  const bool aimed = fault.kind == FaultKind::flip || fault.kind == FaultKind::last_bit;
  return fault.kind == FaultKind::babble || (aimed && fault.bus != other() && !is_deception(fault));
}

bool Budget::fails_node(const vehicle::Fault& fault) const {
  return fault.crash_sender || (fault.node != kNoNode && fault.bus != other());
}

bool Budget::harms_other_bus(const vehicle::Fault& fault) const {
  return fault.bus == other() && fault.at >= Nanos{0} && !is_deception(fault);
}

bool Budget::covers(std::span<const record::Fault> recorded) const {
  std::vector<Nanos> times;
  for (const record::Fault& fault : recorded) {
    const bool omission = fault.kind == record::FaultKind::omission && (fault.buses & bus_bit(good_bus)) != 0;
    if (!omission && fault.kind != record::FaultKind::babble) continue;
    times.push_back(fault.at);
    if (std::ssize(times) > omissions && fault.at - times.end()[-omissions - 1] < window) return false;
  }
  return true;
}

}  // namespace kestrel::adversary
