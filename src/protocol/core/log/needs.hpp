// What some disk lacks, in the order in which it is to be copied: fewest copies first, and then the oldest,
// since its disks have been in use the longest.
#pragma once

#include "protocol/core/context.hpp"

namespace kestrel::protocol::core {

struct Need {
  Range range;
  SeatSet holders = 0;
  SeatSet uncounted = 0;  // of those. They have been away, and may have come back with another disk.
  std::uint8_t copies = 0;
  bool lost = false;     // by some disk
  bool rescues = false;  // copying it gives it f+1
  SeatSet lackers = 0;   // for certain
  SeatSet losers = 0;    // of those. The others may only have been away.
};

class Needs {
 public:
  Needs(const Plan& plan, Arena& arena) : plan_(plan), needs_(arena, kMost) {}

  void clear() {
    needs_.clear();
    overflows_ = false;
  }
  void add(const Need& need);
  // All of it that is no need yet. A page would pay twice for entries that were listed twice.
  void add_rest(Need need);
  void drop_first() { needs_.erase(needs_.begin()); }
  // Those computers have left, and `seats` remain.
  void on_left(SeatSet left, SeatSet seats);
  // Those computers' disks hold nothing.
  void on_blank(SeatSet blanks, SeatSet seats);
  // Calls `on_done` with each need that the page has served, and how many of its entries.
  void strike_off(Range copied, auto on_done) {
    split_at(copied.first);
    needs_.erase_if([&](Need& need) {
      if (need.range.first < copied.first || need.range.first >= copied.end) return false;
      const Position done = std::min(copied.end, need.range.end) - need.range.first;
      need.range.first += done;
      on_done(need, done);
      return need.range.first == need.range.end;
    });
  }

  [[nodiscard]] bool empty() const { return needs_.empty(); }
  [[nodiscard]] const Need& first() const { return *needs_.begin(); }
  // The first, and those after it that the same disks hold.
  [[nodiscard]] std::span<const Need> scarcest() const;
  // The fewest of `seats` that hold any of them.
  [[nodiscard]] int fewest_among(SeatSet seats) const;
  // How many entries they have below that position.
  [[nodiscard]] Position count_below(Position end) const;
  // Some had no room.
  [[nodiscard]] bool overflows() const { return overflows_; }

 private:
  static constexpr std::size_t kMost = 128;

  // If there is room.
  void split_at(Position position);

  const Plan& plan_;
  List<Need> needs_;
  bool overflows_ = false;
};

}  // namespace kestrel::protocol::core
