// Seeded vehicles with stock adapters.
#pragma once

#include "campaign/vehicle_generator.hpp"

namespace kestrel::campaign {

// Any random shape, with adapters of 0.1 to 4 ms and up to 20% load.
Recipe stock_recipe(vehicle::Random& random);

// An adapter sends one frame in each round trip. This keeps each node's streams to half of that, and gives
// the classes deadlines of 30 reactions or more, in which each node can send all that it releases together.
void fit_to_stock_adapters(vehicle::Vehicle& vehicle);

}  // namespace kestrel::campaign
