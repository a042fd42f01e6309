// Keeps a node's frames away from nodes that have another plan, in which its identifiers mean other things.
//
// While nothing is being confirmed, the computers may have come back with another plan. So the node is then
// *hushed*: it sends only what its group needs to go on, in forms that are no plan's data. The table of
// frames says which those are. Once it has heard another plan's group begin, its own is over.
#pragma once

#include "protocol/core/plan.hpp"

namespace kestrel::protocol::core {

// By then a group that has gone on has removed a node, and one with another plan has not yet begun.
inline Nanos time_to_hush(const Plan& plan) {
  return std::min((plan.quiet_beats + 2) * plan.timing.beat, plan.timing.hush);
}

class PlanGuard {
 public:
  explicit PlanGuard(const Plan& plan) : time_to_hush_(time_to_hush(plan)) {}

  void on_other_hello(Nanos at) { other_hello_at_ = at; }
  // An era has been founded with another plan.
  void on_supplanted() { supplanted_ = true; }
  void on_progress() { supplanted_ = false; }
  // A group has had this plan.
  void on_proved() { proved_ = true; }

  // Another plan's founding is then no misread frame.
  [[nodiscard]] bool expects_other_founding(const Timing& timing, Nanos at) const {
    return at < other_hello_at_ + timing.policy.rejoin;
  }
  [[nodiscard]] bool is_supplanted() const { return supplanted_; }
  [[nodiscard]] bool is_proved() const { return proved_; }
  // A majority of the computers had this plan at `sure_at`. A `passive` sender cannot destroy a frame that
  // two flips have turned into another, so it is hushed too.
  [[nodiscard]] Nanos hushed_from(Nanos sure_at, bool passive) const {
    return supplanted_ || passive ? kLongAgo : sure_at + time_to_hush_;
  }

 private:
  Nanos time_to_hush_;
  Nanos other_hello_at_ = kLongAgo;
  bool supplanted_ = false;
  bool proved_ = false;
};

// Which computers have shown this plan, with or without a log. Their disks can then be copied.
class Kin {
 public:
  Kin() { shown_at_.fill(kLongAgo); }

  void on_shown(const Plan& plan, Seat self, Seat other, Nanos at) {
    shown_at_[other] = shown_at_[self] = at;
    for (const Nanos one : shown_at_) {
      if (std::ranges::count_if(shown_at_, [&](Nanos later) { return later >= one; }) >= plan.majority())
        majority_at_ = std::max(majority_at_, one);
    }
  }
  // A computer that has a vote has shown it.
  void on_group(Nanos at) { majority_at_ = at; }
  [[nodiscard]] Nanos majority_at() const { return majority_at_; }

 private:
  std::array<Nanos, kMaxComputers> shown_at_;
  Nanos majority_at_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
