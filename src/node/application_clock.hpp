// The time that an application sees, and its one timer, on a stack's synchronised clock or on the pulse line.
#pragma once

#include "node/clock.hpp"
#include "protocol/stack.hpp"

namespace kestrel::node {

// Arguments named `now` are bus time.
class ApplicationClock {
 public:
  // `leeway`: a timer that a correction has left no further behind than this is still on time.
  ApplicationClock(const Clock& clock, Nanos leeway) : clock_(clock), leeway_(leeway) {}

  // Until this is called, vehicle time is the bus time since `zero`. While the stack has no time, a timer
  // counts from when it was set, but fires no sooner than `patient_until`, or `least_gap` after the last.
  void follow(const protocol::Stack& stack, Nanos patient_until = kNever, Nanos least_gap = {}) {
    stack_ = &stack;
    patient_until_ = patient_until;
    least_gap_ = least_gap;
  }
  void set_zero(Nanos zero);
  // Ask after each call into the stack, and if so call on_correction.
  [[nodiscard]] bool corrected() const { return stack_ != nullptr && stack_->clock_changes() != changes_; }
  void on_correction(Nanos now);

  [[nodiscard]] protocol::VehicleTime read(Nanos now) const;
  // What the application is told. It waits at a timer's time until that has fired, unless a leap passes it.
  [[nodiscard]] Nanos shown(Nanos now) const;

  void set_timer(Nanos now, Nanos at);
  void fire(Nanos now);
  [[nodiscard]] Nanos timer() const { return timer_; }
  // In bus time.
  [[nodiscard]] Nanos due() const { return due_; }

 private:
  [[nodiscard]] Nanos aim(Nanos now) const;

  const Clock& clock_;
  Nanos leeway_;
  const protocol::Stack* stack_ = nullptr;
  Nanos zero_ = kNever;
  Nanos timer_ = kNever;  // vehicle time
  Nanos set_at_{};
  Nanos patient_until_ = kNever;
  Nanos least_gap_{};
  Nanos due_ = kNever;
  mutable Nanos floor_{};  // the latest vehicle time that it has shown
  Nanos fired_at_ = kNever;
  std::uint32_t changes_ = 0;
};

}  // namespace kestrel::node
