// The time that an application sees, and its one timer, on a stack's synchronised clock or on the pulse line.
#pragma once

#include <algorithm>

#include "protocol/stack.hpp"

namespace kestrel::node {

// The simulator keeps true time, and gives its stack that of a clock which drifts. A board has only its own.
class LocalTime {
 public:
  [[nodiscard]] virtual Nanos local(Nanos time) const { return time; }

 protected:
  ~LocalTime() = default;
};

// Freestanding. Arguments named `now` are the host's time.
class ApplicationClock {
 public:
  // `leeway`: a timer that a correction has left no further behind than this is still on time.
  ApplicationClock(const LocalTime& clock, Nanos leeway) : clock_(clock), leeway_(leeway) {}

  // Until this is called, vehicle time is the host's time since `zero`. While the stack has no time, a timer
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
  // In the host's time.
  [[nodiscard]] Nanos due() const { return due_; }

 private:
  [[nodiscard]] Nanos aim(Nanos now) const;

  const LocalTime& clock_;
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

inline void ApplicationClock::set_zero(Nanos zero) {
  zero_ = zero;
  if (stack_ == nullptr) due_ = aim(zero);
}

inline protocol::VehicleTime ApplicationClock::read(Nanos now) const {
  if (stack_ != nullptr) return stack_->vehicle_time(clock_.local(now));
  return zero_ == kNever ? protocol::VehicleTime{} : protocol::VehicleTime{now - zero_, Nanos{0}};
}

inline Nanos ApplicationClock::shown(Nanos now) const {
  const Nanos time = read(now).now;
  if (now == fired_at_ && time - floor_ <= leeway_) return floor_;
  return floor_ = std::max(now <= due_ && time - timer_ <= leeway_ ? std::min(time, timer_) : time, floor_);
}

inline void ApplicationClock::set_timer(Nanos now, Nanos at) {
  floor_ = shown(now);
  timer_ = at;
  set_at_ = now;
  due_ = aim(now);
}

// A timer that a pause or a leap of the clock made late does not hide that.
inline void ApplicationClock::fire(Nanos now) {
  const Nanos time = read(now).now;
  floor_ = std::max(now == due_ && time != kLongAgo ? timer_ : time, floor_);
  fired_at_ = now;
  patient_until_ = std::max(patient_until_, now + least_gap_);
  timer_ = due_ = kNever;
}

inline void ApplicationClock::on_correction(Nanos now) {
  changes_ = stack_->clock_changes();
  due_ = aim(now);
}

// The two clocks run at almost the same rate, so each guess is better than the last by that much.
inline Nanos ApplicationClock::aim(Nanos now) const {
  if (timer_ == kNever) return kNever;
  if (stack_ == nullptr) return zero_ == kNever ? kNever : zero_ + timer_;
  const Nanos time = read(now).now;
  if (time == kLongAgo) return std::max({set_at_ + timer_, patient_until_, now});
  if (time >= timer_) return time - timer_ <= leeway_ ? now : now - Nanos{1};
  const Nanos guess = now + (timer_ - time);
  return std::max(guess + (timer_ - read(guess).now), now);
}

}  // namespace kestrel::node
