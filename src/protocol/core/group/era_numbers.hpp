// Which numbers an era may have, so that no disks can hide one that a later era does not pass.
//
// With five computers, an old, a blank and a missing disk can be all that knew of any number of eras. So
// numbers come in *blocks*, and a bare majority cannot leave its block.
//
//   - A number is recorded only once a *wide* quorum has synced one in the block before: more disks than can
//     ever be hidden. A blank one counts, since it stays blank until it has that number or a higher one.
//   - So any quorum shows a number that is at most one block behind the last era, and the second block on is
//     above every era.
//   - A skip goes there block by block. Wherever it is cut short, a bare majority can go on from there.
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
  [[nodiscard]] bool has_blocks() const { return wide() > plan_.seats() - plan_.majority() + 1; }
  // The first number of its block, and of the next.
  [[nodiscard]] Era block_of(Era era) const { return has_blocks() ? era - era % block() : 0; }
  [[nodiscard]] Era next_block(Era era) const { return block_of(era) + block(); }
  // Above every era, if that is the highest number on the disks of a quorum. The half block is room for an
  // era that outgrows its number.
  [[nodiscard]] Era beyond(Era era) const { return next_block(era) + block() * 3 / 2; }
  // It is time to open the next block, while a wide quorum is at hand.
  [[nodiscard]] bool runs_short(Era era) const { return has_blocks() && era % block() >= block() / 2; }
  // What to record once that era is founded, so that the next can be in the next block.
  [[nodiscard]] Era after_founding(Era era, bool by_wide_quorum) const {
    return by_wide_quorum && runs_short(era) ? next_block(era) : era;
  }

 private:
  static constexpr Era kCallsInABlock = 256;

  [[nodiscard]] Era block() const { return kCallsInABlock * plan_.seats(); }

  const Plan& plan_;
};

}  // namespace kestrel::protocol::core
