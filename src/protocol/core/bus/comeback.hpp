// For stock adapters: how nodes come back from bus-off.
//
// An adapter that is bus-off hears nothing, and each comes back in its own time. If the first to find the bus
// working sent what it had waiting, the others would miss that, and their logs would differ. So a node first
// *knocks*, with a frame that enters no log. Whoever hears a knock waits until every adapter can be back.
//
// An adapter cannot rest between attempts, so each knock that fails is a burst. The node therefore pauses
// before the next. If the others can be heard, the fault is its own, and the pause grows until it is long
// enough for them to found an era in.
#pragma once

#include "protocol/core/codec/control.hpp"

namespace kestrel::protocol::core {

class Comeback {
 public:
  explicit Comeback(const Timing& timing) : timing_(timing) {}

  // As a greeting it is no other plan's data.
  static can::Frame knock(const Plan& plan, NodeId node) {
    return frame_of(plan.whole_id(Kind::plea, node), kSize);
  }
  static bool is_knock(const Plan& plan, const can::Event& event) {
    return event.kind <= can::EventKind::sent && event.frame.dlc == kSize &&
           plan.use_of(event.frame).kind == Kind::plea;
  }

  void hear(const can::Event& event) {
    if (event.kind == can::EventKind::sent) failing_since_ = kNever;
    others_heard_ |= event.kind == can::EventKind::received;
    if (event.kind != can::EventKind::state || event.state != can::ErrorState::bus_off) return;
    failing_since_ = std::min(failing_since_, event.at);
    const Nanos longest =
        std::exchange(others_heard_, false) ? timing_.calm + 2 * timing_.hello : timing_.beat;
    knock_at_ = event.at + std::min(event.at - failing_since_, longest);
  }
  // Only the first of a series counts, since a babbler can repeat one.
  void on_knock(Nanos at) {
    if (at < all_back_at_ + timing_.beat) return;
    all_back_at_ = at + kRecoveryBits * timing_.bit + kSpareFrames * timing_.frame;
  }

  // kNever, unless it has sent nothing since it was bus-off.
  [[nodiscard]] Nanos knock_at() const { return failing_since_ == kNever ? kNever : knock_at_; }
  // Its other frames wait until then.
  [[nodiscard]] Nanos silent_until() const { return failing_since_ == kNever ? all_back_at_ : kNever; }

 private:
  static constexpr int kSize = row_of(Format::knock).size;
  static constexpr int kRecoveryBits = 128 * 11;  // of idle bus
  static constexpr int kSpareFrames = 6;          // for the other knocks, and what adapters already hold

  const Timing& timing_;
  Nanos failing_since_ = kNever;
  Nanos knock_at_{};
  Nanos all_back_at_ = kLongAgo;
  bool others_heard_ = false;  // since it last went bus-off
};

}  // namespace kestrel::protocol::core
