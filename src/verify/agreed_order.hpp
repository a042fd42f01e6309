// Agreement and order under a protocol whose positions name places in one agreed log.
#pragma once

#include <map>

#include "verify/deliveries.hpp"
#include "verify/durability.hpp"
#include "verify/limits.hpp"
#include "verify/matching.hpp"
#include "verify/membership.hpp"
#include "verify/timeliness.hpp"
#include "verify/unknowns.hpp"

namespace kestrel::verify {

class AgreedOrder final : public Deliveries {
 public:
  AgreedOrder(CheckContext& context, Submits& submits, Membership& membership);

  void on_delivery(const record::Delivery& delivery) override;
  void on_outcome(const record::Event& event, Message& message) override;
  void on_fault(const record::Fault& fault) override { limits_.on_fault(fault); }
  void carry_over(const vehicle::Vehicle& earlier) override { timeliness_.chains().carry_over(earlier); }
  Durability& durability() { return durability_; }
  void on_left(NodeId node) override { joined_ &= ~only(node); }
  void sweep() override;
  void end_part(bool finished) override;
  void finish(const RecoveredLog& log) override;

  KESTREL_SAVED_EXCEPT((context_, submits_, membership_), slots_, timeliness_, matching_, unknowns_,
                       durability_, limits_, used_, used_at_, settled_, settled_at_, view_end_, holes_,
                       went_back_to_, free_holes_, oldest_open_, joined_, next_, last_view_with_,
                       early_accepts_, highest_accept_);

 private:
  struct EarlyAccept {
    record::Event event;
    record::HistoryEntry content;
    Nanos submitted{};

    KESTREL_SAVED(event, content, submitted);
  };

  void advance_nodes(const record::Delivery& delivery);
  void on_jump(const record::Delivery& delivery, NodeId node);
  void fill(Slot& slot, Nanos at, NodeId node, record::Position position, const record::HistoryEntry& entry);
  void on_view(const record::Delivery& delivery, record::Position position, const record::HistoryEntry& view);
  void on_accept(const record::Event& event, Message& message);
  void settle(Nanos before);
  // Whether the group may have restarted between the two, to go on with this entry.
  bool restart_excused(record::Position position, const Slot& slot, Nanos from);
  void notice_restart_backwards(const record::Delivery& delivery);
  void settle_hole(record::Position position, const Slot& slot);
  void forget_pages();
  void keep_what_is_needed(Nanos now);
  void judge_early_accepts(Nanos before);
  void judge_final_position(NodeId node);
  [[nodiscard]] bool had_correct_member(Nanos at) const;

  Slot* find(record::Position position) { return slots_.find(position); }
  // Null if the position has been forgotten.
  Slot* find_or_add(record::Position position);

  Link<CheckContext> context_;
  Link<Submits> submits_;
  Link<Membership> membership_;
  Slots slots_;
  Timeliness timeliness_;
  Matching matching_;
  Unknowns unknowns_;
  Durability durability_;
  Limits limits_;

  record::Position used_ = 0;                           // one past the highest delivered
  Nanos used_at_ = kLongAgo;                            // when that was first delivered
  record::Position settled_ = 0;                        // positions below this have been judged
  Nanos settled_at_ = kLongAgo;                         // when the last of them was first delivered
  record::Position view_end_ = 0;                       // one past the latest view
  std::map<record::Position, record::Position> holes_;  // one past the last position, to the first

  std::optional<record::Position> went_back_to_;  // by the last restart that did not pass `used_`

  // Likewise, those of restarts at which even correct members may leave, since the buses were crosswise.
  std::map<record::Position, record::Position> free_holes_;

  std::map<Nanos, Nanos> oldest_open_;  // by sweep: when the oldest message that was open then was submitted

  NodeSet joined_ = 0;
  std::array<record::Position, kMaxNodes> next_{};
  std::array<record::Position, kMaxNodes> last_view_with_{};
  std::deque<EarlyAccept> early_accepts_;  // of messages that no node had delivered yet
  std::optional<record::Event> highest_accept_;
};

}  // namespace kestrel::verify
