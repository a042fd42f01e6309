#include "socketcan/socket.hpp"

#include <fmt/format.h>
#include <linux/can.h>
#include <linux/can/error.h>
#include <linux/can/raw.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "vehicle/input_error.hpp"

namespace kestrel::socketcan {
namespace {

constexpr int kReceiveBufferBytes = 1 << 21;  // or as much of it as net.core.rmem_max allows
constexpr int kPassiveErrors = 128;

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

Socket::Socket(const Interface& interface) try
    : name_(interface.name),
      socket_(os::checked(::socket(PF_CAN, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, CAN_RAW), "socket")) {
  const auto set = [&](int level, int option, int value) {
    os::checked(::setsockopt(fd(), level, option, &value, sizeof value), "setsockopt");
  };
  set(SOL_CAN_RAW, CAN_RAW_RECV_OWN_MSGS, 1);
  set(SOL_CAN_RAW, CAN_RAW_ERR_FILTER, CAN_ERR_MASK);
  set(SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set(SOL_SOCKET, SO_RXQ_OVFL, 1);
  set(SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);
  sockaddr_can address{};
  address.can_family = AF_CAN;
  address.can_ifindex = interface.index;
  os::checked(::bind(fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
} catch (const std::system_error& error) {
  throw vehicle::InputError(
      fmt::format("cannot open a raw CAN socket on {}: {}", interface.name, error.what()));
}

std::optional<can::Event> Socket::read() {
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
      if (errno == ENETDOWN)
        return can::Event{.at = steady_now(), .kind = can::EventKind::overrun, .working = 0};
      throw std::system_error(errno, std::generic_category(), name_);
    }
    const auto stamp = note_in<timespec>(message, SCM_TIMESTAMPNS);
    const Nanos at = stamp ? to_steady(nanos_of(*stamp)) : steady_now();
    // Only this flag says whose it is. The same bytes may be a fellow joiner's, or an earlier life's.
    event = event_of(frame, (message.msg_flags & MSG_CONFIRM) != 0);
    if (event) event->started = event->at = at;
    const std::uint32_t dropped = note_in<std::uint32_t>(message, SO_RXQ_OVFL).value_or(dropped_);
    if (std::exchange(dropped_, dropped) != dropped)
      after_overrun_ = std::exchange(event, can::Event{.at = at, .kind = can::EventKind::overrun});
  }
}

bool Socket::write(const can::Frame& frame) {
  can_frame out{};
  out.can_id = frame.id | (frame.extended ? CAN_EFF_FLAG : 0) | (frame.remote ? CAN_RTR_FLAG : 0);
  out.len = std::min<std::uint8_t>(frame.dlc, CAN_MAX_DLEN);
  std::ranges::copy(frame.data, out.data);
  if (::write(fd(), &out, sizeof out) >= 0) return true;
  if (errno == ENOBUFS || errno == EAGAIN || errno == ENETDOWN) return false;
  throw std::system_error(errno, std::generic_category(), name_);
}

}  // namespace kestrel::socketcan
