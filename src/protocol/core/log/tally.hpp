// What a census shows of the disks: the figures for `status`, and which disks have lost what they held.
#pragma once

#include "protocol/core/log/frontier.hpp"
#include "protocol/core/log/walk.hpp"

namespace kestrel::protocol::core {

// On disks that work. Those that have yet to sync it need no page.
inline int copies_of(const Stretch& stretch, SeatSet holders) {
  return std::popcount<SeatSet>(stretch.synced | (holders & ~stretch.failing));
}

inline SeatSet lacking(const Stretch& stretch, SeatSet seats) { return seats & ~stretch.holders; }

class Tally {
 public:
  Tally(const Context& context, const Frontier& frontier) : context_(context), frontier_(frontier) {
    left_at_.fill(kNoPosition);
  }

  // `end`: of the entries that are counted.
  void begin(Position end);
  // In turn, each stretch that the disks should hold. Returns those of `seats` that have lost it: they lack
  // it, and most of it not just for having been away.
  SeatSet add(const Stretch& stretch, SeatSet seats);
  // And each of the others.
  void skip(const Stretch& stretch, SeatSet seats);
  void finish(SeatSet seats);
  // A blank disk has come, and lacks so many.
  void expect(Position entries, bool short_of_copies) {
    shown_.to_refill += entries;
    shown_.short_of_copies += short_of_copies ? entries : 0;
  }
  void on_copied(Position entries, bool rescued);
  // Those computers have come or gone.
  void on_view(SeatSet changed);

  // Copying lowers each figure, but only a census brings it to 0.
  [[nodiscard]] Shortfall shortfall() const { return shown_; }
  // By the last census, a disk that works has yet to sync what it has been sent.
  [[nodiscard]] bool awaits_sync() const { return awaits_sync_; }

 private:
  [[nodiscard]] Position unsure() const;

  const Context& context_;
  const Frontier& frontier_;
  Shortfall shown_;
  Shortfall counted_;  // so far
  Position end_ = 0;
  Range hole_{};                     // in an earlier era, since the last stretch that was held
  Position held_end_ = kNoPosition;  // of that stretch
  Position safe_ = 0;                // as the census began
  Position settled_ = 0;             // and as the one before did. Every disk has had time to sync that.
  std::array<Position, kMaxComputers> kept_{};  // that disk has held all below
  std::array<Position, kMaxComputers>
      left_at_;  // or before, if it has been away since it held the first stretch
  SeatSet with_first_ = 0;
  SeatSet lacking_ = 0;  // anything, so far
  SeatSet losing_ = 0;   // have lost the last stretch
  SeatSet whole_ = 0;    // by the last census, and in the view ever since
  bool first_ = false;   // no stretch has been added
  bool awaits_sync_ = false;
  bool may_lack_ = false;  // entries that only an absent computer holds
};

}  // namespace kestrel::protocol::core
