#include "flatsat/segment_sockets.hpp"

namespace kestrel::flatsat {

SegmentSockets::SegmentSockets(const socketcan::SegmentInterfaces& interfaces,
                               const vehicle::Vehicle& vehicle, NodeId self, LifeRecord& record)
    : record_(record) {
  for (const auto& [segment, interface] : interfaces)
    ports_.emplace(segment,
                   Port{socketcan::Socket(interface), vehicle.segments[segment].station_of(self).value()});
}

std::optional<can::Event> SegmentSockets::serve(Nanos now) {
  for (auto& [segment, port] : ports_) {
    if (port.busy || !port.waiting || !port.socket.write(*port.waiting)) continue;
    port.busy = true;
    port.waiting.reset();
  }
  // In turn, so that a babbler on one segment does not keep another from being read.
  for (std::size_t tried = 0; tried < ports_.size(); ++tried) {
    auto next = ports_.upper_bound(last_read_);
    if (next == ports_.end()) next = ports_.begin();
    last_read_ = next->first;
    if (const std::optional<can::Event> event = read(next->first, next->second, now)) return event;
  }
  return std::nullopt;
}

std::optional<can::Event> SegmentSockets::read(SegmentId segment, Port& port, Nanos now) {
  using enum can::EventKind;
  std::optional<can::Event> event = port.socket.read();
  if (!event) return event;
  // After the last two, the echo may never come.
  if (event->kind == sent || event->kind == overrun || event->state == can::ErrorState::bus_off)
    port.busy = false;
  if (event->kind == sent || event->kind == received) {
    record::SegmentLine line{.at = now, .frame = event->frame, .segment = segment};
    (event->kind == sent ? line.senders : line.receivers) = only(port.station);
    record_.add_segment_frame(line);
  }
  event->bus = segment;
  return event;
}

bool SegmentSockets::must_retry() const {
  return std::ranges::any_of(ports_, [](const auto& one) { return one.second.waiting && !one.second.busy; });
}

std::vector<int> SegmentSockets::descriptors() const {
  std::vector<int> all;
  all.reserve(ports_.size());
  for (const auto& [segment, port] : ports_) all.push_back(port.socket.fd());
  return all;
}

}  // namespace kestrel::flatsat
