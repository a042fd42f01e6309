// Keeps a node that has another vehicle's plan from being misread, and lets it find that out.
//
// At first it sends nothing but greetings, which no plan can take for anything else. A computer adds hellos
// once it knows that a majority of computers have its plan, so that no group has another. A snapshot, whose
// hash covers the whole fingerprint, lifts all limits.
#pragma once

#include "protocol/core/policy/transmitter.hpp"

namespace kestrel::protocol::core {

class PlanCheck {
 public:
  PlanCheck(Context& context, Transmitter& transmitter) : context_(context), transmitter_(transmitter) {
    transmitter.confine(Scope::greetings);
    if (context.is_computer()) on_greeting(context.seat);
  }

  // That computer has the same plan.
  void on_greeting(int seat) {
    if (seat < context_.plan.seats()) alike_ |= seat_bit(static_cast<Seat>(seat));
    if (std::popcount(alike_) >= context_.plan.majority()) widen(Scope::hellos);
  }
  // Its sender has the same plan, and knows that a majority has.
  void on_hello() {
    widen(Scope::hellos);
    busy_since_ = kNever;
  }
  void on_snapshot() { widen(Scope::all); }
  // Faults may be why no snapshot comes, as when the node's own frames fail where it hears the group.
  void on_error() { busy_since_ = kNever; }
  void on_frame(const IdUse& use, const can::Event& event) {
    if (transmitter_.scope() != Scope::all && event.kind == can::EventKind::received)
      look_at(use, event.frame);
  }

  [[nodiscard]] bool may_found() const { return transmitter_.scope() >= Scope::hellos; }

 private:
  void widen(Scope scope) { transmitter_.confine(std::max(scope, transmitter_.scope())); }
  void look_at(const IdUse& use, const can::Frame& frame);

  Context& context_;
  Transmitter& transmitter_;
  can::Frame last_{};
  Nanos last_at_ = kLongAgo;
  Nanos busy_since_ = kNever;  // a group has been at work without a break, and has sent no snapshot that fits
  SeatSet alike_ = 0;
  bool reported_ = false;
};

}  // namespace kestrel::protocol::core
