// Nothing but a `send` submits on a stream with `ground = true`, so a search must supply that load itself.
#pragma once

#include "vehicle/scenario.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::adversary {

// With a send at each release that generated traffic would have for the scenario's seed.
vehicle::Scenario with_commands(vehicle::Scenario scenario, const vehicle::Vehicle& vehicle);
vehicle::Scenario without_commands(vehicle::Scenario scenario, const vehicle::Vehicle& vehicle);

}  // namespace kestrel::adversary
