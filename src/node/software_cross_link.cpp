// A computer's end of the simulated cross-link.
#include "node/software.hpp"

namespace kestrel::node {

void Software::connect_cross_link() {
  link_end_ = dynamic_cast<protocol::LinkEnd*>(stack_);
  if (link_end_ == nullptr) return;
  link_end_->connect(*this, vehicle().hardware.cross_link_bitrate());
  holdings_.joins_writes = true;
  datagram_ = std::make_unique<DatagramJoiner>();
}

// It neither waits for the end of a sleep nor holds up a command to the controller.
void Software::broadcast(ByteSpan datagram) {
  const Nanos at = now_ + vehicle().hardware.reaction;
  for_each_piece(datagram, [&](const can::Frame& head, const can::FdPart& part) {
    commands_.push_back({.at = at, .frame = head, .node = node_, .act = Command::Act::datagram, .fd = part});
  });
}

void Software::hear_datagram_piece(const can::Event& piece) {
  const std::optional<ByteSpan> whole = datagram_ ? datagram_->add(piece.frame, piece.payload) : std::nullopt;
  if (!whole) return;
  now_ = piece.at;
  link_end_->on_datagram(clock_.local(now_), *whole);
  after_link_call();
}

void Software::fire_link_timer() {
  link_end_->on_link_timer(clock_.local(now_));
  after_link_call();
}

void Software::after_link_call() {
  link_due_ = clock_.bus(link_end_->link_timer());
  refresh_own_timer();
  if (!stack_->alarmed()) return;
  wake_up();
  fall_asleep();
}

}  // namespace kestrel::node
