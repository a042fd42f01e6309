// How a `send` reaches its node. The bytes go through the event log, so that no other turn is longer for
// them.
#include "sim/engine.hpp"

namespace kestrel::sim {

bool Engine::send(StreamId stream, ByteSpan data) {
  const NodeId sender = vehicle_.streams[stream].sender;
  if (!contains(running(), sender)) return false;
  if (log_end_ >= room_until_) make_room();
  for (std::uint32_t at = 0; at < data.size(); at += sizeof(can::Bytes)) {
    wire::Report& piece = log({{.at = now_}, only(sender), 0, wire::Edge::send});
    piece.event.frame.id = at;
    piece.event.frame.data = can::first_eight(data.subspan(at));
  }
  order(sender, {.order = node::Order::send, .stream = stream});
  return !contains(gone_, sender);
}

}  // namespace kestrel::sim
