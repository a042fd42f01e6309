// Which numbers an era may have, so that no disks can hide one that a later era does not pass.
//
// With five computers, an old, a blank and a missing disk can be all that knew of any number of eras. So
// numbers come in *blocks*, and a bare majority cannot leave its block.
//
//   - Each block ends in a *gate*. An era there needs a *wide* quorum: more disks than can ever be hidden.
//     A blank one counts, since it stays blank until it has that number or a higher one.
//   - The next block is open only once a wide quorum has synced a number in this one.
//   - So any quorum shows a number that is at most one block behind the last era, and the gate two blocks on
//     is above every era. The block between is room for an era that outgrows its number.
#pragma once

#include "protocol/core/plan.hpp"

namespace kestrel::protocol::core {

class EraNumbers {
 public:
  explicit EraNumbers(const Plan& plan) : plan_(plan) {}

  [[nodiscard]] int wide() const {
    // At most f are missing or old, and at most f blank or old, beside a written majority.
    const int spares = plan_.seats() - plan_.majority();
    const int f = std::min(plan_.crashes, spares);
    return f + std::min(f, spares / 2) + 1;
  }
  // Otherwise every era is on a wide quorum.
  [[nodiscard]] bool has_gates() const { return wide() > plan_.seats() - plan_.majority() + 1; }
  [[nodiscard]] bool in_gate(Era era) const { return has_gates() && era % block() >= block() - gate(); }
  [[nodiscard]] bool reaches_gate(Era from, Era to) const { return to >= next_block(from) - gate(); }
  // Above every era, if that is the highest number on the disks of a quorum.
  [[nodiscard]] Era gate_beyond(Era era) const { return next_block(era) + 2 * block() - gate(); }
  // It is time to open the next block, while a wide quorum is at hand.
  [[nodiscard]] bool runs_short(Era era) const { return has_gates() && era % block() >= block() / 2; }
  // What to record once that era is founded, so that the next can be in the next block.
  [[nodiscard]] Era after_founding(Era era, bool by_wide_quorum) const {
    return in_gate(era) || (by_wide_quorum && runs_short(era)) ? next_block(era) : era;
  }

 private:
  static constexpr Era kCallsInABlock = 256;
  static constexpr Era kCallsInAGate = 16;

  [[nodiscard]] Era block() const { return kCallsInABlock * plan_.seats(); }
  [[nodiscard]] Era gate() const { return kCallsInAGate * plan_.seats(); }
  [[nodiscard]] Era next_block(Era era) const { return era - era % block() + block(); }

  const Plan& plan_;
};

}  // namespace kestrel::protocol::core
