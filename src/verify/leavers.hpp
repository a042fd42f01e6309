// A node that is asked to leave refuses new messages at once, reports `excluded` once, after its earlier
// messages have outcomes, and does not rejoin. Nor does it stay, once nothing keeps it.
#pragma once

#include "verify/submits.hpp"

namespace kestrel::verify {

class Leavers {
 public:
  Leavers(CheckContext& context, Submits& submits) : context_(context), submits_(submits) {}

  // Call before the situation and the submits take note.
  void on_fault(const record::Fault& fault);
  void on_outcome(const record::Event& event, const Message& message);
  void on_excluded(const record::Event& event);
  void on_delivery(const record::Delivery& delivery);

  [[nodiscard]] NodeSet leaving() const { return context_->situation.health().leaving & ~switched_off_; }

  KESTREL_SAVED_EXCEPT((context_, submits_), asked_at_, free_since_, reported_, left_, switched_off_);

 private:
  void judge_stay(NodeId node, const record::Delivery& delivery);

  Link<CheckContext> context_;
  Link<Submits> submits_;
  std::array<Nanos, kMaxNodes> asked_at_{};
  std::array<Nanos, kMaxNodes> free_since_{};  // to go
  NodeSet reported_ = 0;                       // `excluded`, since they were asked
  NodeSet left_ = 0;                           // so switching them off excuses nothing
  NodeSet switched_off_ = 0;                   // by a signal, which gives them no time to leave
};

}  // namespace kestrel::verify
