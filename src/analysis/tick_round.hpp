// What faults add to a round that has its tick to itself, if nodes fail only by crashing. Every node then
// knows what is due, so each omission is repaired once and at once. Recovery has the costs for any other
// round.
#pragma once

#include "analysis/recovery.hpp"

namespace kestrel::analysis {

class TickRound {
 public:
  // Whether the vehicle's rounds are of that kind, provided that each ends before the next tick.
  static bool covers(const Rounds& rounds, Faults faults);

  TickRound(const Rounds& rounds, Faults faults);

  [[nodiscard]] std::vector<Term> terms(int omissions) const;

 private:
  [[nodiscard]] Nanos reply(protocol::core::Kind kind, int size) const {
    return rounds_.gap + rounds_.control_frame(kind, size);
  }
  [[nodiscard]] Nanos omission() const;
  [[nodiscard]] Nanos ask_after_commit() const;
  [[nodiscard]] Nanos stuck_bus() const;

  const Rounds& rounds_;
  const protocol::core::Timing& timing_;
  Faults faults_;
  Nanos least_frame_;
  Nanos saved_{};    // at the least, by the lack of a dead sender's message in a round that waits for it
  int answers_ = 1;  // that a call for one message draws
};

}  // namespace kestrel::analysis
