// The commands that a gateway has yet to write to its segment. They go one at a time, so in the agreed order.
#pragma once

#include <utility>

#include "can/frame.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::node {

// A gateway's ordinary CAN controllers, one for each of its segments. One mailbox of each is used. What they
// receive and send is told to Application::on_segment.
class SegmentControllers {
 public:
  // The controller tries until the frame is sent, also after bus-off.
  virtual void load_segment(SegmentId segment, const can::Frame& frame) = 0;
  // An attempt already on the wire runs to its end, and is not retried.
  virtual void abort_segment(SegmentId segment) = 0;

 protected:
  ~SegmentControllers() = default;
};

class CommandQueue {
 public:
  // `abort_time`: for how long after an abort the frame may still be reported as sent.
  CommandQueue(SegmentControllers& controllers, SegmentId segment, Nanos abort_time)
      : controllers_(controllers), abort_time_(abort_time), segment_(segment) {}

  // If it is full, the oldest that is not yet in the controller makes room.
  void push(const can::Frame& frame, Nanos expires) {
    if (size_ == waiting_.size()) remove(1);
    waiting_[size_++] = {frame, expires};
  }
  void drop_if(auto matches) {
    for (Waiting& one : std::span(waiting_).first(size_)) {
      if (matches(one.frame)) one.expires = kLongAgo;
    }
  }
  [[nodiscard]] bool has_id_of(const can::Frame& frame) const {
    return std::ranges::any_of(std::span(waiting_).first(size_), [&](const Waiting& one) {
      return one.frame.arbitration_key() == frame.arbitration_key();
    });
  }
  void on_sent(const can::Frame& frame) {
    if (frame == waiting_[0].frame && std::exchange(loaded_, false)) remove(0);
  }

  // Call after any of those, and again at the time that it returns.
  Nanos act(Nanos now) {
    for (; size_ != 0 && waiting_[0].expires <= now; remove(0)) {
      if (!std::exchange(loaded_, false)) continue;
      controllers_.abort_segment(segment_);
      free_at_ = now + abort_time_;
    }
    if (size_ == 0) return kNever;
    if (now < free_at_) return free_at_;
    if (!std::exchange(loaded_, true)) controllers_.load_segment(segment_, waiting_[0].frame);
    return waiting_[0].expires;
  }

 private:
  struct Waiting {
    can::Frame frame;
    Nanos expires{};
  };

  void remove(std::size_t index) { std::shift_left(waiting_.begin() + index, waiting_.begin() + size_--, 1); }

  SegmentControllers& controllers_;
  Nanos abort_time_;
  Nanos free_at_ = kLongAgo;
  std::array<Waiting, vehicle::kMaxWaitingCommands> waiting_{};
  std::size_t size_ = 0;
  SegmentId segment_;
  bool loaded_ = false;  // the first is in the controller
};

}  // namespace kestrel::node
