// The core's times on stock adapters. journal/stock-adapters.md has the measurements behind them.
#pragma once

#include "protocol/core/plan.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::deploy {

// From one frame of a node's to its next, on an idle bus: it hands a frame over only after the last one's
// echo.
Nanos round_trip(const vehicle::Vehicle& vehicle);

// The share of its adapter's time that a node's streams take, on an idle bus.
double adapter_load(const vehicle::Vehicle& vehicle, NodeId node);
// That plan's messages leave each adapter and the bus time to spare, on average and within each deadline.
bool adapters_have_room(const vehicle::Vehicle& vehicle, const protocol::core::Plan& plan);

protocol::core::Adapters adapters_of(const vehicle::Vehicle& vehicle);
Nanos stock_beat(const vehicle::Vehicle& vehicle);
// Lengthens the timeouts, which have been laid out for frames that follow each other at once.
void pace_for_stock_adapters(const vehicle::Vehicle& vehicle, protocol::core::Timing& timing);
// The first seat tells the time, and sends snapshots and refills, all through its one adapter.
void seat_idlest_first(const vehicle::Vehicle& vehicle, std::vector<NodeId>& computers);
// A life-sign may wait in its node behind a slower frame, and so miss the next beat. Each node is therefore
// called twice in the time for which it may be silent.
void lay_out_stock_slots(const vehicle::Vehicle& vehicle, protocol::core::Plan& plan);
// Of a stream's claims. A stock adapter takes no stamp back, and its frame may wait until its node is removed
// or the log has stood still. That must fit in the second half of a stamp's round.
Nanos finest_step(const vehicle::Vehicle& vehicle, const protocol::core::Timing& t,
                  const protocol::core::StreamPlan& stream);

}  // namespace kestrel::deploy
