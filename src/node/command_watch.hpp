// The commands that a standby has delivered and not heard on its segment, and so inherits at a takeover. When
// in doubt it forgets one, since a command must rather be lost than act twice. Freestanding.
#pragma once

#include "node/command_queue.hpp"

namespace kestrel::node {

class CommandWatch {
 public:
  // A gateway that works has written its next command within `quiet`, unless it is outranked. One that has
  // failed is out of the view within `removal`.
  CommandWatch(Nanos quiet, Nanos removal) : quiet_(quiet), removal_(removal) {}

  // The other gateway may have delivered and written it already, but only after `submitted_after`.
  void on_delivery(const DeviceCommand& command, Nanos submitted_after, Nanos now) {
    pass_time(now);
    if (may_be_deaf_ || missed_at_ >= submitted_after) doubted_before_ = command.position + 1;
    if (unheard_.all().empty()) free_since_ = now;
    if (unheard_.all().empty() || now > occupied_until_ + quiet_) {
      overdue_before_ = command.position;
      occupied_until_ = now;
    }
    unheard_.add(command);
  }

  // Commands are written in order, so those before it will not be. Of several with these bytes, one that is
  // overdue may have been written unheard.
  void hear_command(const can::Frame& frame, Nanos arrived) {
    may_be_deaf_ = false;
    auto found = std::ranges::find_if(unheard_.all(), [&](const DeviceCommand& one) {
      return one.frame == frame && one.position >= overdue_before_;
    });
    if (found == unheard_.all().end())
      found = std::ranges::find(unheard_.all(), frame, &DeviceCommand::frame);
    if (found != unheard_.all().end()) return unheard_.remove(0, found - unheard_.all().begin() + 1);
    missed_at_ = std::max(missed_at_, arrived);  // its delivery may be yet to come
  }
  [[nodiscard]] bool is_outranked_by(const can::Frame& frame) const {
    return !unheard_.all().empty() && frame.arbitration_key() < unheard_.all()[0].frame.arbitration_key();
  }
  // The other gateway could not write the next command until then.
  void on_busy(Nanos until) {
    pass_time(until);
    free_since_ = std::max(free_since_, until);
  }
  // Or only for so long before then. Frames that leave gaps between them do not keep it from writing.
  void on_busy(Nanos until, Nanos length) {
    on_busy(std::min(until, free_since_ + length));
    occupied_until_ = std::clamp(until, occupied_until_, occupied_until_ + length);
  }
  // The other gateway has written a command of any kind.
  void on_written(Nanos at) {
    on_busy(at, quiet_ / 2);
    on_busy(at);
  }
  // It has missed frames or deliveries.
  void forget(Nanos now) {
    unheard_.clear();
    missed_at_ = now;
  }

  // When it is plain that the other gateway writes no more. kNever if there is nothing to inherit.
  [[nodiscard]] Nanos due() const { return unheard_.all().empty() ? kNever : free_since_ + quiet_; }
  void hand_to(CommandQueue& queue, Nanos now) {
    pass_time(now);
    for (const DeviceCommand& command : unheard_.all()) {
      if (command.position >= doubted_before_) queue.inherit(command);
    }
    unheard_.clear();
  }

 private:
  // If the other gateway is silent for longer than a failed one stays, this one may have lost the segment.
  void pass_time(Nanos now) {
    if (!unheard_.all().empty() && now > due() + removal_) {
      may_be_deaf_ = true;
      unheard_.clear();
    }
    while (!unheard_.all().empty() && unheard_.all()[0].expires <= now) unheard_.remove(0);
  }

  Nanos quiet_;
  Nanos removal_;
  CommandList unheard_;
  Position doubted_before_ = 0;  // those are listed only so that their frames find them
  Nanos free_since_ = kLongAgo;
  Nanos occupied_until_ = kLongAgo;  // the other gateway, if it had not been idle since:
  Position overdue_before_ = 0;
  Nanos missed_at_ = kLongAgo;
  bool may_be_deaf_ = false;
};

}  // namespace kestrel::node
