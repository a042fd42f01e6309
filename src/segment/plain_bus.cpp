#include "segment/plain_bus.hpp"

namespace kestrel::segment {
namespace {

constexpr std::uint64_t kWireDraw = 0x7365'676D'656E'7400;
constexpr int kBitsAfterAcknowledgement = 8;
constexpr std::size_t kMostFromOutside = 256;  // waiting at one device

}  // namespace

PlainBus::PlainBus(const node::Setup& setup, SegmentId id, Surroundings& surroundings, bool every_bit)
    : vehicle_(setup.vehicle),
      segment_(vehicle_.segments[id]),
      id_(id),
      surroundings_(surroundings),
      wire_({.nodes = segment_.stations(),
             .bit_time = segment_.bit_time(),
             .reaction = {},
             .seed = vehicle::Random(setup.seed, kWireDraw, id).next(),
             .every_bit = every_bit}) {
  const Device::Sense sense = std::bind_front(&Surroundings::sense, &surroundings);
  for (auto station = static_cast<NodeId>(segment_.gateways.size()); station <= segment_.stations();
       ++station)
    seats_.push_back({Device(vehicle_, {id, station}, setup.seed, setup.payload, sense), station});
  for_each_node(segment_.device_stations(), [&](NodeId station) { wire_.power_on(station); });
}

void PlainBus::advance(Nanos now) {
  do {
    wire_.advance(now);
    take_output();
  } while (wire_.now() < now);
  if (now < next_round_) return;
  Nanos release = kNever;
  for (Seat& seat : seats_) {
    seat.device.release(vehicle_time());
    release = std::min(release, seat.device.next_release());
    feed(seat);
  }
  next_round_ = release == kNever ? kNever : zero_ + release;
}

Nanos PlainBus::next_time() const { return std::min(wire_.next_event_time(), next_round_); }

void PlainBus::begin(Nanos zero) {
  zero_ = zero;
  for (const Seat& seat : seats_) device(seat.station).begin(vehicle_time());
}

void PlainBus::stop() {
  for (Seat& seat : seats_) seat.device.stop();
  moved_at_ = wire_.now();
  if (std::ranges::any_of(seats_, &Device::babbles, &Seat::device)) end();  // it would never drain
}

bool PlainBus::drains(Nanos now) const {
  return !ended_ && now < moved_at_ + segment_.least_timeout() &&
         std::ranges::any_of(seats_,
                             [](const Seat& seat) { return seat.loaded || seat.device.waiting() != 0; });
}

void PlainBus::end() {
  if (std::exchange(ended_, true)) return;
  surroundings_.on_line({.at = wire_.now(), .segment = id_, .kind = record::SegmentLine::Kind::end},
                        kSimulated);
}

void PlainBus::set_power(NodeId station, bool on) {
  on ? wire_.power_on(station) : wire_.power_off(station);
  if (!contains(segment_.device_stations(), station)) return;
  device(station).set_alive(on);
  if (!on) surroundings_.on_switched_off({id_, station});
}

Device& PlainBus::device(NodeId station) {
  next_round_ = wire_.now();
  return seats_.at(station - segment_.gateways.size()).device;
}

const vehicle::Mapping* PlainBus::mapping_of(const can::Frame& frame) const {
  const auto found = std::ranges::find_if(segment_.mappings, [&](const vehicle::Mapping& mapping) {
    return vehicle_.streams[mapping.stream].has_id_of(frame);
  });
  return found == segment_.mappings.end() ? nullptr : &*found;
}

std::optional<std::string_view> PlainBus::objection(const can::Frame& frame) const {
  const vehicle::Mapping* mapping = mapping_of(frame);
  if (mapping != nullptr && mapping->command)
    return "the identifier is a command's, which only a gateway sends";
  return std::nullopt;
}

void PlainBus::send(const can::Frame& frame, Outsider from) {
  const vehicle::Mapping* mapping = mapping_of(frame);
  const NodeId station = mapping != nullptr ? mapping->device : segment_.stations();
  // Only now, so that watching never changes a run.
  if (mapping == nullptr && !contains(wire_.powered(), station)) wire_.power_on(station);
  Seat& seat = seats_.at(station - segment_.gateways.size());
  if (seat.device.waiting() == 0) seat.moved_at = wire_.now();
  if (is_stuck(seat, wire_.now())) displaced_ += seat.device.make_way_for(frame, kMostFromOutside);
  device(station).take_from_outside({frame, vehicle_time(), from});
}

bool PlainBus::has_room(Nanos now) const {
  return std::ranges::all_of(seats_, [&](const Seat& seat) {
    return seat.device.waiting() < kMostFromOutside || is_stuck(seat, now);
  });
}

void PlainBus::feed(Seat& seat) {
  const std::optional<Outgoing> next = seat.device.next(vehicle_time());
  if (std::exchange(seat.loaded, next) == next) return;
  next ? wire_.load(seat.station, 0, 0, next->frame) : wire_.abort(seat.station, 0, 0);
}

// What the surroundings are told may lead them to call again.
void PlainBus::take_output() {
  const wire::Output output = std::exchange(wire_.output(), {});
  for (const wire::Attempt& attempt : output.attempts) {
    if (attempt.error == wire::Error::none && !attempt.cut) continue;
    surroundings_.on_line(
        {.at = attempt.end,
         .since = attempt.start,
         .frame = attempt.frame,
         .senders = attempt.senders & segment_.all_stations(),
         .waveform = attempt.waveform,
         .error_bit = static_cast<std::int16_t>(attempt.error_bit),
         .error = attempt.cut ? record::WireError::cut : static_cast<record::WireError>(attempt.error),
         .segment = id_,
         .kind = record::SegmentLine::Kind::error},
        kSimulated);
    // Its senders learn of an error that follows the acknowledgement, since others may keep such a frame.
    if (!attempt.sent && attempt.error != wire::Error::none &&
        attempt.error_bit >= can::wire_length(attempt.frame) - kBitsAfterAcknowledgement)
      tell_gateways({{.at = wire_.now(), .frame = attempt.frame, .kind = can::EventKind::send_failed},
                     0,
                     attempt.senders});
  }
  for (const wire::Report& report : output.reports) {
    if (report.event.kind == can::EventKind::received) take_frame(report);
    if (report.event.unacknowledged) tell_gateways(report);
  }
  for (const wire::Hit& hit : output.hits) surroundings_.on_hit(hit);
  for (const wire::Kill& kill : output.kills) surroundings_.on_kill(kill);
}

void PlainBus::take_frame(const wire::Report& report) {
  const can::Frame& frame = report.event.frame;
  record::SegmentLine line{.at = report.event.at,
                           .since = report.event.at,
                           .frame = frame,
                           .senders = report.senders & segment_.all_stations(),
                           .receivers = report.receivers & segment_.all_stations(),
                           .segment = id_};
  moved_at_ = line.at;
  Outsider from = kSimulated;
  for (Seat& seat : seats_) {
    // Receivers may keep a frame that its sender saw fail.
    if (const std::optional<Outgoing> own = seat.loaded ? seat.device.find(frame) : std::nullopt) {
      line.since = std::min(zero_ + own->queued, line.at);
      from = own->from;
    }
    if (!contains(report.senders, seat.station)) continue;
    seat.moved_at = line.at;
    seat.device.on_sent(frame);
    if (!wire_.holds(seat.station, 0, 0)) seat.loaded.reset();
    feed(seat);
  }
  surroundings_.on_line(line, from);
  obey(frame, report.receivers & segment_.device_stations());
  tell_gateways(report);
}

void PlainBus::obey(const can::Frame& frame, NodeSet receivers) {
  for (const vehicle::Mapping& mapping : segment_.mappings) {
    const vehicle::Stream& stream = vehicle_.streams[mapping.stream];
    if (!mapping.command || mapping.wirings.empty() || !stream.is_carried_by(frame)) continue;
    const auto readings = vehicle::decode(stream.signals, std::span(frame.data).first(stream.bytes));
    for_each_node(
        mapping.device == kNoNode ? receivers : receivers & only(mapping.device), [&](NodeId station) {
          if (!seats_[station - segment_.gateways.size()].device.running()) return;
          for (const vehicle::Wiring& wiring : mapping.wirings) {
            const auto found =
                std::ranges::find(readings, &stream.signals[wiring.signal], &vehicle::Reading::signal);
            if (found != readings.end())
              surroundings_.actuate({id_, station}, wiring.value, static_cast<double>(found->value));
          }
        });
  }
}

// A gateway's acceptance filter passes only the identifiers of the segment's streams.
void PlainBus::tell_gateways(wire::Report report) {
  if (mapping_of(report.event.frame) == nullptr) return;
  if (ended_) report.receivers = 0;
  for (NodeSet* set : {&report.receivers, &report.senders}) {
    const NodeSet stations = std::exchange(*set, 0) & segment_.all_stations() & ~segment_.device_stations();
    for_each_node(stations, [&](NodeId station) { *set |= only(segment_.gateways[station]); });
  }
  report.event.bus = id_;
  if ((report.receivers | report.senders) != 0) surroundings_.on_report(report);
}

}  // namespace kestrel::segment
