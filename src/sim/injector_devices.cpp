// The faults that strike a plain device's software or power.
#include "sim/injector.hpp"
#include "sim/segment_loop.hpp"

namespace kestrel::sim {

wire::Wire& Injector::wire_of(const vehicle::Fault& fault) {
  return fault.segment ? segments->bus(*fault.segment).wire() : engine_.wire();
}

void Injector::write_down(const vehicle::Fault& fault, record::Fault noted) {
  if (!fault.segment) return recorder_.add(noted);
  noted.buses = 0;
  recorder_.add_segment_line(
      {.at = noted.at, .segment = *fault.segment, .kind = record::SegmentLine::Kind::fault, .fault = noted});
}

NodeSet Injector::living_devices(SegmentId segment) {
  NodeSet living = 0;
  for_each_node(vehicle_.segments[segment].device_stations(), [&](NodeId station) {
    if (segments->bus(segment).device(station).alive()) living |= only(station);
  });
  return living;
}

void Injector::switch_device(vehicle::Fault fault, bool on) {
  fault.kind = on ? vehicle::FaultKind::restart : vehicle::FaultKind::crash;
  write_down(fault, line(fault));
  segments->bus(fault.segment.value()).set_power(fault.node, on);
  std::erase_if(open_, [&](const Open& open) {
    return open.fault.segment == fault.segment && open.fault.node == fault.node &&
           strikes_software(open.fault.kind);
  });
}

Injector::Miss Injector::restart_devices(vehicle::Fault fault, vehicle::Random& random) {
  const SegmentId id = fault.segment.value();
  NodeSet dead = vehicle_.segments[id].device_stations() & ~living_devices(id);
  if (fault.node == vehicle::kAnyNode) dead = random.pick_nodes(dead, 1);
  if (fault.node < kMaxNodes) dead &= only(fault.node);
  for_each_node(dead, [&](NodeId station) {
    fault.node = station;
    switch_device(fault, true);
  });
  return dead == 0 ? Miss("no such device is dead") : std::nullopt;
}

Injector::Miss Injector::strike_device(const vehicle::Fault& fault) {
  const vehicle::Station station{fault.segment.value(), fault.node};
  const auto device = [this, station]() -> segment::Device& {
    return segments->bus(station.segment).device(station.station);
  };
  if (!device().alive()) return vehicle_.name_of(station) + " is dead";
  if (fault.kind != vehicle::FaultKind::crash) {
    write_down(fault, line(fault));
    device().stall(fault);
    at_end_of(fault, [device, fault, deaths = device().deaths()] {
      if (device().deaths() == deaths) device().unstall(fault);
    });
    return std::nullopt;
  }
  if (fault.mid_frame) {
    wire_of(fault).inject(segment::kCable, wire::CrashMidFrame{fault.node}, remember(fault));
    return std::nullopt;
  }
  switch_device(fault, false);
  if (!fault.restart_after) return std::nullopt;
  engine_.at(engine_.now() + *fault.restart_after, [this, device, fault, deaths = device().deaths()] {
    if (device().deaths() == deaths && !device().alive()) switch_device(fault, true);
  });
  return std::nullopt;
}

}  // namespace kestrel::sim
