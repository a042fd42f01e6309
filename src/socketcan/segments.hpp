// The interfaces that stand for a vehicle's segments.
#pragma once

#include <map>
#include <span>

#include "socketcan/interface.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::socketcan {

using SegmentInterfaces = std::map<SegmentId, Interface>;

// Each word is SEGMENT=INTERFACE. Throws vehicle::InputError with the cause.
SegmentInterfaces find_segment_interfaces(const vehicle::Vehicle& vehicle,
                                          std::span<const std::string> words);

}  // namespace kestrel::socketcan
