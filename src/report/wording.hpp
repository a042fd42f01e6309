// How the pages and `--why` put times, faults and views into words.
#pragma once

#include "record/events.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::report {

std::string spaced(std::string_view name);  // "life_sign" gives "life sign"
std::string span_text(Nanos span);          // "1.25 ms"
std::string instant_text(Nanos at);         // "0.329000 s"
// "link down, imu, bus a"
std::string fault_text(const vehicle::Vehicle& vehicle, const record::Fault& fault);
// Of a line that is a fault: "babble, wheel, on the segment wheels"
std::string fault_text(const vehicle::Vehicle& vehicle, const record::SegmentLine& line);
// "view of 7 nodes, without fc-a"
std::string view_text(const vehicle::Vehicle& vehicle, NodeSet members);

}  // namespace kestrel::report
