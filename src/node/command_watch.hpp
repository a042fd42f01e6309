// The commands that a standby has delivered and not heard on its segment, and so inherits at a takeover. When
// in doubt it leaves one out, since a command must rather be lost than act twice. Freestanding.
#pragma once

#include "node/command_queue.hpp"

namespace kestrel::node {

class CommandWatch {
 public:
  // A gateway that works has written its next command within `quiet`, unless it is outranked. One that has
  // failed is out of the view within `removal`.
  CommandWatch(Nanos quiet, Nanos removal) : quiet_(quiet), removal_(removal) {}

  // The other gateway may have delivered and written it already, but only after `since`.
  void on_delivery(DeviceCommand command, Nanos since) {
    const Nanos now = command.given;
    pass_time(now);
    command.doubted = missed_at_ >= since;
    for (Stray& stray : strays_) {
      if (command.doubted || stray.frame != command.frame || stray.arrived < since) continue;
      command.doubted = true;
      stray.arrived = kLongAgo;
    }
    if (unheard_.all().empty()) {
      free_since_ = occupied_until_ = now;
      arrears_ = Arrears::none;
    } else if (now > occupied_until_ + quiet_) {
      occupied_until_ = now;
      idled_before_ = command.position;
      if (arrears_ == Arrears::written_since) overdue_before_ = command.position;
      arrears_ = std::max(arrears_, Arrears::begun);
    }
    unheard_.add(command);
  }

  // Any frame of the segment.
  void hear(Nanos arrived) {
    pass_time(arrived);
    heard_at_ = arrived;
    silent_until_ = std::min(silent_until_, arrived);
  }
  // Commands are written in order, so those before it will not be, and those after it have not been. Of
  // several with these bytes, one that is overdue may have been written unheard.
  // But if the other gateway `was_away`, it is making them up.
  void hear_command(const can::Frame& frame, Nanos arrived, bool was_away) {
    const std::span<DeviceCommand> all = unheard_.all();
    auto found = std::ranges::find_if(
        all, [&](const DeviceCommand& one) { return one.frame == frame && one.position >= overdue_before_; });
    if (found == all.end()) found = std::ranges::find(all, frame, &DeviceCommand::frame);
    if (found == all.end()) {
      Stray& oldest = *std::ranges::min_element(strays_, {}, &Stray::arrived);
      missed_at_ = std::max(missed_at_, std::exchange(oldest, {frame, arrived}).arrived);
      return;
    }
    if (std::ranges::count(all, frame, &DeviceCommand::frame) == 1) {
      trust_all();
    } else if (found->doubted || found->beyond_cut || (!was_away && seems_missed(*found, arrived))) {
      doubt_twins(found - all.begin());
    }
    if (arrears_ == Arrears::begun) arrears_ = Arrears::written_since;
    unheard_.remove(0, found - all.begin() + 1);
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
    written_at_ = at;
    on_busy(at, quiet_ / 2);
    on_busy(at);
  }
  // The other gateway was at work on the segment then, so it has probably written what was due. It may
  // have missed the latest deliveries, and not been removed yet.
  void on_served(Nanos at) {
    if (due() <= at) doubt_until(at - removal_);
  }
  // This one has missed frames up to then.
  void on_deafness(Nanos until) {
    doubt_until(until);
    missed_at_ = std::max(missed_at_, until);
  }
  // The other gateway may have written those beyond a cut in the cable.
  void suspect_cut(const vehicle::Stream& stream, Position before) {
    for (DeviceCommand& one : unheard_.all())
      one.beyond_cut |= one.position < before && stream.is_carried_by(one.frame);
  }
  // Unless a command from before then went unheard too.
  void rule_out_cut(Nanos since) {
    if (!unheard_.all().empty() && unheard_.all()[0].given < since) return;
    for (DeviceCommand& one : unheard_.all()) one.beyond_cut = false;
  }
  // When the other gateway was last heard to write.
  [[nodiscard]] Nanos written_at() const { return written_at_; }
  // The other gateway has lost the segment, which explains its silence.
  void trust_silence() { silent_until_ = kLongAgo; }
  // The other gateway has written none of them.
  void trust_all() {
    for (DeviceCommand& one : unheard_.all()) one.doubted = false;
    rule_out_cut(kLongAgo);
    trust_silence();
  }
  // A babbler writes nothing and yet stays in the view, which explains any silence. Returns when to look
  // again.
  Nanos look_at_other(Nanos now, bool babbles) {
    babbles ? on_busy(now) : pass_time(now);
    return std::min(std::max(due(), now) + removal_ / 4, kNever);
  }
  // It misses deliveries from now on.
  void forget() { unheard_.clear(); }

  // When it is plain that the other gateway writes no more. kNever if there is nothing to inherit.
  [[nodiscard]] Nanos due() const { return unheard_.all().empty() ? kNever : free_since_ + quiet_; }
  void hand_to(CommandQueue& queue) {
    for (const DeviceCommand& command : unheard_.all()) {
      if (!command.repeat && !command.doubted && !command.beyond_cut && command.given > silent_until_)
        queue.inherit(command);
    }
    unheard_.clear();
    trust_silence();
  }

 private:
  // Commands have gone unheard on an idle segment. A gateway that had stalled makes them all up. If it writes
  // and then idles again, this one has missed them instead, and they are *overdue*.
  enum class Arrears : std::uint8_t { none, begun, written_since };
  // A command's frame whose delivery may be yet to come.
  struct Stray {
    can::Frame frame{};
    Nanos arrived = kLongAgo;
  };

  void doubt_until(Nanos at) {
    for (DeviceCommand& one : unheard_.all()) one.doubted |= one.given <= at;
  }
  // It has long gone unheard on an idle segment, and a frame comes just when a later command is due.
  [[nodiscard]] bool seems_missed(const DeviceCommand& command, Nanos arrived) const {
    return command.position < idled_before_ && command.given < arrived - removal_ / 2 &&
           arrived <= occupied_until_ + quiet_;
  }
  // That one may have been written unheard. The frame is then a later one's, up to the first that is not as
  // suspect.
  void doubt_twins(std::ptrdiff_t place) {
    const can::Frame& frame = unheard_.all()[place].frame;
    for (DeviceCommand& one : unheard_.all().subspan(place + 1)) {
      if (one.frame == frame && !std::exchange(one.doubted, true) && one.position >= idled_before_) return;
    }
  }
  // If all is silent for longer than a failed gateway stays, this one may have lost the segment.
  void pass_time(Nanos now) {
    if (!unheard_.all().empty() && now > std::max(due(), heard_at_) + removal_) silent_until_ = kNever;
    while (!unheard_.all().empty() && unheard_.all()[0].expires <= now) unheard_.remove(0);
  }

  Nanos quiet_;
  Nanos removal_;
  CommandList unheard_;
  std::array<Stray, 8> strays_{};
  Nanos free_since_ = kLongAgo;
  Nanos occupied_until_ = kLongAgo;  // the other gateway, if it had not been idle since:
  Position overdue_before_ = 0;
  Position idled_before_ = 0;  // those have gone unheard on an idle segment
  Arrears arrears_ = Arrears::none;
  Nanos missed_at_ = kLongAgo;
  Nanos heard_at_ = kLongAgo;
  Nanos written_at_ = kLongAgo;
  Nanos silent_until_ = kLongAgo;
};

}  // namespace kestrel::node
