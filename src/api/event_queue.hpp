// The events that wait for a C program. Past its limit it counts them in one event, and drops them. Those of
// a fetch have room of their own, and the fetch is paused before that is full.
#pragma once

#include <cstring>
#include <memory>

#include "can/units.hpp"
#include "kestrel.h"

namespace kestrel::api {

class EventQueue {
 public:
  [[nodiscard]] bool empty() const { return count_ == 0; }

  // For a whole fetch_latest, or what a replay gives before it has paused.
  [[nodiscard]] bool has_room_to_fetch() const { return fetched_ + 2 * kMaxStreams < kLimit; }

  // For the caller to fill in.
  kestrel_event& push(kestrel_event_kind kind, std::int64_t at_ns) {
    if (is_of_fetch(kind) && fetched_ < kLimit) {
      ++fetched_;
      return append(kind, at_ns);
    }
    if (count_ - fetched_ < kLimit && !is_of_fetch(kind)) {
      overflow_ = nullptr;
      return append(kind, at_ns);
    }
    if (overflow_ == nullptr) overflow_ = &append(KESTREL_EVENT_OVERFLOW, at_ns);
    ++overflow_->number;
    return dropped_;
  }

  void pop(kestrel_event& into) {
    const kestrel_event& first = at(0);
    std::memcpy(&into, &first, kHeadBytes + 8);  // a fixed size needs no call
    if (first.size > 8) std::memcpy(into.data, first.data, first.size);
    fetched_ -= is_of_fetch(first.kind) ? 1 : 0;
    if (&first == overflow_) overflow_ = nullptr;
    // So a program that keeps up touches only the first few.
    first_ = --count_ == 0 ? 0 : (first_ + 1) % kSlots;
  }

 private:
  static constexpr std::size_t kLimit = KESTREL_MAX_WAITING_EVENTS;
  static constexpr std::size_t kSlots = 2 * kLimit + 1;
  static constexpr std::size_t kHeadBytes = offsetof(kestrel_event, data);

  static bool is_of_fetch(kestrel_event_kind kind) {
    return kind == KESTREL_EVENT_FETCHED_MESSAGE || kind == KESTREL_EVENT_FETCHED_VIEW ||
           kind == KESTREL_EVENT_PROVISIONAL || kind == KESTREL_EVENT_FETCH_DONE;
  }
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
  std::size_t fetched_ = 0;            // of those
  kestrel_event* overflow_ = nullptr;  // unless it has been received, or a live event has followed it
  kestrel_event dropped_{};
};

}  // namespace kestrel::api
