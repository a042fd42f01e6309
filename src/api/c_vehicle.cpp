#include "c_vehicle.hpp"

#include <fmt/format.h>

#include "cgen/header.hpp"

namespace kestrel::api {
namespace {

std::runtime_error stale(std::string_view stream, std::string_view how) {
  return std::runtime_error(fmt::format(
      "stream {} has been {} since this program's header was made: run `kestrel plan --c` and build it again",
      stream, how));
}

}  // namespace

CVehicle::CVehicle(vehicle::Vehicle vehicle, const char* const* planned)
    : vehicle_(std::move(vehicle)), numbers_(vehicle_.streams.size(), -1) {
  for (StreamId id = 0; id < numbers_.size(); ++id) {
    if (vehicle_.streams[id].is_declared()) named_.emplace(vehicle_.streams[id].name, id);
  }
  for (; planned != nullptr && planned[0] != nullptr; planned += 2) {
    const auto found = named_.find(planned[0]);
    if (found == named_.end()) throw stale(planned[0], "removed");
    const vehicle::Stream& stream = vehicle_.streams[found->second];
    const std::string digest = cgen::layout_digest(stream);
    if (planned[1] == nullptr || (planned[1] != digest && planned[1] != digest + cgen::kRetiredMark))
      throw stale(planned[0], "given other bytes or signals");
    if (stream.retired && planned[1] == digest) throw stale(planned[0], "removed");
    add(found->second);
  }
  for (StreamId id = 0; id < numbers_.size(); ++id) {
    if (numbers_[id] < 0 && vehicle_.streams[id].is_declared()) add(id);
  }
  for (const vehicle::MessageClass& one : vehicle_.classes)
    classes_.push_back({one.name.c_str(), one.deadline.count()});
  for (const vehicle::Node& one : vehicle_.nodes)
    nodes_.push_back({one.name.c_str(), one.role.c_str(), one.retired});
  table_ = {.name = vehicle_.name.c_str(),
            .bitrate = vehicle_.bitrate,
            .class_count = static_cast<int>(classes_.size()),
            .node_count = static_cast<int>(nodes_.size()),
            .stream_count = static_cast<int>(streams_.size()),
            .classes = classes_.data(),
            .nodes = nodes_.data(),
            .streams = streams_.data()};
}

void CVehicle::add(StreamId id) {
  const vehicle::Stream& stream = vehicle_.streams[id];
  // The first of two mentions only holds a place.
  if (numbers_[id] >= 0) {
    streams_[numbers_[id]].name = "";
    streams_[numbers_[id]].retired = true;
  }
  numbers_[id] = static_cast<int>(ids_.size());
  ids_.push_back(id);
  streams_.push_back({.name = stream.name.c_str(),
                      .sender = vehicle_.is_from_device(id) || stream.ground ? -1 : stream.sender,
                      .message_class = stream.class_index,
                      .bytes = static_cast<std::size_t>(stream.bytes),
                      .burst = stream.burst,
                      .period_ns = stream.period.count(),
                      .offset_ns = stream.offset.value_or(Nanos{-1}).count(),
                      .jitter_ns = stream.jitter.count(),
                      .min_gap_ns = stream.min_gap.value_or(Nanos{-1}).count(),
                      .retired = stream.retired});
}

StreamId CVehicle::id_of(int stream) const {
  if (stream < 0 || stream >= table_.stream_count)
    throw std::invalid_argument(fmt::format("no stream has the number {}", stream));
  return ids_[stream];
}

int CVehicle::find_stream(std::string_view name) const {
  const auto found = named_.find(name);
  if (found == named_.end()) throw std::invalid_argument(fmt::format("no stream is named {}", name));
  return numbers_[found->second];
}

int CVehicle::find_node(std::string_view name) const {
  const std::optional<NodeId> node = vehicle_.find_node(name);
  if (!node) throw std::invalid_argument(fmt::format("no node is named {}", name));
  return *node;
}

}  // namespace kestrel::api
