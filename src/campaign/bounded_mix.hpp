// Seeded random scenarios that aim to keep inside a vehicle's bound, or the part of it that its [proof]
// names.
#pragma once

#include <optional>

#include "campaign/fault_choice.hpp"
#include "vehicle/random.hpp"
#include "vehicle/scenario.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::campaign {

vehicle::Proof whole_bound(const vehicle::Vehicle& vehicle);
// Those that can strike this vehicle without passing the limits.
Kinds kinds_inside(const vehicle::Vehicle& vehicle, const vehicle::Proof& limits);

// `kinds` must be among those. Only a run can tell how many frames a node spoils as it fails or comes back.
// That is drawn as one, and in the "crashes" model as none, or at k = 1 no crash could meet an omission.
vehicle::Scenario bounded_scenario(const vehicle::Vehicle& vehicle, const vehicle::Proof& limits,
                                   const Kinds& kinds, std::optional<Nanos> duration,
                                   vehicle::Random& random);
// One episode of such a scenario, with failed nodes first. Its faults keep inside wherever they are put.
std::vector<vehicle::Fault> bounded_episode(const vehicle::Vehicle& vehicle, const vehicle::Proof& limits,
                                            const Kinds& kinds, vehicle::Random& random);

}  // namespace kestrel::campaign
