#pragma once

#include "node/application_host.hpp"

namespace kestrel::node {

// For a host that has exceptions: says what the application of that node has done wrong.
void throw_misuse(const vehicle::Vehicle& vehicle, NodeId node, Misuse what, StreamId stream,
                  std::size_t size);

}  // namespace kestrel::node
