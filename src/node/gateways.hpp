// A node's application behind a Gateway for each of the node's segments, for hosts that have a heap.
#pragma once

#include <memory>
#include <vector>

#include "node/application.hpp"
#include "node/segment_mailbox.hpp"

namespace kestrel::node {

class Gateways {
 public:
  Gateways(const vehicle::Vehicle& vehicle, NodeId node, SegmentControllers& controllers, Application& own);
  ~Gateways();

  // What the host is to run. On any other node, that is its own application.
  [[nodiscard]] Application& front() const { return *front_; }

 private:
  struct WithRoom;

  Application* front_;
  std::vector<std::unique_ptr<WithRoom>> gateways_;
};

}  // namespace kestrel::node
