#include "sim/link_medium.hpp"

namespace kestrel::sim {
namespace {

using vehicle::FaultKind;

constexpr std::uint64_t kLossDraw = 0x6C69'6E6B'00;

}  // namespace

LinkMedium::LinkMedium(const node::Setup& setup, Engine& engine)
    : hardware_(setup.vehicle.hardware),
      computers_(setup.vehicle.computers()),
      engine_(engine),
      random_(setup.seed, kLossDraw) {
  engine_.on_datagram_piece = std::bind_front(&LinkMedium::on_piece, this);
}

std::function<void()> LinkMedium::strike(const vehicle::Fault& fault) {
  const auto place = faults_.insert(faults_.end(), fault);
  for (Passing& one : passing_) one.receivers &= joined_to(one.sender);
  return [this, place] { faults_.erase(place); };
}

NodeSet LinkMedium::joined_to(NodeId node) const {
  NodeSet joined = computers_ & ~only(node);
  for (const vehicle::Fault& fault : faults_) {
    if (fault.kind == FaultKind::bus_down) return 0;
    if (fault.kind == FaultKind::link_down) joined &= fault.node == node ? 0 : ~only(fault.node);
    if (fault.kind == FaultKind::split) joined &= contains(fault.nodes, node) ? fault.nodes : ~fault.nodes;
  }
  return joined;
}

// As on a bus, `last_bit_share` of the errors are seen by only one receiver.
NodeSet LinkMedium::draw_losses(NodeSet receivers) {
  NodeSet lost = 0;
  for (const vehicle::Fault& fault : faults_) {
    if (fault.kind != FaultKind::noise || !random_.chance(fault.frame_error_rate)) continue;
    lost |= random_.chance(fault.last_bit_share) ? random_.pick_nodes(receivers, 1) : receivers;
  }
  return lost;
}

void LinkMedium::on_piece(const node::Command& piece) {
  const std::optional<ByteSpan> datagram = joiner_.add(piece.frame, piece.fd.payload.data());
  if (!datagram) return;
  free_at_ = std::max(free_at_, engine_.now()) +
             protocol::datagram_time(datagram->size(), hardware_.cross_link_bitrate());
  passing_.push_back(
      {{datagram->begin(), datagram->end()}, piece.node, free_at_, joined_to(piece.node) & engine_.alive()});
  engine_.at(free_at_ + protocol::kLinkDelay, [this] { arrive(); });
}

void LinkMedium::arrive() {
  const Passing arrived = std::move(passing_.front());
  passing_.pop_front();
  const NodeSet receivers = arrived.receivers & ~draw_losses(arrived.receivers);
  carried_bytes_ += receivers != 0 ? arrived.bytes.size() : 0;
  for_each_node(receivers & ~engine_.running(), [&](NodeId node) {
    if (std::ssize(queued_[node]) < hardware_.rx_queue) queued_[node].push_back(arrived.bytes);
  });
  engine_.show_datagram(receivers & engine_.running(), arrived.bytes);
}

void LinkMedium::on_resumed(NodeId node) {
  if (const auto queue = queued_.extract(node)) {
    for (const Datagram& datagram : queue.mapped()) engine_.show_datagram(only(node), datagram);
  }
}

void LinkMedium::on_killed(NodeId node) {
  queued_.erase(node);
  for (Passing& one : passing_)
    one.receivers &= one.sender == node && one.ends > engine_.now() ? 0 : ~only(node);
}

}  // namespace kestrel::sim
