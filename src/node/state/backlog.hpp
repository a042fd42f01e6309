// A state's inputs that wait for an image to apply them to. Freestanding.
#pragma once

#include <cstring>

#include "node/pausable_fetch.hpp"

namespace kestrel::node {

class Backlog {
 public:
  static constexpr std::size_t kBytesEach = vehicle::State::kBacklogBytesEach;  // beside an input's own

  explicit Backlog(std::span<std::uint8_t> room) : room_(room) {}

  void clear() {
    used_ = 0;
    full_at_ = kNowhere;
  }
  // After one that does not fit, it takes no more.
  void push(Position position, const Entry& input) {
    const ByteSpan bytes = input.bytes();
    if (overflowed() || used_ + kBytesEach + bytes.size() > room_.size()) {
      full_at_ = std::min(full_at_, position);
      return;
    }
    const Head head{std::bit_cast<can::Bytes>(position), input.stream,
                    static_cast<std::uint16_t>(bytes.size())};
    std::memcpy(&room_[used_], &head, kBytesEach);
    std::ranges::copy(bytes, room_.data() + used_ + kBytesEach);
    used_ += kBytesEach + bytes.size();
  }
  void for_each(auto visit) const {
    for (std::size_t at = 0; at < used_;) {
      Head head;
      std::memcpy(&head, &room_[at], kBytesEach);
      visit(std::bit_cast<Position>(head.position),
            Entry::from(protocol::Entry::message(head.stream, room_.subspan(at + kBytesEach, head.size))));
      at += kBytesEach + head.size;
    }
  }

  [[nodiscard]] bool overflowed() const { return full_at_ != kNowhere; }
  // The first that did not fit.
  [[nodiscard]] Position full_at() const { return full_at_; }

 private:
  struct Head {
    can::Bytes position;
    StreamId stream;
    std::uint16_t size;
  };
  static_assert(sizeof(Head) == kBytesEach);

  std::span<std::uint8_t> room_;
  std::size_t used_ = 0;
  Position full_at_ = kNowhere;
};

}  // namespace kestrel::node
