// Seeded random scenarios.
#pragma once

#include <optional>

#include "campaign/fault_choice.hpp"
#include "vehicle/random.hpp"
#include "vehicle/scenario.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::campaign {

// Faults come in episodes, packed closely enough to meet inside one delivery, one removal or one restart.
// About half the scenarios aim to stay within the vehicle's bound; the checker decides where they really do.
// A relentless one is all beyond the bound, with many short episodes and no time to recover between them.
// Each harms at most f disks, and keeps to the other limits of the promises that always hold.
vehicle::Scenario random_scenario(const vehicle::Vehicle& vehicle, std::optional<Nanos> duration,
                                  vehicle::Random& random, bool relentless = false);
// Like those beyond the bound, but only of these kinds.
vehicle::Scenario scenario_of_kinds(const vehicle::Vehicle& vehicle, const Kinds& kinds,
                                    std::optional<Nanos> duration, vehicle::Random& random, bool relentless);

}  // namespace kestrel::campaign
