// The time that an application sees, and its one timer, on a stack's synchronised clock or on the pulse line.
#pragma once

#include <algorithm>

#include "node/application.hpp"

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
  enum class Due : std::uint8_t { nothing, timer, no_time };

  // `leeway`: a timer that a correction has moved by no more than this is still on time.
  ApplicationClock(const LocalTime& clock, Nanos leeway) : clock_(clock), leeway_(leeway) {}

  // The node starts, on a bus with that bit time.
  void start(Nanos now, Nanos bit) {
    patient_until_ = now + kBitsToLearnTheTime * bit;
    least_gap_ = kBitsBetweenOwnTimers * bit;
  }
  // Until this is called, vehicle time is the host's time since `zero`.
  void follow(const protocol::Stack& stack) { stack_ = &stack; }
  void set_zero(Nanos zero);
#ifndef KESTREL_FIRMWARE
  // Vehicle time begins there, and not at 0.
  void set_age(Nanos age) { floor_ = age_ = age; }
#endif
  // Ask after each call into the stack, and if so call on_correction.
  [[nodiscard]] bool corrected() const { return stack_ != nullptr && stack_->clock_changes() != changes_; }
  void on_correction(Nanos now);

  [[nodiscard]] protocol::VehicleTime read(Nanos now) const;
  // What the application is told. It waits at a timer's time until that has fired, unless a leap passes it.
  [[nodiscard]] Nanos shown(Nanos now) const;
  // Of that. kNever while it stands still above the group's time.
  [[nodiscard]] Nanos error(Nanos now) const {
    const protocol::VehicleTime time = read(now);
    return time.now + std::max(leeway_, kRounding) < floor_ ? kNever : time.error;
  }

  void set_timer(Nanos now, Nanos at);
  // At due() or later. It says which callback that calls for.
  Due fire(Nanos now);
  [[nodiscard]] Nanos timer() const { return timer_; }
  // In the host's time.
  [[nodiscard]] Nanos due() const { return std::min(due_, no_time_due_); }
  [[nodiscard]] Nanos no_time_due() const { return no_time_due_; }

 private:
  // What aiming a timer may miss it by.
  static constexpr Nanos kRounding = std::chrono::microseconds(1);
  static constexpr Nanos kLongestLook = std::chrono::hours(1);

  void aim(Nanos now);
  [[nodiscard]] Nanos reaches_timer(Nanos now, Nanos time) const;

  const LocalTime& clock_;
  Nanos leeway_;
  const protocol::Stack* stack_ = nullptr;
#ifdef KESTREL_FIRMWARE
  static constexpr Nanos age_{};
#else
  Nanos age_{};
#endif
  Nanos zero_ = kNever;
  Nanos timer_ = kNever;  // vehicle time
  Nanos patient_until_ = kNever;
  Nanos least_gap_{};
  Nanos due_ = kNever;
  Nanos no_time_due_ = kNever;
  mutable Nanos floor_{};  // the latest vehicle time that it has shown
  Nanos fired_at_ = kNever;
  std::uint32_t changes_ = 0;
};

inline void ApplicationClock::set_zero(Nanos zero) {
  zero_ = zero;
  if (stack_ == nullptr) aim(zero);
}

inline protocol::VehicleTime ApplicationClock::read(Nanos now) const {
  if (stack_ != nullptr) return stack_->vehicle_time(clock_.local(now));
  return zero_ == kNever ? protocol::VehicleTime{} : protocol::VehicleTime{now - zero_ + age_, Nanos{0}};
}

inline Nanos ApplicationClock::shown(Nanos now) const {
  const Nanos time = read(now).now;
  if (now == fired_at_ && time - floor_ <= leeway_) return floor_;
  return floor_ = std::max(now <= due_ && time - timer_ <= leeway_ ? std::min(time, timer_) : time, floor_);
}

inline void ApplicationClock::set_timer(Nanos now, Nanos at) {
  floor_ = shown(now);
  timer_ = at;
  no_time_due_ = at == kNever ? kNever : std::max(now + at - age_, patient_until_);
  aim(now);
}

inline ApplicationClock::Due ApplicationClock::fire(Nanos now) {
  const Nanos time = read(now).now;
  if (time + std::max(leeway_, kRounding) >= timer_) {
    // A timer that a pause or a leap of the clock made late does not hide that.
    floor_ = std::max({now == due_ ? timer_ : time, timer_, floor_});
    fired_at_ = now;
    timer_ = due_ = no_time_due_ = kNever;
    return Due::timer;
  }
  aim(now);
  due_ = std::max(due_, now + Nanos{1});
  if (now < no_time_due_) return Due::nothing;
  no_time_due_ = kNever;
  patient_until_ = now + least_gap_;
  return Due::no_time;
}

inline void ApplicationClock::on_correction(Nanos now) {
  changes_ = stack_->clock_changes();
  aim(now);
}

inline void ApplicationClock::aim(Nanos now) {
  due_ = kNever;
  if (timer_ == kNever) return;
  const Nanos time = read(now).now;
  if (time >= age_) no_time_due_ = kNever;
  if (time != kLongAgo) due_ = stack_ == nullptr ? zero_ + timer_ - age_ : reaches_timer(now, time);
}

// The two clocks run at almost the same rate, so each guess is better than the last by that much.
inline Nanos ApplicationClock::reaches_timer(Nanos now, Nanos time) const {
  if (time >= timer_) return time - timer_ <= leeway_ ? now : now - Nanos{1};
  Nanos wait = timer_ - time;
  Nanos then = read(now + wait).now;
  // A correction backwards holds the clock still, so look past that.
  while (then == time && wait < kLongestLook) then = read(now + (wait *= 2)).now;
  return std::max(now + wait + (timer_ - then), now);
}

}  // namespace kestrel::node
