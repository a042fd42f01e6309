#include "adversary/commands.hpp"

#include "node/traffic.hpp"

namespace kestrel::adversary {

vehicle::Scenario with_commands(vehicle::Scenario scenario, const vehicle::Vehicle& vehicle) {
  for (StreamId id = 0; id < vehicle.streams.size(); ++id) {
    const vehicle::Stream& stream = vehicle.streams[id];
    if (!stream.ground || stream.retired) continue;
    vehicle::Random payloads(scenario.seed, id);
    node::ReleaseSchedule schedule(stream, id, scenario.seed);
    for (schedule.skip_to({}); schedule.next() < scenario.duration; schedule.advance()) {
      for (int count = 0; count < stream.burst; ++count) {
        vehicle::Fault& send = scenario.faults.emplace_back();
        send.kind = vehicle::FaultKind::send;
        send.at = schedule.next();
        send.stream = id;
        send.data.resize(stream.bytes);
        node::fill_payload(send.data, scenario.payload, payloads);
      }
    }
  }
  return scenario;
}

vehicle::Scenario without_commands(vehicle::Scenario scenario, const vehicle::Vehicle& vehicle) {
  std::erase_if(scenario.faults, [&](const vehicle::Fault& one) {
    return one.kind == vehicle::FaultKind::send && vehicle.streams[one.stream].ground;
  });
  return scenario;
}

}  // namespace kestrel::adversary
