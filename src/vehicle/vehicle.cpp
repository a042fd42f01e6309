#include "vehicle/vehicle.hpp"

#include <algorithm>

#include "can/frame.hpp"

namespace kestrel::vehicle {

NodeSet Vehicle::all_nodes() const {
  return nodes.size() >= kMaxNodes ? ~NodeSet{0} : only(static_cast<NodeId>(nodes.size())) - 1;
}

std::optional<std::uint64_t> Vehicle::retention_grain() const {
  constexpr std::int64_t kFinest = 128;
  constexpr int kBitTimesForEachPosition = 1 << 17;
  if (!hardware.disk_retention) return std::nullopt;
  return std::bit_floor<std::uint64_t>(
      std::max(kFinest, *hardware.disk_retention / bit_time() / kBitTimesForEachPosition));
}

Nanos Vehicle::urgent_deadline() const {
  for (int index = 0; const MessageClass& each : classes) {
    bool retired = false;
    bool used = false;
    for (const Stream& stream : streams) (stream.retired ? retired : used) |= stream.class_index == index;
    if (used || !retired) return each.deadline;
    ++index;
  }
  return kNever;
}

Nanos Vehicle::protected_deadline() const {
  const std::optional<int> slowest = find_class(bound.protect);
  return std::max<Nanos>(kAlwaysProtectedBits * bit_time() - Nanos{1},
                         slowest ? classes[*slowest].deadline : Nanos{0});
}

bool Vehicle::is_protected(int class_index) const {
  return classes[class_index].deadline <= protected_deadline();
}

NodeSet Vehicle::computers() const {
  NodeSet found = 0;
  for_each_node(all_nodes(), [&](NodeId node) { found |= nodes[node].is_computer() ? only(node) : 0; });
  return found;
}

NodeSet Vehicle::retired_nodes() const {
  NodeSet found = 0;
  for_each_node(all_nodes(), [&](NodeId node) { found |= nodes[node].retired ? only(node) : 0; });
  return found;
}

NodeSet Vehicle::programmed_nodes() const {
  NodeSet found = 0;
  for_each_node(all_nodes(), [&](NodeId node) { found |= nodes[node].program.empty() ? 0 : only(node); });
  return found & ~retired_nodes();
}

std::optional<std::size_t> Plant::find(std::string_view name) const {
  const auto found = std::find(values.begin(), values.end(), name);
  return found == values.end() ? std::nullopt : std::optional<std::size_t>(found - values.begin());
}

std::optional<NodeId> Vehicle::find_node(std::string_view node_name) const {
  const auto found = std::ranges::find(nodes, node_name, &Node::name);
  if (found == nodes.end()) return std::nullopt;
  return static_cast<NodeId>(found - nodes.begin());
}

std::optional<int> Vehicle::find_class(std::string_view class_name) const {
  const auto found = std::ranges::find(classes, class_name, &MessageClass::name);
  if (found == classes.end()) return std::nullopt;
  return static_cast<int>(found - classes.begin());
}

std::optional<SegmentId> Vehicle::find_segment(std::string_view segment_name) const {
  const auto found = std::ranges::find(segments, segment_name, &Segment::name);
  if (found == segments.end()) return std::nullopt;
  return static_cast<SegmentId>(found - segments.begin());
}

std::optional<NodeId> Vehicle::find_station(SegmentId segment, std::string_view station_name) const {
  for (NodeId station = 0; station < segments[segment].stations(); ++station) {
    if (name_of({segment, station}) == station_name) return station;
  }
  return std::nullopt;
}

std::optional<Station> Vehicle::find_device(std::string_view device_name) const {
  for (SegmentId id = 0; const Segment& segment : segments) {
    const std::optional<NodeId> station = find_station(id, device_name);
    if (station && contains(segment.device_stations(), *station)) return Station{id, *station};
    ++id;
  }
  return std::nullopt;
}

const Text& Vehicle::name_of(Station station) const {
  const Segment& segment = segments[station.segment];
  return station.station < segment.gateways.size()
             ? nodes[segment.gateways[station.station]].name
             : segment.devices[station.station - segment.gateways.size()].name;
}

const Text& Vehicle::sender_name(StreamId stream) const {
  const Mapping* mapping = mapping_of(stream);
  if (mapping == nullptr || mapping->command) return nodes[streams[stream].sender].name;
  return name_of({mapping->segment, mapping->device});
}

#ifndef KESTREL_FIRMWARE
const State* Vehicle::state_of_parts(StreamId stream) const {
  const auto found =
      std::ranges::find_if(states, [&](const State& one) { return one.is(State::kPart, stream); });
  return found != states.end() ? &*found : nullptr;
}

bool Vehicle::is_stand_in(StreamId stream) const {
  const State* state = state_of_parts(stream);
  return state != nullptr && stream != stream_of(*state, State::kPart);
}
#endif

double Vehicle::load(const Stream& stream) const {
  return stream.burst * framing.mean_message_bits(stream.bytes) / bitrate / Seconds(stream.period).count();
}

double Vehicle::application_load() const {
  double total = 0;
  for (const Stream& stream : streams) total += stream.retired || !stream.is_declared() ? 0 : load(stream);
  return total;
}

}  // namespace kestrel::vehicle
