// Answers each want with one batch of chunks, at the link's pace. The computers take turns, so that a long
// refill does not hold up another's backlog. It keeps nothing that the next want does not bring again.
#pragma once

#include "protocol/core/copies/chunk.hpp"
#include "protocol/core/crosslink/datagram.hpp"
#include "protocol/core/crosslink/link_timing.hpp"

namespace kestrel::protocol::core {

class Supplier {
 public:
  Supplier(const Context& context, const LinkTiming& timing, DatagramPort& port)
      : context_(context), timing_(timing), port_(port) {}

  // In place of that computer's last, even if this one is for another server.
  void on_want(Seat seat, Seat server, Range range) {
    wants_[seat] = server == context_.seat ? range : Range{};
  }

  // Returns when to call again.
  Nanos poll() {
    // A timer that was late is made up for, but not a pause.
    next_at_ = std::max(next_at_, context_.now - (is_empty(left_) ? Nanos{0} : context_.timing.reaction));
    // One at a time, so that the host can see to the bus in between.
    if (has_batch() && context_.now >= next_at_) send_chunk();
    return has_batch() ? next_at_ : kNever;
  }

 private:
  static bool is_empty(Range range) { return range.first >= range.end; }

  bool has_batch() {
    if (!is_empty(left_)) return true;
    for (int tried = 0; tried < context_.plan.seats() && is_empty(left_); ++tried) {
      turn_ = static_cast<Seat>((turn_ + 1) % context_.plan.seats());
      left_ = std::exchange(wants_[turn_], {});
    }
    from_ = left_.first;
    chunks_left_ = timing_.batch;
    return !is_empty(left_);
  }

  void send_chunk() {
    const std::size_t size = write_chunk(context_.plan, *context_.ports.store, left_, port_.room());
    const bool last = --chunks_left_ == 0 || is_empty(left_);
    const DatagramHead head{.body = DatagramHead::Body::chunk, .sender = context_.seat, .last = last};
    next_at_ += datagram_time(port_.send(head, size), timing_.rate);
    if (!last) return;
    // Those that have overheard it want anew when they hear its end.
    for (Range& want : wants_) want = want.first >= from_ && want.first < left_.first ? Range{} : want;
    left_ = {};
  }

  const Context& context_;
  const LinkTiming& timing_;
  DatagramPort& port_;
  std::array<Range, kMaxComputers> wants_{};  // by seat
  Position from_ = 0;                         // of the batch under way
  Range left_{};                              // of its want
  std::int64_t chunks_left_ = 0;
  Nanos next_at_ = kLongAgo;
  Seat turn_ = 0;
};

}  // namespace kestrel::protocol::core
