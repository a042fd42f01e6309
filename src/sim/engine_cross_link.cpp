// How the cross-link's datagrams reach the computers.
#include "node/datagram_pieces.hpp"
#include "sim/engine.hpp"

namespace kestrel::sim {

void Engine::show_datagram(NodeSet receivers, ByteSpan datagram) {
  if (receivers == 0) return;
  if (log_end_ >= room_until_) make_room();
  node::for_each_piece(datagram, [&](const can::Frame& head, const can::FdPart& part) {
    can::Event piece{.at = now_, .frame = head};
    piece.flags = part.flags;
    piece.payload = part.payload.data();
    log({piece, receivers, 0, wire::Edge::datagram});
  });
  catch_up(receivers);
}

}  // namespace kestrel::sim
