// How far the announcements show the log to be on f+1 disks, without a hole.
#pragma once

#include <array>

#include "protocol/core/log/messages.hpp"

namespace kestrel::protocol::core {

class Frontier {
 public:
  Frontier(const Plan& plan, Arena& arena)
      : claims_(arena.take<Claims>(plan.computers.size())), crashes_(plan.crashes) {}

  void on_synced(Seat seat, Range range);
  // Passes over any hole below.
  void raise(Position position);

  [[nodiscard]] Position position() const { return position_; }
  // It is on f+1 disks, whatever holes lie below.
  [[nodiscard]] bool safe(Position position) const;

 private:
  using Claims = std::array<Range, Announcement::kMostAtOnce>;

  void advance();
  // How far f+1 disks go on from here.
  [[nodiscard]] Position reach() const;

  std::span<Claims> claims_;  // by seat
  Position position_ = 0;
  int crashes_;
};

}  // namespace kestrel::protocol::core
