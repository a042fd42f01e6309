// The parts of a vehicle file that describe plain devices. Internal to vehicle/.
#pragma once

#include "vehicle/toml_table.hpp"

namespace kestrel::vehicle {

// Call once the vehicle has its nodes.
void read_segments(Vehicle& vehicle, const TomlTable& root);

// If the table's stream comes from a device or goes to a segment, that segment.
std::optional<SegmentId> segment_of(const Vehicle& vehicle, const TomlTable& stream);
// Adds such a stream to the vehicle and to its segment, with a copy for the second gateway if it needs one.
void add_plain_stream(Vehicle& vehicle, SegmentId id, Stream stream, const TomlTable& table);
// Adds each gateway's stream of reports on each of its segments, once those have all their mappings.
void add_report_streams(Vehicle& vehicle);

// Its table, and those of its devices.
std::string to_toml(const Segment& segment, const Vehicle& vehicle);
// The keys that only a plain stream has.
std::string to_toml(const Mapping& mapping, const Vehicle& vehicle);

}  // namespace kestrel::vehicle
