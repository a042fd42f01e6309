#include "node/application_clock.hpp"

#include <algorithm>

namespace kestrel::node {

void ApplicationClock::set_zero(Nanos zero) {
  zero_ = zero;
  if (stack_ == nullptr) due_ = aim(zero);
}

protocol::VehicleTime ApplicationClock::read(Nanos now) const {
  if (stack_ != nullptr) return stack_->vehicle_time(clock_.local(now));
  return zero_ == kNever ? protocol::VehicleTime{} : protocol::VehicleTime{now - zero_, Nanos{0}};
}

Nanos ApplicationClock::shown(Nanos now) const {
  const Nanos time = read(now).now;
  if (now == fired_at_ && time - floor_ <= leeway_) return floor_;
  return floor_ = std::max(now <= due_ && time - timer_ <= leeway_ ? std::min(time, timer_) : time, floor_);
}

void ApplicationClock::set_timer(Nanos now, Nanos at) {
  floor_ = shown(now);
  timer_ = at;
  set_at_ = now;
  due_ = aim(now);
}

// A timer that a pause or a leap of the clock made late does not hide that.
void ApplicationClock::fire(Nanos now) {
  const Nanos time = read(now).now;
  floor_ = std::max(now == due_ && time != kLongAgo ? timer_ : time, floor_);
  fired_at_ = now;
  patient_until_ = std::max(patient_until_, now + least_gap_);
  timer_ = due_ = kNever;
}

void ApplicationClock::on_correction(Nanos now) {
  changes_ = stack_->clock_changes();
  due_ = aim(now);
}

// The two clocks run at almost the same rate, so each guess is better than the last by that much.
Nanos ApplicationClock::aim(Nanos now) const {
  if (timer_ == kNever) return kNever;
  if (stack_ == nullptr) return zero_ == kNever ? kNever : zero_ + timer_;
  const Nanos time = read(now).now;
  if (time == kLongAgo) return std::max({set_at_ + timer_, patient_until_, now});
  if (time >= timer_) return time - timer_ <= leeway_ ? now : now - Nanos{1};
  const Nanos guess = now + (timer_ - time);
  return std::max(guess + (timer_ - read(guess).now), now);
}

}  // namespace kestrel::node
