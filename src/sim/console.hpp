// The running bus's side of `kestrel inject` and `kestrel status`.
#pragma once

#include "link/acceptor.hpp"
#include "sim/live_run.hpp"

namespace kestrel::sim {

// Answers whoever has greeted the bus with either request.
void answer_requests(link::Acceptor& acceptor, Simulation& simulation, const Job& job);

// What a fleet's `status` and progress line show of this vehicle. It asks no node.
void publish(Progress& progress, Simulation& simulation, Nanos elapsed, const verify::Verdict& so_far);

struct Hold {
  std::string_view name;  // of a node, or the plant
  link::WallClock::duration waited{};
};
// In the middle of that node's turn: answers `status` alone, and asks no node.
void answer_while_held(link::Acceptor& acceptor, Simulation& simulation, const Job& job, Hold hold);

}  // namespace kestrel::sim
