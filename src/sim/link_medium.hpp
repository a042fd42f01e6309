// The cross-link as one shared cable. All computers together get its rate, which a switch would only improve.
#pragma once

#include <list>

#include "node/datagram_pieces.hpp"
#include "sim/engine.hpp"

namespace kestrel::sim {

class LinkMedium {
 public:
  LinkMedium(const node::Setup& setup, Engine& engine);
  LinkMedium(const LinkMedium&) = delete;
  LinkMedium& operator=(const LinkMedium&) = delete;
  ~LinkMedium() = default;

  // From now on. Returns what ends it.
  std::function<void()> strike(const vehicle::Fault& fault);
  // That node's software runs again, and reads what has been queued.
  void on_resumed(NodeId node);
  // That node's life is over.
  void on_killed(NodeId node);

  // Of the datagrams that some computer has got.
  [[nodiscard]] std::uint64_t carried_bytes() const { return carried_bytes_; }

 private:
  using Datagram = std::vector<std::uint8_t>;
  struct Passing {
    Datagram bytes;
    NodeId sender = 0;
    Nanos ends{};
    NodeSet receivers = 0;  // it loses those that are cut off or die before it has arrived
  };

  void on_piece(const node::Command& piece);
  void arrive();
  [[nodiscard]] NodeSet joined_to(NodeId node) const;
  NodeSet draw_losses(NodeSet receivers);

  const vehicle::Hardware& hardware_;
  NodeSet computers_;
  Engine& engine_;
  vehicle::Random random_;
  node::DatagramJoiner joiner_;  // one serves all, since a datagram's pieces follow each other
  std::deque<Passing> passing_;
  std::list<vehicle::Fault> faults_;
  std::map<NodeId, std::vector<Datagram>> queued_;  // for stalled nodes
  Nanos free_at_{};
  std::uint64_t carried_bytes_ = 0;
};

}  // namespace kestrel::sim
