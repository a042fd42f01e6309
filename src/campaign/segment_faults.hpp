// Seeded random faults on a vehicle's segments, their devices and their gateways.
#pragma once

#include "campaign/fault_choice.hpp"
#include "vehicle/scenario.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::campaign {

// They are drawn apart from the scenario's others, and many fall close to those. If `bounded`, each segment
// only loses as many frames as it declares.
void add_segment_faults(vehicle::Scenario& scenario, const vehicle::Vehicle& vehicle, const Kinds& kinds,
                        bool bounded, std::uint64_t seed);

}  // namespace kestrel::campaign
