// Waits until a member would have got a message through, if it had one. A timeout cannot tell that, since
// nothing bounds a jam. So it counts *rounds*, in each of which the channel had room and the log moved.
// Freestanding.
#pragma once

#include <algorithm>

#include "can/units.hpp"

namespace kestrel::node {

class Patience {
 public:
  explicit Patience(Nanos least_round) : least_round_(least_round) {}

  // kNever ends the wait.
  void count_from(Nanos at) {
    if (at == from_) return;
    from_ = round_began_ = at;
    rounds_ = 0;
  }
  // When the present round can be over.
  [[nodiscard]] Nanos due() const { return std::min(round_began_ + least_round_, kNever); }
  // At due() or later. `passable_at`: the last time that there was room and the log moved.
  void look(Nanos now, Nanos passable_at) {
    if (passable_at <= round_began_) return;
    round_began_ = now;
    ++rounds_;
  }
  [[nodiscard]] Nanos round_began() const { return round_began_; }
  [[nodiscard]] int rounds() const { return rounds_; }

 private:
  Nanos least_round_;
  Nanos from_ = kNever;
  Nanos round_began_ = kNever;
  int rounds_ = 0;
};

}  // namespace kestrel::node
