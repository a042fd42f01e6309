// How a segment's frames reach its gateways, and their commands the segment.
#include "sim/engine.hpp"

namespace kestrel::sim {

void Engine::show_segment_event(wire::Report report) {
  report.edge = wire::Edge::segment;
  const NodeSet gateways = report.receivers | report.senders;
  for_each_node(gateways & stalled_, [&](NodeId node) { seats_[node].backlog.value().add(report); });
  if (log_end_ >= room_until_) make_room();
  log(report);
  catch_up(gateways);
}

// Not from here, since the segment may first have frames to tell of, which lead to more commands.
void Engine::pass_to_segment(const node::Command& command) {
  at(now_, [this, command] { on_segment_command(command); });
}

}  // namespace kestrel::sim
