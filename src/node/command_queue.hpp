// The commands that a gateway has yet to write to its segment. They go one at a time, so in the agreed order.
#pragma once

#include <algorithm>
#include <span>
#include <utility>

#include "can/frame.hpp"
#include "node/application.hpp"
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

struct DeviceCommand {
  can::Frame frame{};
  Nanos given{};
  Nanos expires{};
  Position position = 0;
  bool inherited = false;
  bool doubted = false;     // the other gateway may have written it unheard
  bool beyond_cut = false;  // likewise, if the cable was cut
  bool repeat = false;
};

class CommandList {
 public:
  [[nodiscard]] std::span<DeviceCommand> all() { return std::span(commands_).first(size_); }
  [[nodiscard]] std::span<const DeviceCommand> all() const { return std::span(commands_).first(size_); }
  // If it is full, the second makes room, since the first may be in a controller.
  void add(const DeviceCommand& command) {
    if (size_ == commands_.size()) remove(1);
    commands_[size_++] = command;
  }
  void remove(std::ptrdiff_t first, std::ptrdiff_t count = 1) {
    size_ = std::shift_left(all().begin() + first, all().end(), count) - all().begin();
  }
  void clear() { size_ = 0; }

 private:
  std::array<DeviceCommand, vehicle::kMaxWaitingCommands> commands_{};
  std::size_t size_ = 0;
};

class CommandQueue {
 public:
  // `abort_time`: for how long after an abort the frame may still be reported as sent.
  CommandQueue(SegmentControllers& controllers, SegmentId segment, Nanos abort_time)
      : controllers_(controllers), abort_time_(abort_time), segment_(segment) {}

  [[nodiscard]] Nanos abort_time() const { return abort_time_; }
  void wait_until(Nanos at) { free_at_ = std::max(free_at_, at); }
  void push(const DeviceCommand& command) { waiting_.add(command); }
  // Ahead of any later ones that are not yet in the controller.
  void inherit(DeviceCommand command) {
    command.inherited = true;
    waiting_.add(command);
    const auto free = waiting_.all().subspan(loaded_ ? 1 : 0);
    for (auto one = free.end() - 1; one != free.begin() && one[-1].position > one->position; --one)
      std::swap(one[-1], *one);
  }
  // The other gateway has written that. False if it was not waiting.
  bool strike(const can::Frame& frame) {
    const auto found = std::ranges::find_if(waiting_.all(), [&](const DeviceCommand& one) {
      return one.frame == frame && one.expires != kLongAgo;
    });
    if (found == waiting_.all().end()) return false;
    found->expires = kLongAgo;
    return true;
  }
  [[nodiscard]] std::span<const DeviceCommand> all() const { return waiting_.all(); }
  void drop_all() {
    for (DeviceCommand& one : waiting_.all()) one.expires = kLongAgo;
  }
  [[nodiscard]] bool has_id_of(const can::Frame& frame) const {
    return std::ranges::any_of(waiting_.all(), [&](const DeviceCommand& one) {
      return one.frame.arbitration_key() == frame.arbitration_key();
    });
  }
  // The segment works, and was idle from then.
  void on_gap(Nanos from) { chances_ += loaded_ && loaded_at_ <= from ? 1 : 0; }
  // Its controller hears the segment, and has got nothing through since then.
  [[nodiscard]] bool is_mute_since(Nanos at) const {
    return loaded_ && loaded_at_ <= at && chances_ >= kChancesToWrite;
  }
  // False if it had been dropped.
  bool on_sent(const can::Frame& frame, Nanos now) {
    chances_ = 0;
    if (!loaded_ || frame != first().frame) return false;
    const bool wanted = first().expires != kLongAgo;
    loaded_ = false;
    const bool was_own = !first().inherited;
    waiting_.remove(0);
    // The segment may have been dead until now, with the next one in the other gateway's controller.
    if (was_own && !waiting_.all().empty() && first().inherited) free_at_ = now + 2 * abort_time_;
    return wanted;
  }

  // Call after any of those, and again at the time that it returns.
  Nanos act(Nanos now, bool may_load) {
    for (; !waiting_.all().empty() && first().expires <= now; waiting_.remove(0)) {
      if (!std::exchange(loaded_, false)) continue;
      controllers_.abort_segment(segment_);
      free_at_ = now + abort_time_;
    }
    if (waiting_.all().empty()) {
      loaded_at_ = kNever;
      return kNever;
    }
    if (now < free_at_) return free_at_;
    if (!loaded_ && !may_load) return now + abort_time_;
    if (!std::exchange(loaded_, true)) {
      controllers_.load_segment(segment_, first().frame);
      if (chances_ == 0 || loaded_at_ == kNever) loaded_at_ = now;
    }
    return first().expires;
  }

 private:
  // The first may have been the end of an outage.
  static constexpr int kChancesToWrite = 2;

  [[nodiscard]] const DeviceCommand& first() const { return waiting_.all()[0]; }

  SegmentControllers& controllers_;
  Nanos abort_time_;
  Nanos free_at_ = kLongAgo;
  Nanos loaded_at_ = kLongAgo;
  int chances_ = 0;  // since it last sent a frame
  CommandList waiting_;
  SegmentId segment_;
  bool loaded_ = false;  // the first is in the controller
};

}  // namespace kestrel::node
