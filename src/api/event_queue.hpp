// The events that wait for a C program. Past its limit it counts them in one last event, and drops them.
#pragma once

#include <cstring>
#include <memory>

#include "kestrel.h"

namespace kestrel::api {

class EventQueue {
 public:
  [[nodiscard]] bool empty() const { return count_ == 0; }

  // For the caller to fill in.
  kestrel_event& push(kestrel_event_kind kind, std::int64_t at_ns) {
    if (count_ < KESTREL_MAX_WAITING_EVENTS) return append(kind, at_ns);
    if (at(count_ - 1).kind != KESTREL_EVENT_OVERFLOW) append(KESTREL_EVENT_OVERFLOW, at_ns);
    ++at(count_ - 1).number;
    return dropped_;
  }

  void pop(kestrel_event& into) {
    const kestrel_event& first = at(0);
    std::memcpy(&into, &first, kHeadBytes + 8);  // a fixed size needs no call
    if (first.size > 8) std::memcpy(into.data, first.data, first.size);
    // So a program that keeps up touches only the first few.
    first_ = --count_ == 0 ? 0 : (first_ + 1) % kSlots;
  }

 private:
  static constexpr std::size_t kSlots = KESTREL_MAX_WAITING_EVENTS + 1;
  static constexpr std::size_t kHeadBytes = offsetof(kestrel_event, data);

  kestrel_event& at(std::size_t place) {
    return slots_[first_ + place - (first_ + place < kSlots ? 0 : kSlots)];
  }
  kestrel_event& append(kestrel_event_kind kind, std::int64_t at_ns) {
    kestrel_event& event = at(count_++);
    std::memset(&event, 0, kHeadBytes);
    event.kind = kind;
    event.stream = -1;
    event.at_ns = at_ns;
    return event;
  }

  std::unique_ptr<kestrel_event[]> slots_ = std::make_unique_for_overwrite<kestrel_event[]>(kSlots);
  std::size_t first_ = 0;
  std::size_t count_ = 0;
  kestrel_event dropped_{};
};

}  // namespace kestrel::api
