#include "node/gateways.hpp"

#include "node/gateway.hpp"

namespace kestrel::node {

struct Gateways::WithRoom {
  WithRoom(const vehicle::Vehicle& vehicle, SegmentId id, SegmentControllers& controllers, Application& own)
      : slots(vehicle.segments[id].mappings.size()),
        frames(Gateway::frames_for(vehicle, id)),
        commands(Gateway::commands_for(vehicle, id)),
        gateway(vehicle, id, controllers, slots, own, frames, commands) {}

  std::vector<Gateway::Slot> slots;
  std::vector<Gateway::Frame> frames;
  std::vector<Gateway::Command> commands;
  Gateway gateway;
};

Gateways::Gateways(const vehicle::Vehicle& vehicle, NodeId node, SegmentControllers& controllers,
                   Application& own)
    : front_(&own) {
  for (SegmentId id = 0; id < vehicle.segments.size(); ++id) {
    if (vehicle.segments[id].station_of(node))
      front_ =
          &gateways_.emplace_back(std::make_unique<WithRoom>(vehicle, id, controllers, *front_))->gateway;
  }
}

Gateways::~Gateways() = default;

}  // namespace kestrel::node
