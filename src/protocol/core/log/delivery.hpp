// Hands a member's application every position once, in order. After a gap, what follows waits in a ring.
#pragma once

#include "protocol/core/log/receipts.hpp"

namespace kestrel::protocol::core {

class Delivery {
 public:
  Delivery(Context& context, const Tip& tip, Receipts& receipts, Arena& arena);

  void start(Position view);
  void stop();
  // A round's entries. Returns false, having done nothing, unless they can all be delivered at once.
  bool pass_on(Position first, std::span<const Entry> entries) {
    if (first != next_ || state_ != State::level || !contains(tip_.view, context_.self)) return false;
    give(entries);
    return true;
  }
  // Any entries, from a round or from a log.
  void take(Position first, std::span<const Entry> entries, bool fetched);
  // The tip may have moved without entries.
  void note_gap(Position end);

  [[nodiscard]] bool running() const { return state_ != State::stopped; }
  // The first positions that it lacks.
  [[nodiscard]] std::optional<Range> gap() const;
  [[nodiscard]] Nanos gap_since() const;
  // When it last delivered something from behind a gap.
  [[nodiscard]] Nanos gap_shrank() const { return shrank_; }

 private:
  enum class State : std::uint8_t { stopped, level, behind, lost };
  // Smaller than an Entry, since the ring is the largest part of a sensor's memory.
  struct Slot {
    static constexpr StreamId kEmpty = kViewStream - 1;
    can::Bytes data{};
    StreamId stream = kEmpty;

    [[nodiscard]] bool full() const { return stream != kEmpty; }
  };

  void give(std::span<const Entry> entries) {
    context_.ports.listener.on_deliver(next_, entries);
    receipts_.on_delivered(next_, entries);
    next_ += entries.size();
  }
  void give_while_member(std::span<const Entry> entries);
  void drain();
  void keep_bytes(Position position, const Entry& entry);
  [[nodiscard]] Slot& slot(Position position) const { return ring_[position % ring_.size()]; }

  Context& context_;
  const Tip& tip_;
  Receipts& receipts_;
  std::span<Slot> ring_;
  std::span<std::uint8_t> bytes_;  // of the long messages in it
  std::size_t bytes_used_ = 0;     // since it was last level
  Position oldest_gap_;
  Position next_ = 0;
  Position end_ = 0;  // while it is behind: of what it knows to be ordered
  Position newest_gap_ = 0;
  Nanos newest_gap_since_{};
  Nanos gap_since_{};
  Nanos shrank_ = kLongAgo;
  State state_ = State::stopped;
};

}  // namespace kestrel::protocol::core
