// How far the era's entries are on f+1 disks.
//
// A computer's announcement says that each entry below it is either safe already or synced on its own disk.
// So the (f+1)th highest is safe, whatever holes the disks have further back.
#pragma once

#include <functional>

#include "protocol/core/codec/control.hpp"

namespace kestrel::protocol::core {

class Frontier : Planned {
 public:
  explicit Frontier(const Plan& plan) : Planned(plan) {}

  // Another node knows that this much, from the era's first position, is safe.
  void learn(Range safe) {
    if (std::exchange(first_, safe.first) != safe.first) {
      ends_ = {};
      safe_ = highest_ = 0;
    }
    safe_ = std::max(safe_, safe.end);
  }
  // `near`: where this node's log ends. A frame that passes the hash by chance is thus taken for an old one.
  void on_announcement(Seat seat, const can::Frame& frame, Position near) {
    const Position end =
        near - low_bits(near - (kAnnouncement.value(frame) >> 1), kAnnouncement.value_bits - 1);
    if (end <= near && kAnnouncement.fits(frame, hash(first_, end))) on_synced(seat, end);
  }
  // Returns whether that is news.
  bool on_synced(Seat seat, Position end) {
    if (end <= ends_[seat]) return false;
    ends_[seat] = end;
    highest_ = std::max(highest_, end);
    for (const Position one : ends_) {
      if (one > safe_ &&
          std::ranges::count_if(ends_, [&](Position other) { return other >= one; }) > plan_.crashes)
        safe_ = one;
    }
    return true;
  }

  [[nodiscard]] can::Frame announcement(Seat seat, Position end, bool failing) const {
    return kAnnouncement.frame(plan_.id(Kind::disk, seat), end << 1 | (failing ? 1 : 0), hash(first_, end));
  }
  static bool tells_of_failure(const can::Frame& frame) { return (kAnnouncement.value(frame) & 1) != 0; }
  [[nodiscard]] Position safe() const { return safe_; }
  // Every entry below it has been on some disk.
  [[nodiscard]] Position stored() const { return std::max(safe_, highest_); }
  // 0 if this node has heard none in this era.
  [[nodiscard]] Position announced(Seat seat) const { return ends_[seat]; }
  [[nodiscard]] Position first() const { return first_; }
  [[nodiscard]] Range safe_range() const { return {first_, safe_}; }
  // No more is safe before so many more announcements.
  [[nodiscard]] int to_move() const {
    return plan_.crashes + 1 -
           static_cast<int>(std::ranges::count_if(ends_, [&](Position end) { return end > safe_; }));
  }

 private:
  Position first_ = 0;
  Position safe_ = 0;
  Position highest_ = 0;  // of these:
  std::array<Position, kMaxComputers> ends_{};
};

}  // namespace kestrel::protocol::core
