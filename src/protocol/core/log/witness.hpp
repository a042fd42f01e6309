// What a computer's disk can be trusted to know of the eras that have ended. See Jury for the use of that.
//
// A disk is a *witness* from some position on: it has lost no entry there that it once synced. A computer
// that starts cannot tell whether its disk is an old one, and the stated limits count it as that only until
// it is in a view. So it first raises its mark to where it takes up the log. A founding that misses just f
// computers has no old disk, and leaves the marks as they are.
//
// A computer that may have missed a founding is an *absentee* from the eras before that one, since a jury
// may have ended those without it.
#pragma once

#include "protocol/core/context.hpp"

namespace kestrel::protocol::core {

// Of a computer that has been up since the era at work was founded.
struct Evidence {
  Position from = kNoPosition;  // its disk was a witness from there on, and has lost nothing since
  SeatSet heard = 0;            // from just before the founding to the first view
};

class Witness {
 public:
  explicit Witness(const Context& context) : context_(context) {}

  // `era`: on its disk.
  void start(Era era);
  // It is about to join a group, and does not yet know where. Its disk is no witness meanwhile, so that the
  // join need not wait for a sync. Returns whether that is news.
  bool on_group_heard();
  // Before its disk records a call, so that one sync serves for both.
  void on_call(Era era, SeatSet present);
  // That era may have been founded without it.
  void on_absence(Era era);
  // Another computer has recorded that era. `own`: as this one has.
  void on_shown(Era era, Era own) {
    if (era > attended_ && era != own) on_absence(era);
  }
  // `backed`: its nonce was echoed, so that frame is no repeat.
  void on_founding(Era era, SeatSet present, bool backed);
  // `last_entry`: the era of its disk's.
  void on_snapshot(Era era, Position position, Era last_entry);
  // Only while it listens.
  void on_heard(SeatSet seats);
  void on_view() { is_sure_ |= std::exchange(listens_, false); }
  void on_admission(Position view) {
    was_admitted_ = true;
    begin_at(view);
  }
  // A disk that is no witness becomes one. Only a member's log is sure to be past all that it has lost.
  void begin_at(Position position);

  [[nodiscard]] bool listens() const { return listens_; }
  // Until then it must not ask to join, unless its disk takes no write at all and so stays the old one.
  [[nodiscard]] bool is_marked() const {
    return was_admitted_ || context_.ports.store->witness_mark(true).from >= from_;
  }
  // Nothing if the founding heard every computer, or this one cannot speak for it.
  [[nodiscard]] Evidence evidence() const;
  // A restart of this computer would end its evidence for good.
  [[nodiscard]] bool is_fleeting() const { return from_ > evidence_.from; }
  [[nodiscard]] Era absent_until() const { return absent_until_; }

 private:
  [[nodiscard]] bool may_hide_old_disk(SeatSet heard) const;
  [[nodiscard]] Position from() const;
  void take_up(Position position, bool may_be_old);
  void write(Position from);

  const Context& context_;
  Position from_ = kNoPosition;
  Evidence evidence_;
  Era era_ = 0;       // of its last log
  Era attended_ = 0;  // or that on its disk when it started
  Era absent_until_ = 0;
  std::uint32_t losses_ = 0;  // of its disk, as `from_` was set
  bool listens_ = false;      // its log began with a founding, and has had no view
  bool is_sure_ = false;      // that it was there
  bool was_admitted_ = false;
};

}  // namespace kestrel::protocol::core
