// A seeded random cross-link, and faults on one.
#pragma once

#include "campaign/fault_choice.hpp"
#include "vehicle/scenario.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::campaign {

// From one that is slower than the bus to one that is far quicker than a disk.
void add_cross_link(vehicle::Vehicle& vehicle, std::uint64_t seed);

// They are drawn apart from the scenario's others, and many fall just as a computer comes back. None leaves
// the bound.
void add_link_faults(vehicle::Scenario& scenario, const vehicle::Vehicle& vehicle, const Kinds& kinds,
                     std::uint64_t seed);

}  // namespace kestrel::campaign
