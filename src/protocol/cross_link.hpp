// The boundary between a computer's stack and its cross-link: a network between the computers that carries
// only copies of the log. It broadcasts datagrams, and may lose, repeat or reorder any of them.
#pragma once

#include <cstdint>

#include "can/units.hpp"

namespace kestrel::protocol {

// With the headers of Ethernet, IP and UDP, and room for a host's own, it fits one Ethernet frame.
inline constexpr std::size_t kMaxDatagramBytes = 1400;
// Those headers, the preamble and the gap between frames.
inline constexpr std::size_t kDatagramOverheadBytes = 66;
// From a datagram's last bit to its arrival, as through one switch. A longer delay only slows the copying.
inline constexpr Nanos kLinkDelay = std::chrono::microseconds(10);

constexpr Nanos link_time(std::int64_t bytes, std::int64_t bits_a_second) {
  return Nanos{bytes * 8 * 1'000'000'000 / bits_a_second + 1};
}
constexpr Nanos datagram_time(std::size_t bytes, std::int64_t bits_a_second) {
  return link_time(static_cast<std::int64_t>(bytes + kDatagramOverheadBytes), bits_a_second);
}

// The host's side.
class CrossLink {
 public:
  // To every other computer. It copies the bytes and never waits. If it has no room, it drops them.
  virtual void broadcast(ByteSpan datagram) = 0;

 protected:
  ~CrossLink() = default;
};

// The stack's side. It broadcasts in any call, even during a Sleep, and ends that only by Stack::alarmed. So
// a link that has nothing to copy changes nothing on the buses.
class LinkEnd {
 public:
  // Before Stack::start, with the rate that the vehicle declares. It traps without one.
  virtual void connect(CrossLink& link, std::int64_t bits_a_second) = 0;
  // The bytes may be anything, and need last only for the call.
  virtual void on_datagram(Nanos now, ByteSpan datagram) = 0;
  // Call when link_timer() is reached. That may change in these calls and in Stack::act, which it needs.
  virtual void on_link_timer(Nanos now) = 0;
  [[nodiscard]] Nanos link_timer() const { return link_timer_; }

 protected:
  ~LinkEnd() = default;
  Nanos link_timer_ = kNever;
};

}  // namespace kestrel::protocol
