#include "record/history_filter.hpp"

#include <algorithm>

namespace kestrel::record {
namespace {

constexpr std::string_view kDeliver = "deliver";
constexpr std::string_view kView = "view";
constexpr std::string_view kFault = "fault";

}  // namespace

std::vector<std::string_view> history_event_names() {
  std::vector<std::string_view> names(kEventNames.begin(), kEventNames.end());
  names.insert(names.end(), {kDeliver, kView, kFault});
  std::ranges::remove_copy(kSegmentLineNames, std::back_inserter(names), kFault);
  return names;
}

bool HistoryFilter::wants(Nanos at, std::string_view event, StreamId stream,
                          std::span<const std::uint8_t> data) const {
  const auto allows = [](const auto& set, const auto& value) { return set.empty() || set.contains(value); };
  if (at < query_.from || at >= query_.to || !allows(query_.events, event) ||
      !(allows(query_.streams, stream) || allows(query_.streams, vehicle_.original(stream))))
    return false;
  if (query_.signals.empty()) return true;
  return stream != kNoStream &&
         std::ranges::any_of(
             vehicle::decode(vehicle_.streams.at(stream).signals, data),
             [&](const auto& reading) { return query_.signals.contains(reading.signal->name); });
}

void HistoryFilter::on_body(ByteSpan body) {
  bodies_.add(body);
  next_.on_body(body);
}

void HistoryFilter::on_progress(Nanos at) {
  bodies_.clear();
  next_.on_progress(at);
}

void HistoryFilter::on_event(const Event& event) {
  const StreamId stream = event.kind == EventKind::excluded ? kNoStream : event.stream;
  const auto data = event.kind == EventKind::submit ? bodies_.payload(event) : ByteSpan{};
  if (wanted(only(event.node)) != 0 && wants(event.at, name_of(event.kind, kEventNames), stream, data))
    next_.on_event(event);
}

void HistoryFilter::on_delivery(const Delivery& delivery) {
  const NodeSet nodes = wanted(delivery.nodes);
  if (nodes == 0) return;
  std::vector<std::size_t> kept;
  for (std::size_t index = 0; index < delivery.entries.size(); ++index) {
    const HistoryEntry& entry = delivery.entries[index];
    if (entry.is_view() ? wants(delivery.at, kView)
                        : wants(delivery.at, kDeliver, entry.stream, bodies_.payload(entry)))
      kept.push_back(index);
  }
  if (kept.size() == delivery.entries.size())
    return next_.on_delivery({delivery.at, nodes, delivery.first, delivery.entries});
  // Node by node, as the whole history has them.
  for_each_node(nodes, [&](NodeId node) {
    for (const std::size_t index : kept)
      next_.on_delivery(
          {delivery.at, only(node), delivery.first + index, delivery.entries.subspan(index, 1)});
  });
}

void HistoryFilter::on_fault(const Fault& fault) {
  const bool of_wanted_node =
      query_.nodes == 0 || (fault.node != kNoNode && contains(query_.nodes, fault.node));
  if (of_wanted_node && wants(fault.at, kFault)) next_.on_fault(fault);
}

void HistoryFilter::on_segment(const SegmentLine& line) {
  if (query_.nodes == 0 && wants(line.at, name_of(line.kind, kSegmentLineNames))) next_.on_segment(line);
}

}  // namespace kestrel::record
