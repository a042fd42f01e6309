// A node's application behind a Gateway for each of the node's segments, for hosts that have a heap.
#pragma once

#include <list>
#include <vector>

#include "node/gateway.hpp"

namespace kestrel::node {

class Gateways {
 public:
  Gateways(const vehicle::Vehicle& vehicle, NodeId node, SegmentControllers& controllers, Application& own)
      : front_(&own) {
    for (SegmentId id = 0; const vehicle::Segment& segment : vehicle.segments) {
      if (segment.station_of(node))
        front_ =
            &gateways_.emplace_back(vehicle, id, controllers, slots_.emplace_back(segment.mappings.size()),
                                    *front_, frames_.emplace_back(Gateway::frames_for(vehicle, id)),
                                    commands_.emplace_back(Gateway::commands_for(vehicle, id)));
      ++id;
    }
  }

  // What the host is to run. On any other node, that is its own application.
  [[nodiscard]] Application& front() const { return *front_; }

 private:
  Application* front_;
  std::list<std::vector<Gateway::Slot>> slots_;
  std::list<std::vector<Gateway::Frame>> frames_;
  std::list<std::vector<Gateway::Command>> commands_;
  std::list<Gateway> gateways_;
};

}  // namespace kestrel::node
