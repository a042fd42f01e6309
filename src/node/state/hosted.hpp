// A node's replicas on a host that has a heap. They get their machines from the application.
#pragma once

#include <memory>

#include "node/interposer.hpp"
#include "node/read_back.hpp"

namespace kestrel::node {

// What the host is to run in place of `own`. `tell` may be empty, and is otherwise given what the checker
// needs. on_start throws std::runtime_error if `own` lacks a machine.
std::unique_ptr<Interposer> host_replicas(const vehicle::Vehicle& vehicle, NodeId node, protocol::Store* disk,
                                          Application& own, const TellHolding& tell);

}  // namespace kestrel::node
