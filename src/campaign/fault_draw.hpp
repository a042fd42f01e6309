// Single random faults, from which the scenarios of a campaign are put together.
#pragma once

#include "campaign/fault_choice.hpp"
#include "vehicle/random.hpp"
#include "vehicle/scenario.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::campaign {

// What faults may do without passing the limits of the promises that always hold.
struct Targets {
  NodeSet exposed = 0;  // only these may be taken out, or cut off from the rest
  NodeSet frail = 0;    // only these disks may be harmed
  // A disk may also go back in time, or be corrupted, which it cannot tell from that.
  bool old_disks = false;

  // A restart of the whole group may find only f computers missing or on an old disk. Any fault may bring on
  // such a restart, so where old disks or spare computers could exceed that, the other computers are left be.
  static Targets draw(const vehicle::Vehicle& vehicle, NodeSet frail, bool keeps_quorum,
                      vehicle::Random& random);
};

enum class Severity : std::uint8_t {
  gentle,      // aims to stay within the vehicle's bound
  rough,       // anything, with time to recover as a rule
  relentless,  // short outages, and every node comes back
};

class FaultDraw {
 public:
  FaultDraw(const vehicle::Vehicle& vehicle, vehicle::Random& random, Severity severity, Targets targets,
            Kinds kinds = every_kind());

  // Its time is left at zero. Sets only the fields that the kind's file form has, so that the written
  // scenario is the one that ran.
  vehicle::Fault fault(vehicle::FaultKind kind, vehicle::BusChoice bus);
  // Up to f failed nodes, up to k omissions, and any trouble on `spare_bus`. All of it ends.
  std::vector<vehicle::Fault> episode_within_bound(vehicle::BusChoice spare_bus);
  vehicle::DiskFate disk_fate();
  // False for a fault that has no target, or is not of the kinds chosen.
  [[nodiscard]] bool allows(vehicle::FaultKind kind) const;
  [[nodiscard]] bool anyone_may_fail() const { return targets_.exposed == vehicle_.all_nodes(); }

  // Each doubling of length is about as likely as any other.
  Nanos span(Nanos least, Nanos most);
  Nanos outage();
  // After the last fault: long enough for a rejoin to fall due, and often for the deadlines to as well.
  Nanos recovery();
  // How far apart an episode's faults may fall.
  Nanos spread();
  Nanos within(Nanos spread);

 private:
  NodeId victim();
  NodeSet some_of(NodeSet nodes);
  int some_class();
  void fill_restart(vehicle::Fault& fault);
  void fill_crash(vehicle::Fault& fault);
  void fill_aimed(vehicle::Fault& fault);
  void fill_power_cycle(vehicle::Fault& fault);
  void fill_noise(vehicle::Fault& fault);

  const vehicle::Vehicle& vehicle_;
  vehicle::Random& random_;
  Severity severity_;
  Targets targets_;
  Kinds kinds_;
};

// Within the bound, the bus that may fail altogether. With stock adapters it is the one that is not there.
vehicle::BusChoice draw_spare_bus(const vehicle::Vehicle& vehicle, vehicle::Random& random);
// False for a fault on a bus that the vehicle lacks.
bool can_strike(const vehicle::Vehicle& vehicle, const vehicle::Fault& fault);
// A seed and a payload, and no faults yet.
vehicle::Scenario blank_scenario(vehicle::Random& random);
// When the fault is over, if it does not wait for a frame.
Nanos end_of(const vehicle::Fault& fault);

}  // namespace kestrel::campaign
