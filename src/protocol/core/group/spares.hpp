// Which computers wait a turn before they beat, where adapters can take no vouch back.
//
// A vouch for each beat takes a sixth of such an adapter's time. So only a majority vouches at once: the
// first seats, which have the idlest adapters, but for those that are sending a snapshot or a page.
#pragma once

#include "protocol/core/plan.hpp"

namespace kestrel::protocol::core {

class Spares {
 public:
  void on_frame(IdUse use) {
    if (use.kind == Kind::snapshot || use.kind == Kind::pressing_reply || use.kind == Kind::refill)
      serving_ |= seat_bit(use.owner);
  }
  void on_beat() { served_ = std::exchange(serving_, 0); }

  [[nodiscard]] bool include(Seat seat, SeatSet view, int majority) const {
    const SeatSet busy = serving_ | served_;
    const SeatSet lower = seat_bit(seat) - 1;
    const SeatSet before = (busy & seat_bit(seat)) != 0 ? ~busy | lower : ~busy & lower;
    return std::popcount<SeatSet>(before & view) >= majority;
  }

 private:
  SeatSet serving_ = 0;  // since the last beat
  SeatSet served_ = 0;   // in the beat before that
};

}  // namespace kestrel::protocol::core
