// A `send`: the node submits a message past its application, which gets it as any other member's does.
#include "node/software.hpp"

namespace kestrel::node {

void Software::take_piece_to_send(const can::Frame& piece) {
  if (piece.id + piece.data.size() <= to_send_.size()) std::ranges::copy(piece.data, &to_send_[piece.id]);
}

void Software::send(StreamId stream) {
  sends_.emplace(stream, queue(stream, std::span(to_send_).first(vehicle().streams.at(stream).bytes)));
  follow_up();
}

}  // namespace kestrel::node
