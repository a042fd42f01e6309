// A round that has its tick to itself, if nodes fail only by crashing. Every node then knows what is due, so
// each omission is repaired once and at once. Recovery has the costs for any other round.
//
// Some costs rule each other out, so the bound is the dearest of a few cases: a computer or a listener fails,
// and the other bus is lost before its accept or after. journal/tick-cases.md has a trace of each cost.
#pragma once

#include "analysis/recovery.hpp"

namespace kestrel::analysis {

class TickRound {
 public:
  // Whether the vehicle's rounds are of that kind, provided that nodes only crash and each ends before the
  // next tick.
  static bool covers(const Rounds& rounds, Faults faults);

  TickRound(const Rounds& rounds, const Trigger& tick, Faults faults);

  // What slower frames take, besides the one that has the bus at the tick.
  [[nodiscard]] Nanos slip() const;
  // What the faults add.
  [[nodiscard]] std::vector<Term> terms(int omissions) const;
  // The part of that which needs no hold-back.
  [[nodiscard]] Nanos after_commit(int omissions) const;

 private:
  // A computer that comes back from outside the view. After its snapshot it is behind for a while.
  enum class Newcomer : std::uint8_t { none, behind, in_step };

  struct Case {
    int omissions = 0;
    NodeSet failing = 0;  // one of these nodes crashes
    Newcomer newcomer = Newcomer::none;
    bool overtaken = false;  // the other bus carries the accept first, and then dies
  };

  [[nodiscard]] std::vector<Case> cases(int omissions) const;
  [[nodiscard]] std::vector<Term> terms_of(const Case& faults) const;
  [[nodiscard]] Nanos intrusion(const Case& faults, bool elects) const;
  [[nodiscard]] Nanos reply(protocol::core::Kind kind, int size) const {
    return rounds_.gap + rounds_.control_frame(kind, size);
  }
  [[nodiscard]] Nanos omission(bool behind) const;
  [[nodiscard]] Nanos ask_after_commit() const;
  [[nodiscard]] Nanos silence() const;
  [[nodiscard]] Nanos election() const;
  [[nodiscard]] Nanos bid() const;
  [[nodiscard]] Nanos unheld_polls() const;
  [[nodiscard]] Nanos frames_of(NodeSet senders) const;
  [[nodiscard]] Nanos alone() const;
  [[nodiscard]] std::optional<Nanos> call_for(NodeSet silent) const;

  const Rounds& rounds_;
  const Trigger& tick_;
  const protocol::core::Timing& timing_;
  Faults faults_;
  Recovery recovery_;
  NodeSet computers_;
  NodeSet senders_ = 0;
  Nanos answer_{};   // the longest of the tick's frames, as a reply
  int answers_ = 0;  // that a call for one message draws
};

}  // namespace kestrel::analysis
