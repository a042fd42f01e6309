#include "flatsat/linux_board.hpp"

namespace kestrel::flatsat {
namespace {

// At the end of a sync, and at whether the interface has room again. Neither has a descriptor.
constexpr Nanos kLookEvery = std::chrono::microseconds(500);

}  // namespace

LinuxBoard::LinuxBoard(const socketcan::Interface& interface, const vehicle::Hardware& hardware, Nanos pause,
                       const Disk& disk, IdentityGuard& identity, SegmentSockets& segments,
                       LifeRecord& record, const StopSignal& stop, LinkSocket* link)
    : socket_(interface, hardware.rejoin_time() / 2),
      stop_(stop),
      jitter_(hardware.jitter),
      reaction_(hardware.reaction),
      pause_(pause),
      disk_(disk),
      identity_(identity),
      segments_(segments),
      record_(record),
      link_(link),
      files_{{socket_.fd(), POLLIN, 0}, {stop_.fd(), POLLIN, 0}, {-1, POLLIN, 0}} {
  for (const int descriptor : segments.descriptors()) files_.push_back({descriptor, POLLIN, 0});
  if (disk.log) told_losses_ = disk.log->losses();
}

bool LinuxBoard::disk_has_untold_loss() {
  if (!disk_.log) return false;
  if (disk_.own.has_changed()) disk_.log->scrub();
  return disk_.log->losses() != told_losses_;
}

firmware::Input LinuxBoard::wait(Nanos until) {
  using Kind = firmware::Input::Kind;
  for (bool stops = false;;) {
    // The event first, so that none is later than `now`.
    const Nanos heard_at = segments_.peek();
    if (!stops && !next_) next_ = read();
    const Nanos before = due_;
    const Nanos now = read_clock(heard_at);
    if (stops) {
      record_.add(record::Fault{.at = now, .kind = record::FaultKind::switch_off});
      return {now, {}, Kind::switch_off};
    }
    // A segment waits only for what came before it, or a node that is never idle would never serve it.
    segments_.write(now, std::min(until, next_ ? next_->at + jitter_ : before));
    // Two gateways must agree on whether a frame came before a view. After a stall that is too late.
    if (heard_at < (next_ ? next_->at + jitter_ : until <= now ? until : kLongAgo) && now < heard_at + pause_)
      return {now, segments_.take(now), Kind::segment};
    if (next_) {
      // Likewise a timer, since a node that sends frame after frame always has an echo to read.
      if (until != kLongAgo && until < next_->at + jitter_ && now < next_->at + reaction_) return {now};
      if (link_has_turn(now, until)) return {now};
      link_had_turn_ = false;
      const can::Event event = *next_;
      next_.reset();
      note_trouble(event, now);
      return {now, event, Kind::event};
    }
    if (now >= before + pause_) continue;  // it may have been paused since it looked at the socket
    if (until == kLongAgo) return {now};
    if (disk_.log && disk_.log->syncing() && disk_.medium->has_synced()) {
      const bool ok = disk_.log->finish_sync();
      disk_.log->next_sync();
      told_losses_ = disk_.log->losses();
      ok ? note(disk_fails_.end(now)) : disk_fails_.begin({.at = now, .kind = record::FaultKind::sync_fail});
      return {now, {}, ok ? Kind::synced : Kind::sync_failed};
    }
    // Neither a babbling device nor a timer that is always due may hold up the signal to stop.
    if (std::exchange(busy_, true) && stop_.take()) {
      stops = true;
      continue;
    }
    if (now >= until) return {now};
    segments_.write(now, kNever);
    if (heard_at != kNever) return {now, segments_.take(now), Kind::segment};
    if (link_ != nullptr && link_->look(disk_.own.run())) return {now};
    busy_ = false;
    stops = sleep(now, until);
  }
}

// One datagram goes before each echo. Otherwise a computer that refills a disk over vcan would never hear
// that the link has taken that over.
bool LinuxBoard::link_has_turn(Nanos now, Nanos until) {
  const bool is_fresh_echo = next_ && next_->kind == can::EventKind::sent && now < next_->at + reaction_;
  return link_ != nullptr && is_fresh_echo && now < until && !std::exchange(link_had_turn_, true) &&
         link_->look(disk_.own.run());
}

// It wakes well within the shortest pause, or it could not tell when one began.
bool LinuxBoard::sleep(Nanos now, Nanos until) {
  write();
  const bool looks = unwritten_ || segments_.must_retry() || (disk_.log && disk_.log->syncing());
  due_ = std::min(until, now + (looks ? kLookEvery : pause_ / 2));
  const auto seconds = std::chrono::floor<std::chrono::seconds>(due_ - now);
  const timespec timeout{seconds.count(), (due_ - now - seconds).count()};
  if (link_ != nullptr) files_[2].fd = link_->fd();
  ::ppoll(files_.data(), files_.size(), &timeout, nullptr);
  return files_[1].revents != 0 && stop_.take();
}

Nanos LinuxBoard::read_clock(Nanos heard_at) {
  const Nanos now = socketcan::steady_now();
  // A segment's frame should have ended its sleep.
  const Nanos called_at = std::min(due_, std::max(heard_at, std::exchange(clock_read_at_, now)));
  if (now >= due_ + pause_) {
    record_.add(record::Fault{.at = due_, .until = now, .kind = record::FaultKind::pause});
    segments_.on_long_stall();
  } else if (now > called_at + reaction_) {
    segments_.note_short_stall(called_at, now);
  }
  note(off_the_bus_.go_on(now));
  note(disk_fails_.go_on(now));
  record_.note_alive(now);
  return due_ = now;
}

// A frame that the kernel has not taken is replaced, since the driver hands over the next only once it has
// given that up.
void LinuxBoard::load(BusId /*bus*/, int /*mailbox*/, const can::Frame& frame) {
  handed_ = frame;
  unwritten_ = true;
  write();
}

void LinuxBoard::write() {
  const bool is_of_this_run = disk_.own.serve(socket_);
  if (identity_.serve(socket_) && is_of_this_run) unwritten_ = unwritten_ && !socket_.write(handed_);
}

std::optional<can::Event> LinuxBoard::read() {
  std::optional<can::Event> event = identity_.read(socket_);
  while (event && !disk_.own.passes(*event, socket_)) event = identity_.read(socket_);
  if (!event) return event;
  // The kernel's timestamps are late, and the stack's must not be.
  event->started = event->at = last_event_ = std::max(last_event_, event->at - jitter_);
  if (event->kind == can::EventKind::send_failed) event->frame = handed_;
  return event;
}

void LinuxBoard::note_trouble(const can::Event& event, Nanos now) {
  using enum record::FaultKind;
  if (event.kind == can::EventKind::send_failed && !event.unacknowledged)
    record_.add(record::Fault{.at = now, .kind = omission, .buses = bus_bit(0)});
  note(off_the_bus_.end(now));
  if (event.state == can::ErrorState::bus_off || event.working == 0)
    off_the_bus_.begin(
        {.at = event.at, .kind = event.working == 0 ? link_down : bus_off, .buses = bus_bit(0)});
}

void LinuxBoard::note(const std::optional<record::Fault>& fault) {
  if (fault) record_.add(*fault);
}

}  // namespace kestrel::flatsat
