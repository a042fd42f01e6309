// Real devices on a SocketCAN interface, in place of those of a simulated segment.
#pragma once

#include "sim/simulation.hpp"
#include "socketcan/segments.hpp"

namespace kestrel::bridge {

// Adds that to whatever else attends the run. Each frame of an interface is sent on its segment, and each
// other frame of the segment is written to the interface.
sim::Attendant with_interfaces(sim::Attendant others, const socketcan::SegmentInterfaces& interfaces);

}  // namespace kestrel::bridge
