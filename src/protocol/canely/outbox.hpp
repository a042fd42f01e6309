// The frames that a node wants to send, with the most urgent of them kept in its controller's mailboxes.
#pragma once

#include <algorithm>
#include <optional>

#include "protocol/canely/config.hpp"
#include "protocol/stack.hpp"

namespace kestrel::protocol::canely {

class Outbox {
 public:
  static constexpr std::int8_t kNoMailbox = -1;

  struct Item {
    can::Frame frame;
    std::uint32_t lane = 0;  // lower is more urgent; frames in one lane go out one at a time, as they came
    std::optional<Serial> serial;  // if it is one of the application's own messages
    StreamId stream = 0;
    std::int8_t mailbox = kNoMailbox;
    // It was pushed out of this mailbox, perhaps while on the wire. Loading it elsewhere before its
    // replacement has gone could send it twice.
    std::int8_t displaced_from = kNoMailbox;
  };

  Outbox(can::Controllers& controllers, int mailboxes, std::span<Item> memory)
      : controllers_(controllers), mailboxes_(mailboxes), memory_(memory) {}

  // False if it is full.
  bool push(const Item& item);
  bool push(const can::Frame& frame) {
    return push({.frame = frame, .lane = frame.arbitration_key(), .serial = {}});
  }
  void cancel_all() {
    cancel_if([](const Item&) { return true; });
  }
  // The controller has sent this frame. Gives its item, unless that was cancelled too late.
  std::optional<Item> confirm(const can::Frame& frame);
  template <class Predicate>
  void cancel_if(Predicate matches) {
    for (std::size_t i = size_; i-- > 0;) {
      if (!matches(memory_[i])) continue;
      if (memory_[i].mailbox != kNoMailbox) controllers_.abort(kBus, memory_[i].mailbox);
      remove(i);
    }
  }
  // Loads its frames again if the event may have emptied the mailboxes.
  void reload_after(const can::Event& event);
  // Brings the mailboxes up to date. Call once after each batch of changes.
  void load_mailboxes();

  [[nodiscard]] std::span<const Item> items() const { return memory_.first(size_); }
  [[nodiscard]] int submits_waiting(StreamId stream) const;

 private:
  void remove(std::size_t index);
  std::int8_t free_a_mailbox(std::size_t for_index);

  can::Controllers& controllers_;
  int mailboxes_;
  std::span<Item> memory_;  // most urgent first
  std::size_t size_ = 0;
  unsigned occupied_ = 0;  // bit i is mailbox i
  bool changed_ = false;
};

}  // namespace kestrel::protocol::canely
