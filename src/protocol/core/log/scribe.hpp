// Decides which entries go on a computer's disk, and when: those of its own log, and those that pages bring.
//
// A message must reach an application before it reaches a disk, or it could be accepted although every member
// has given the log up. So what this computer has not delivered is *withheld* until another disk has had it.
// The last member among the computers tells of that at once, since one crash could undo its writes.
// A leaver's disk may be needed for good, so it also goes by the next frame of a *witness*: a node that
// has been a member since before those entries were given. A view waits only if it may have had no Audience.
//
// Entries beyond a hole wait too. They would outlive it, if those who hold what is missing crashed before
// their next sync.
#pragma once

#include "protocol/core/group/membership.hpp"
#include "protocol/core/log/audience.hpp"
#include "protocol/core/log/journal.hpp"
#include "protocol/core/log/mender.hpp"
#include "protocol/core/log/refiller.hpp"
#include "protocol/core/order/chain.hpp"

namespace kestrel::protocol::core {

class Scribe {
 public:
  Scribe(Context& context, const Chain& chain, const Membership& membership, const Frontier& frontier,
         Journal& journal, Mender& mender)
      : context_(context),
        chain_(chain),
        membership_(membership),
        frontier_(frontier),
        journal_(journal),
        mender_(mender) {}

  // It will write no earlier entry of this log, but fetch those from the other disks.
  void hold_from(Position position);
  void on_admission(Position view) { admitted_at_ = view; }
  void on_new_log() { audience_ = {}; }
  // Before on_entries, if any is a view. `view`: the last. `vouchers`: the other members in their round.
  void on_views(Position first, std::span<const Entry> entries, NodeSet view, NodeSet vouchers);
  // They are about to be delivered.
  void on_entries(Position first, std::span<const Entry> entries);
  // That node has vouched for this log, or sent data, a pulse or a life-sign. `members`: as the log has them.
  void on_sign_of(NodeId node, NodeSet members, Nanos at, bool vouch = false);
  // Only if it has written every entry that it has been given, and follows on.
  [[nodiscard]] can::Frame tell_written() const;
  void on_written(const can::Frame& frame);
  void on_plea(NodeId node) { audience_.on_plea(node); }
  // Only with a trusted log. `overdue`: it has waited long enough for a hole to be filled. `needed`: the
  // other disks may be too few.
  void write_withheld(bool overdue, bool needed, NodeSet members);
  // One that is for the disks, whoever asked for it.
  void on_page(Seat seat, Page page, Refiller& refiller);
  // Only reads such a page, and writes its entries if it may. Returns whether it has.
  bool write(Page& page);

  [[nodiscard]] bool withholds() const { return withheld_from_ != kNoPosition; }
  [[nodiscard]] bool awaits_signs() const { return membership_.leaves() || audience_.doubts(); }
  // It has confirmed a view that no disk will ever hold, so the era can accept nothing more.
  [[nodiscard]] bool is_deserted(NodeSet members) const { return audience_.is_gone(members); }
  // Of this log's entries that it has written.
  [[nodiscard]] Position end() const { return withholds() ? withheld_from_ : chain_.given(); }
  // All that came before it began to write is on f+1 disks.
  [[nodiscard]] bool follows_on() const { return frontier_.safe() >= held_from_; }

 private:
  Context& context_;
  const Chain& chain_;
  const Membership& membership_;
  const Frontier& frontier_;
  Journal& journal_;
  Mender& mender_;
  Audience audience_;
  Position held_from_ = 0;                // where this log began, or was carried while it was no member
  Position withheld_from_ = kNoPosition;  // this log's entries from there on are not on its disk
  Position admitted_at_ = 0;
  // A member has delivered the entries below the first, and is yet to show that of the second.
  Position witnessed_ = 0;
  Position given_ = 0;
  Nanos given_at_{};
  NodeSet witnesses_ = 0;
};

}  // namespace kestrel::protocol::core
