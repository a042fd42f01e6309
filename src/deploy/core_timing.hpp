// Derives the default protocol's timers from a vehicle.
#pragma once

#include <vector>

#include "protocol/core/plan.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::deploy {

// An urgent message starts a round of its own.
bool is_urgent_class(const vehicle::Vehicle& vehicle, int class_index);
// Whether `other` is always released within a frame of `stream`.
bool goes_with(const vehicle::Vehicle& vehicle, const vehicle::Stream& stream, const vehicle::Stream& other);
protocol::core::Timing core_timing(const vehicle::Vehicle& vehicle);
// A node that speaks often anyway is missed sooner than the quietest.
Nanos life_sign_period(const vehicle::Vehicle& vehicle, const protocol::core::Timing& timing, NodeId node);
// Their times. The layout fills in the rest.
std::vector<protocol::core::ClassPlan> core_classes(const vehicle::Vehicle& vehicle,
                                                    const protocol::core::Timing& timing);
std::vector<protocol::core::Tick> core_ticks(const vehicle::Vehicle& vehicle);
Nanos mean_round_gap(const vehicle::Vehicle& vehicle, const protocol::core::Timing& timing);

}  // namespace kestrel::deploy
