#include "socketcan/socket.hpp"

#include <fmt/format.h>
#include <linux/can.h>
#include <linux/can/error.h>
#include <linux/can/raw.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "vehicle/input_error.hpp"

namespace kestrel::socketcan {
namespace {

constexpr int kReceiveBufferBytes = 1 << 21;  // or as much of it as net.core.rmem_max allows
constexpr int kPassiveErrors = 128;
constexpr Nanos kLookAtLinkEvery = std::chrono::milliseconds(1);
constexpr Nanos kSlowestEcho = std::chrono::milliseconds(20);
constexpr int kIdleBits = 400;  // in which a waiting frame would have been sent

Nanos nanos_of(const timespec& time) { return std::chrono::seconds(time.tv_sec) + Nanos{time.tv_nsec}; }

Nanos now_on(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return nanos_of(time);
}

// The kernel stamps frames by the wall clock.
Nanos to_steady(Nanos wall) { return std::min(wall - wall_offset(), steady_now()); }

template <class Value>
std::optional<Value> note_in(msghdr& message, int type) {
  for (cmsghdr* note = CMSG_FIRSTHDR(&message); note != nullptr; note = CMSG_NXTHDR(&message, note)) {
    if (note->cmsg_level != SOL_SOCKET || note->cmsg_type != type) continue;
    Value value;
    std::memcpy(&value, CMSG_DATA(note), sizeof value);
    return value;
  }
  return std::nullopt;
}

std::array<std::uint32_t, SK_MEMINFO_VARS> memory_of(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  ::getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory;
}

std::optional<can::Event> error_of(const can_frame& frame) {
  using enum can::EventKind;
  using can::ErrorState;
  const auto says = [&](canid_t what) { return (frame.can_id & what) != 0; };
  const int controller = says(CAN_ERR_CRTL) ? frame.data[1] : 0;
  if (says(CAN_ERR_BUSOFF)) return can::Event{.kind = state, .state = ErrorState::bus_off};
  if (says(CAN_ERR_RESTARTED)) return can::Event{.kind = flushed};
  if ((controller & CAN_ERR_CRTL_RX_OVERFLOW) != 0) return can::Event{.kind = overrun};
  if ((controller & CAN_ERR_CRTL_TX_PASSIVE) != 0)
    return can::Event{.kind = state, .state = ErrorState::passive, .transmit_errors = kPassiveErrors};
  if ((controller & CAN_ERR_CRTL_ACTIVE) != 0) return can::Event{.kind = state};
  if (says(CAN_ERR_ACK)) return can::Event{.kind = send_failed, .unacknowledged = true};
  if (says(CAN_ERR_PROT) && (frame.data[2] & CAN_ERR_PROT_TX) != 0)
    return can::Event{.kind = send_failed, .unacknowledged = frame.data[3] == CAN_ERR_PROT_LOC_ACK};
  if (says(CAN_ERR_PROT | CAN_ERR_BUSERROR)) return can::Event{.kind = error};
  return std::nullopt;
}

}  // namespace

Nanos steady_now() { return now_on(CLOCK_BOOTTIME); }

// A stall between reading the two clocks must not count.
Nanos wall_offset() {
  for (int tries = 1;; ++tries) {
    const Nanos before = steady_now();
    const Nanos wall = now_on(CLOCK_REALTIME);
    if (steady_now() - before < tries * std::chrono::microseconds(10)) return wall - before;
  }
}

std::optional<can::Event> event_of(const can_frame& frame, bool own) {
  if ((frame.can_id & CAN_ERR_FLAG) != 0) return error_of(frame);
  can::Event event{.frame = {.id = frame.can_id & CAN_EFF_MASK,
                             .extended = (frame.can_id & CAN_EFF_FLAG) != 0,
                             .remote = (frame.can_id & CAN_RTR_FLAG) != 0,
                             .dlc = frame.len},
                   .kind = own ? can::EventKind::sent : can::EventKind::received};
  std::copy_n(frame.data, event.frame.size(), event.frame.data.begin());
  return event;
}

bool frees_adapter(const can::Event& event) {
  using enum can::EventKind;
  return event.kind == sent || event.kind == flushed || event.kind == overrun ||
         event.state == can::ErrorState::bus_off;
}

Socket::Socket(const Interface& interface, Nanos patience) try
    : interface_(interface),
      patience_(patience),
      socket_(os::checked(::socket(PF_CAN, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, CAN_RAW), "socket")) {
  const auto set = [&](int level, int option, int value) {
    os::checked(::setsockopt(fd(), level, option, &value, sizeof value), "setsockopt");
  };
  set(SOL_CAN_RAW, CAN_RAW_RECV_OWN_MSGS, 1);
  set(SOL_CAN_RAW, CAN_RAW_ERR_FILTER, CAN_ERR_MASK);
  set(SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set(SOL_SOCKET, SO_RXQ_OVFL, 1);
  set(SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);
  os::checked(bind(), "bind");
} catch (const std::system_error& error) {
  throw vehicle::InputError(
      fmt::format("cannot open a raw CAN socket on {}: {}", interface.name, error.what()));
}

int Socket::bind() const {
  const can_filter every_frame{};  // the removal of an interface takes the socket's filter with it
  if (::setsockopt(fd(), SOL_CAN_RAW, CAN_RAW_FILTER, &every_frame, sizeof every_frame) != 0) return -1;
  sockaddr_can address{};
  address.can_family = AF_CAN;
  address.can_ifindex = interface_.index;
  return ::bind(fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

std::optional<can::Event> Socket::read() {
  const bool dropped = has_dropped_frame();  // first, so that an echo cannot come in between
  std::optional<can::Event> event = receive();
  if (!event && dropped) event = {.at = steady_now(), .kind = can::EventKind::flushed};
  event ? follow(*event) : static_cast<void>(is_ready());
  return event;
}

void Socket::follow(const can::Event& event) {
  using enum can::EventKind;
  if (event.kind == received) heard_at_ = event.at;
  if (frees_adapter(event)) written_at_ = kNever;
  if (event.state == can::ErrorState::bus_off) {
    // Not every driver tells of its restart.
    next_look_ = event.at + std::chrono::milliseconds(interface_.restart_ms.value_or(0));
  } else if (event.working == 0 || (event.kind == flushed && next_look_ != kNever)) {
    next_look_ = event.at;
  }
}

// Linux takes frames, and drops them without a word, from a bus-off until some time after the restart.
bool Socket::is_ready() try {
  if (next_look_ == kNever) return true;
  if (steady_now() < next_look_) return false;
  next_look_ = steady_now() + kLookAtLinkEvery;
  // This waits for the kernel to give it its queue back. An adapter that is plugged in again is a new one.
  const Interface found = find_interface(interface_.name);
  if (!found.is_running) return false;
  if (found.index != interface_.index && unfitness(found, static_cast<int>(interface_.bitrate.value_or(0)))) {
    next_look_ += kSlowestEcho;
    return false;
  }
  interface_ = found;
  if (bind() != 0) return false;
  next_look_ = kNever;
  return true;
} catch (const std::runtime_error&) {
  return false;  // it is still down or gone, or the kernel cannot say just now
}

// A station that sends also acknowledges, so on an idle bus the adapter cannot still have the frame.
bool Socket::has_dropped_frame() const {
  if (written_at_ == kNever) return false;
  const Nanos now = steady_now();
  const Nanos idle =
      Nanos{std::chrono::seconds(kIdleBits)} / std::max(interface_.bitrate.value_or(1'000'000), 1U);
  const bool had_its_chance = heard_at_ > written_at_ + kSlowestEcho && now > heard_at_ + idle;
  if (!had_its_chance && now < written_at_ + patience_) return false;
  return memory_of(fd())[SK_MEMINFO_WMEM_ALLOC] == 0;
}

bool Socket::has_untold_loss() const { return memory_of(fd())[SK_MEMINFO_DROPS] != dropped_; }

std::optional<can::Event> Socket::receive() {
  for (std::optional<can::Event> event = std::exchange(after_overrun_, std::nullopt);;) {
    if (event) return event;
    can_frame frame{};
    iovec part{&frame, sizeof frame};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof dropped_)> notes{};
    msghdr message{};
    message.msg_iov = &part;
    message.msg_iovlen = 1;
    message.msg_control = notes.data();
    message.msg_controllen = notes.size();
    if (::recvmsg(fd(), &message, 0) < 0) {
      if (errno == EAGAIN) return std::nullopt;
      if (errno == ENETDOWN || errno == ENODEV)
        return can::Event{.at = steady_now(), .kind = can::EventKind::overrun, .working = 0};
      throw std::system_error(errno, std::generic_category(), interface_.name);
    }
    const auto stamp = note_in<timespec>(message, SCM_TIMESTAMPNS);
    const Nanos at = stamp ? to_steady(nanos_of(*stamp)) : steady_now();
    // Only this flag says whose it is. The same bytes may be a fellow joiner's, or an earlier life's.
    event = event_of(frame, (message.msg_flags & MSG_CONFIRM) != 0);
    if (event) event->started = event->at = at;
    const std::uint32_t dropped = note_in<std::uint32_t>(message, SO_RXQ_OVFL).value_or(dropped_);
    if (const std::uint32_t lost = dropped - std::exchange(dropped_, dropped); lost != 0)
      after_overrun_ = std::exchange(event, can::overrun_of(lost, 0, at));
  }
}

bool Socket::write(const can::Frame& frame) {
  if (!is_ready()) return false;
  can_frame out{};
  out.can_id = frame.id | (frame.extended ? CAN_EFF_FLAG : 0) | (frame.remote ? CAN_RTR_FLAG : 0);
  out.len = std::min<std::uint8_t>(frame.dlc, CAN_MAX_DLEN);
  std::ranges::copy(frame.data, out.data);
  if (::write(fd(), &out, sizeof out) >= 0) {
    written_at_ = steady_now();
    return true;
  }
  if (errno == ENOBUFS || errno == EAGAIN || errno == ENETDOWN || errno == ENXIO || errno == ENODEV)
    return false;
  throw std::system_error(errno, std::generic_category(), interface_.name);
}

}  // namespace kestrel::socketcan
