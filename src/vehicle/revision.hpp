// Carrying a log over from one vehicle file to the next.
#pragma once

#include "vehicle/vehicle.hpp"

namespace kestrel::vehicle {

// `next`, numbered so that every entry that `earlier` logged keeps its meaning. Nodes and streams are matched
// by name and keep their places, those that are gone are retired, and new ones come last. Throws InputError,
// with the reason, for a change that cannot be carried over.
Vehicle carry_over(const Vehicle& earlier, const Vehicle& next);

// As it is laid out on the bus. A retired stream keeps its name and size, for the log, and next to no load.
Vehicle without_retired_load(Vehicle vehicle);
// The streams as the latest file lists them, which settles ties in priority.
std::vector<StreamId> by_rank(const Vehicle& vehicle);
// Likewise those nodes, which settles who vouches first, and ties among the slots.
std::vector<NodeId> by_rank(const Vehicle& vehicle, NodeSet nodes);

}  // namespace kestrel::vehicle
