// The one figure of a plan that the promises name.
#pragma once

#include "vehicle/vehicle.hpp"

namespace kestrel::deploy {

// The share of the channel that the default protocol takes without faults, beside its messages' own frames.
// `kestrel analyze` publishes it. Throws vehicle::InputError if the protocol cannot carry the vehicle.
double published_overhead(const vehicle::Vehicle& declared);

}  // namespace kestrel::deploy
