// How far the announcements have made the log safe without a hole. A message waits for what was ordered
// before it, so that a loss of f disks can cut the log short but leaves no hole below an accepted message.
#pragma once

#include <array>

#include "protocol/core/log/messages.hpp"

namespace kestrel::protocol::core {

class Frontier {
 public:
  Frontier(Context& context, Arena& arena)
      : context_(context), claims_(arena.take<Claims>(context.plan.computers.size())) {}

  void on_synced(Seat seat, Range range);
  // Takes it on trust that everything below is safe.
  void raise(Position position);

  [[nodiscard]] Position position() const { return position_; }

 private:
  using Claims = std::array<Range, Announcement::kMostAtOnce>;

  // Where f+1 disks' ranges end, of those that start at `from` or below.
  [[nodiscard]] Position reach(Position from) const;

  Context& context_;
  std::span<Claims> claims_;  // by seat
  Position position_ = 0;
  Nanos stuck_since_ = kNever;  // f+1 disks hold something beyond it
};

}  // namespace kestrel::protocol::core
