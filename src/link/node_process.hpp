// A node's own process: it attaches to the bus and takes turns until the run ends or it is killed.
#pragma once

#include <filesystem>

#include "node/software.hpp"

namespace kestrel::link {

// How to reach the bus. A user's program finds it in its environment.
struct Attachment {
  std::string bus{};            // KESTREL_BUS: a run folder, or tcp://HOST:PORT
  std::string token{};          // KESTREL_TOKEN
  std::filesystem::path dir{};  // KESTREL_DIR: the run folder that holds this machine's disks
  bool shared_memory = true;    // unless KESTREL_TRANSPORT is "socket"

  // What a launcher passes on.
  [[nodiscard]] Attachment for_nodes(const std::string& node_key) const {
    return {bus, node_key, dir, shared_memory};
  }
  void put_in_environment(const std::string& node) const;
  static Attachment from_environment();
  static std::string node_in_environment();
};

// Generates the node's streams. The launcher has the setup already, and forking shares it.
void serve_node(const Attachment& attachment, const node::Setup& setup, const deploy::Deployment& deployment,
                NodeId node);

// For a user's program: runs `application` as the node that KESTREL_NODE names, and returns when the run is
// over. Throws LinkError if the bus cannot be reached, and whatever the application throws.
void serve_program(node::Application& application);

}  // namespace kestrel::link
