// Fills the holes in a computer's disk from the others, newest first, in the time that nothing else wants. A
// hole above the frontier goes ahead of slow data, unless the other disks soon carry the frontier past it.
#pragma once

#include "protocol/core/log/frontier.hpp"
#include "protocol/core/log/walk.hpp"

namespace kestrel::protocol::core {

class Refiller {
 public:
  Refiller(Context& context, const Frontier& frontier, Transmitter& transmitter)
      : context_(context), frontier_(frontier), walk_(context, transmitter) {}

  // The computer has begun a log, and lacks what came just before.
  void begin();
  // Another computer may hold what the rest lacked.
  void start_over() { survey_at_ = kLongAgo; }
  [[nodiscard]] bool busy() const { return walk_.active(); }
  void on_part(Seat seat, Nanos at) { walk_.on_part(seat, at); }
  // Returns whether the frontier was waiting for it.
  bool on_page(Seat seat, Page page);
  // The disk lacks some entry between the frontier and there.
  [[nodiscard]] bool has_hole_below(Position end) const {
    const Range hole = hole_from(frontier_.safe(), end);
    return hole.first < hole.end;
  }
  // `end`: of the confirmed entries. Returns when to call again.
  Nanos poll(SeatSet others, Position end);

 private:
  [[nodiscard]] Range hole_from(Position from, Position end) const;
  void choose_next_hole();

  Context& context_;
  const Frontier& frontier_;
  Walk walk_;
  Position below_ = 0;  // the holes above this have been tried
  Nanos survey_at_ = kLongAgo;
  Nanos press_at_ = kNever;
};

}  // namespace kestrel::protocol::core
