// Agreement and order under the published protocols, where each node numbers its deliveries for itself.
#pragma once

#include <deque>

#include "verify/deliveries.hpp"
#include "verify/membership.hpp"

namespace kestrel::verify {

class LocalOrders final : public Deliveries {
 public:
  LocalOrders(CheckContext& context, Submits& submits, Membership& membership);

  void on_delivery(const record::Delivery& delivery) override;
  void on_left(NodeId node) override { joined_ &= ~only(node); }
  void sweep() override;
  void finish(const RecoveredLog& log) override;

 private:
  // Messages are ranked by their first delivery anywhere, and Message::position holds the rank.
  using Rank = record::Position;

  struct Spread {
    Message message;
    Nanos last_at = kLongAgo;
    NodeSet delivered = 0;
    NodeSet inverted = 0;   // these delivered it after a message of higher rank
    Rank overtaken_by = 0;  // one such message
    NodeSet repeated = 0;
    Nanos repeated_at = kNever;
    record::Position repeated_position = 0;
  };

  void on_message(Nanos at, NodeId node, record::Position position, const record::HistoryEntry& entry);
  Message* match(NodeId node, const record::HistoryEntry& entry);
  Spread* spread_of(const Message& message);
  void settle(Nanos before);
  void judge(const Spread& spread);

  CheckContext& context_;
  Submits& submits_;
  Membership& membership_;
  std::deque<Spread> spreads_;
  Rank first_rank_ = 0;
  NodeSet joined_ = 0;
  std::array<Rank, kMaxNodes> highest_{};
};

}  // namespace kestrel::verify
