// Agreement and order under the published protocols, where each node numbers its deliveries for itself.
#pragma once

#include <deque>

#include "verify/deliveries.hpp"
#include "verify/membership.hpp"

namespace kestrel::verify {

class LocalOrders final : public Deliveries {
 public:
  // `repeats`: the protocol delivers each attempt that a node accepts, and its sender only the last.
  LocalOrders(CheckContext& context, Submits& submits, Membership& membership, bool repeats);

  void on_delivery(const record::Delivery& delivery) override;
  void on_left(NodeId node) override { joined_ &= ~only(node); }
  void sweep() override;
  void end_part(bool finished) override;
  void finish(const RecoveredLog& log) override;

  KESTREL_SAVED_EXCEPT((context_, submits_, membership_, repeats_), instant_, arrivals_, spreads_,
                       first_rank_, joined_, highest_);

 private:
  // Messages are ranked by their first delivery anywhere, and Message::position holds the rank.
  using Rank = record::Position;

  struct Spread {
    Message message;
    Nanos last_at = kLongAgo;
    Nanos sent_at = kNever;  // when its sender delivered it
    NodeSet delivered = 0;
    NodeSet inverted = 0;   // these delivered it after a message of higher rank
    Rank overtaken_by = 0;  // one such message
    NodeSet repeated = 0;
    Nanos repeated_at = kNever;
    record::Position repeated_position = 0;

    KESTREL_SAVED(message, last_at, sent_at, delivered, inverted, overtaken_by, repeated, repeated_at,
                  repeated_position);
  };

  struct Arrival {
    NodeId node = 0;
    record::Position position = 0;
    record::HistoryEntry entry;

    KESTREL_SAVED(node, position, entry);
  };
  // The messages that have an arrival's data.
  struct Candidates {
    Message* had = nullptr;     // the last that the node has delivered
    Message* missed = nullptr;  // after that, the oldest that others had at an earlier instant
    Message* next = nullptr;    // and the oldest of the rest
    int just_come = 0;          // of those, to others in this instant

    KESTREL_SAVED(had, missed, next, just_come);
  };

  void end_instant();
  void on_message(const Arrival& arrival);
  Candidates candidates(const Arrival& arrival);
  Message* match(const Arrival& arrival);
  bool is_sent_again(const Message& message, NodeId node);
  Spread* spread_of(const Message& message);
  void settle(Nanos before);
  void judge(const Spread& spread);

  CheckContext& context_;
  Submits& submits_;
  Membership& membership_;
  bool repeats_;
  Nanos instant_ = kLongAgo;
  std::vector<Arrival> arrivals_;  // of that instant
  std::deque<Spread> spreads_;
  Rank first_rank_ = 0;
  NodeSet joined_ = 0;
  std::array<Rank, kMaxNodes> highest_{};
};

}  // namespace kestrel::verify
