// One node of a vehicle in real time, on a SocketCAN interface.
#pragma once

#include <filesystem>
#include <optional>

#include "node/application.hpp"

namespace kestrel::flatsat {

// Where a node runs. Its program finds this in its environment.
struct Placement {
  std::string interface;
  std::filesystem::path folder;
  std::string node;
  std::vector<std::string> segments{};  // of a gateway, each as SEGMENT=INTERFACE
  std::string cross_link{};             // its address, or empty for the default
  std::string link_key{};               // which prepare() fills in

  // The node then lives only while this process locks the byte of the node's lock file that has its id.
  void put_in_environment() const;
  static std::optional<Placement> from_environment();
};

// Throws vehicle::InputError, and leaves nothing behind, unless the node can run there.
void prepare(Placement& placement, const vehicle::Vehicle& vehicle);

// After that: one life of the node. It returns once the node has left, or has wound down after SIGTERM or
// SIGINT, and throws whatever the application does.
void run(const Placement& placement, node::Application& application);

}  // namespace kestrel::flatsat
