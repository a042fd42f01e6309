#include "socketcan/segments.hpp"

#include <fmt/format.h>

#include "vehicle/input_error.hpp"

namespace kestrel::socketcan {

SegmentInterfaces find_segment_interfaces(const vehicle::Vehicle& vehicle,
                                          std::span<const std::string> words) {
  SegmentInterfaces found;
  for (const std::string& word : words) {
    const auto wrong = [&](std::string_view cause) {
      return vehicle::InputError(fmt::format("--segment {}: {}", word, cause));
    };
    const std::size_t equals = word.find('=');
    if (equals == std::string::npos) throw wrong("give SEGMENT=INTERFACE, as in wheels=can1");
    const std::optional<SegmentId> id = vehicle.find_segment(word.substr(0, equals));
    if (!id) throw wrong(vehicle.name + " has no segment of that name");
    const Interface interface = find_interface(word.substr(equals + 1));
    const int bitrate = vehicle.segments[*id].bitrate;
    if (interface.bitrate && static_cast<int>(*interface.bitrate) != bitrate)
      throw wrong(
          fmt::format("the interface runs at {} bit/s, but the segment at {}", *interface.bitrate, bitrate));
    for (const auto& [other_id, other] : found) {
      if (other_id == *id || other.index == interface.index)
        throw wrong("the segment or the interface is named twice");
    }
    found[*id] = interface;
  }
  return found;
}

}  // namespace kestrel::socketcan
