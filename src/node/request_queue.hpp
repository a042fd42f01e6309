// What an application has asked for in its callbacks, in order, until its host carries it out. Freestanding.
#pragma once

#include <cstring>
#include <utility>

#include "protocol/stack.hpp"

namespace kestrel::node {

class RequestQueue {
 public:
  // A submit's stream, or one of these.
  using Tag = StreamId;
  static constexpr Tag kFetch = kMaxStreams;
  static constexpr Tag kLeave = kFetch + 1;

  // A submit takes its own size and a tag's. There is always room for one fetch and one leave besides.
  static constexpr std::size_t memory_for(std::size_t submit_bytes) { return submit_bytes + 2 * sizeof(Tag); }
  // Any later memory must begin with a copy of the earlier.
  void use(std::span<std::uint8_t> memory) { memory_ = memory; }

  [[nodiscard]] bool empty() const { return first_ == end_; }
  [[nodiscard]] bool has_room(ByteSpan message) const {
    return memory_for(submit_bytes_ + sizeof(Tag) + message.size()) <= memory_.size();
  }
  void push(Tag tag, ByteSpan message = {}) {
    const std::size_t size = sizeof tag + message.size();
    if (end_ + size > memory_.size()) {
      std::memmove(memory_.data(), memory_.data() + first_, end_ - first_);
      end_ -= std::exchange(first_, 0);
    }
    std::memcpy(&memory_[end_], &tag, sizeof tag);
    std::ranges::copy(message, memory_.subspan(end_ + sizeof tag).begin());
    end_ += size;
    if (tag < kFetch) submit_bytes_ += size;
  }

  [[nodiscard]] Tag front() const {
    Tag tag = 0;
    std::memcpy(&tag, &memory_[first_], sizeof tag);
    return tag;
  }
  // `message` has the size that was pushed.
  void pop(std::span<std::uint8_t> message = {}) {
    const std::size_t size = sizeof(Tag) + message.size();
    if (front() < kFetch) submit_bytes_ -= size;
    std::ranges::copy(memory_.subspan(first_ + sizeof(Tag), message.size()), message.begin());
    first_ += size;
    if (empty()) first_ = end_ = 0;
  }

 private:
  std::span<std::uint8_t> memory_;
  std::size_t first_ = 0;
  std::size_t end_ = 0;
  std::size_t submit_bytes_ = 0;
};

}  // namespace kestrel::node
