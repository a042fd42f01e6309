#include "flatsat/segment_sockets.hpp"

namespace kestrel::flatsat {

SegmentSockets::SegmentSockets(const socketcan::SegmentInterfaces& interfaces,
                               const vehicle::Vehicle& vehicle, NodeId self, LifeRecord& record)
    : record_(record) {
  for (const auto& [segment, interface] : interfaces)
    ports_.emplace(segment,
                   Port{socketcan::Socket(interface), vehicle.segments[segment].station_of(self).value()});
}

void SegmentSockets::write(Nanos now, Nanos handled_until) {
  for (auto& [segment, port] : ports_) {
    port.waits_since = std::min(port.waits_since, now);
    if (port.waits_since <= handled_until) write(segment, port, now);
  }
}

void SegmentSockets::on_long_stall() {
  for (auto& [segment, port] : ports_) port.waits_since = kNever;
}

void SegmentSockets::note_short_stall(Nanos from, Nanos until) {
  for (const auto& [segment, port] : ports_)
    note(segment, {.at = from, .until = until, .kind = record::FaultKind::pause, .node = port.station});
}

void SegmentSockets::note(SegmentId segment, const record::Fault& fault) {
  record_.add(record::SegmentLine{
      .at = fault.at, .segment = segment, .kind = record::SegmentLine::Kind::fault, .fault = fault});
}

void SegmentSockets::write(SegmentId segment, Port& port, Nanos now) {
  if (!port.waiting || port.handed) return;
  if (port.socket.write(*port.waiting)) {
    port.handed = port.waiting;
  } else if (now >= port.off_until) {
    // Ahead of time, since the checker would otherwise miss the command before it knows why.
    port.off_until = now + kOffAtATime;
    note(segment,
         {.at = now, .until = port.off_until, .kind = record::FaultKind::link_down, .node = port.station});
  }
}

// In turn, so that a babbler on one segment does not keep another from being read.
Nanos SegmentSockets::peek() {
  for (std::size_t tried = 0; !next_ && tried < ports_.size(); ++tried) {
    auto port = ports_.upper_bound(last_read_);
    if (port == ports_.end()) port = ports_.begin();
    last_read_ = port->first;
    next_ = port->second.socket.read();
  }
  return next_ ? next_->at : kNever;
}

can::Event SegmentSockets::take(Nanos now) {
  using enum can::EventKind;
  can::Event event = std::exchange(next_, std::nullopt).value();
  event.bus = last_read_;
  Port& port = ports_.at(last_read_);
  // An overrun may have cost it the echo, and no command may go twice.
  const bool may_be_sent = event.kind == overrun && event.working != 0 && port.waiting == port.handed;
  if (may_be_sent || (event.kind == sent && port.waiting == event.frame)) port.waiting.reset();
  if (socketcan::frees_adapter(event)) port.handed.reset();
  if (event.kind == sent || event.kind == received) {
    record::SegmentLine line{.at = now, .frame = event.frame, .segment = event.bus};
    (event.kind == sent ? line.senders : line.receivers) = only(port.station);
    record_.add(line);
  }
  return event;
}

bool SegmentSockets::must_retry() const {
  return std::ranges::any_of(ports_,
                             [](const auto& one) { return one.second.waiting && !one.second.handed; });
}

std::vector<int> SegmentSockets::descriptors() const {
  std::vector<int> all;
  all.reserve(ports_.size());
  for (const auto& [segment, port] : ports_) all.push_back(port.socket.fd());
  return all;
}

}  // namespace kestrel::flatsat
