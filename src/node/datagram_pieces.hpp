// A datagram of the cross-link passes between a node and the bus process in pieces of an FD frame's size. So
// commands and the event log carry it as they are, whichever way the two are joined.
#pragma once

#include <optional>

#include "can/any_frame.hpp"
#include "protocol/cross_link.hpp"

namespace kestrel::node {

// Calls `visit` with a head and a can::FdPart. The head's identifier is the datagram's size, and its first
// byte the piece's number.
void for_each_piece(ByteSpan datagram, auto visit) {
  can::Frame head{.id = static_cast<std::uint32_t>(datagram.size())};
  for (; !datagram.empty(); ++head.data[0]) {
    const std::size_t size = std::min<std::size_t>(datagram.size(), can::kMaxFdBytes);
    can::FdPart part{can::kFdf};
    std::ranges::copy(datagram.first(size), part.payload.begin());
    datagram = datagram.subspan(size);
    visit(head, part);
  }
}

constexpr bool is_piece(const can::Frame& head) {
  return head.id <= protocol::kMaxDatagramBytes && std::size_t{head.data[0]} * can::kMaxFdBytes < head.id;
}

class DatagramJoiner {
 public:
  // Returns the datagram that this piece ends, which lasts until the next call.
  std::optional<ByteSpan> add(const can::Frame& head, const std::uint8_t* payload) {
    if (!is_piece(head) || payload == nullptr) return std::nullopt;
    const std::size_t at = std::size_t{head.data[0]} * can::kMaxFdBytes;
    const std::size_t size = std::min<std::size_t>(head.id - at, can::kMaxFdBytes);
    std::copy_n(payload, size, &bytes_[at]);
    return at + size == head.id ? std::optional(ByteSpan(bytes_).first(head.id)) : std::nullopt;
  }

 private:
  std::array<std::uint8_t, protocol::kMaxDatagramBytes> bytes_{};
};

}  // namespace kestrel::node
