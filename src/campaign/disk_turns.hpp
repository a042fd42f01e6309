// Scenarios that replace more than f disks, a few at a time.
#pragma once

#include <optional>

#include "sim/simulation.hpp"
#include "vehicle/random.hpp"

namespace kestrel::campaign {

// What a rehearsal without faults leaves idle, summed over both buses: 0 to 2.
double spare_capacity(sim::Job job, const deploy::Deployment* deployment = nullptr);

// How long the spare capacity needs for the log of the vehicle's first `age`, at one 29-bit frame an entry.
Nanos refill_time(const vehicle::Vehicle& vehicle, Nanos age, double spare);

// Each turn harms up to f disks, soon after those of the turn before could have been refilled. Faults that
// strike during a refill put the next turn off. Empty if there is no time to harm more than f.
std::optional<vehicle::Scenario> disks_in_turn(const vehicle::Vehicle& vehicle, double spare,
                                               std::optional<Nanos> duration, vehicle::Random& random);

}  // namespace kestrel::campaign
