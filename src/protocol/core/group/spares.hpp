// Which computers wait a turn before they beat, where adapters can take no vouch back.
//
// A vouch for each beat takes a sixth of such an adapter's time. So only a majority vouches at once: the
// first seats, which have the idlest adapters, but for those that are sending a snapshot or a page. One that
// has left a beat to a spare may be dead, and is not counted on until it beats again.
#pragma once

#include "protocol/core/plan.hpp"

namespace kestrel::protocol::core {

class Spares {
 public:
  explicit Spares(int majority) : majority_(majority) {}

  void on_frame(IdUse use) {
    if (use.kind == Kind::beat) missing_ &= ~seat_bit(use.owner);
    if (use.kind == Kind::snapshot || use.kind == Kind::pressing_reply || use.kind == Kind::refill)
      serving_ |= seat_bit(use.owner);
  }
  // The log has taken that computer's vouch for a beat.
  void on_beat(Seat seat, bool passed, SeatSet view) {
    beaters_ |= seat_bit(seat);
    if (!passed) return;
    SeatSet failed = 0;
    for_each_node(view & ~std::exchange(beaters_, 0),
                  [&](Seat one) { failed |= include(one, view) ? 0 : seat_bit(one); });
    missing_ = (missing_ | failed) & view;
    served_ = std::exchange(serving_, 0);
  }

  [[nodiscard]] bool include(Seat seat, SeatSet view) const {
    if ((missing_ & seat_bit(seat)) != 0) return false;
    const SeatSet busy = serving_ | served_;
    const SeatSet lower = seat_bit(seat) - 1;
    const SeatSet before = (busy & seat_bit(seat)) != 0 ? ~busy | lower : ~busy & lower;
    return std::popcount<SeatSet>(before & view & ~missing_) >= majority_;
  }

 private:
  int majority_;
  SeatSet beaters_ = 0;  // since the last beat
  SeatSet serving_ = 0;  // likewise
  SeatSet served_ = 0;   // in the beat before that
  SeatSet missing_ = 0;
};

}  // namespace kestrel::protocol::core
