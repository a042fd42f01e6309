// Whether a majority of the computers can be heard, whatever they say.
//
// While it cannot, a log that is stuck shows nothing about that log: the others may be paused, or the buses
// dead. So timeouts run only while it can.
#pragma once

#include "protocol/core/context.hpp"

namespace kestrel::protocol::core {

class Quorum {
 public:
  explicit Quorum(const Context& context)
      : context_(context), self_(context.seat == kNoSeat ? 0 : seat_bit(context.seat)) {}

  void on_frame(IdUse use, Nanos at) {
    if (use.kind != Kind::vouch && use.kind != Kind::beat && use.kind != Kind::carry &&
        use.kind != Kind::hello)
      return;
    heard_ |= seat_bit(use.owner);
    if (std::popcount<SeatSet>(heard_ | self_) < context_.plan.majority()) return;
    heard_ = 0;
    if (at > last_ + window()) since_ = at;
    last_ = at;
  }
  [[nodiscard]] bool glimpsed() const { return context_.now < last_ + window(); }
  // For more than one round, since part of that may have been long ago.
  [[nodiscard]] bool heard() const { return glimpsed() && last_ > since_ + context_.timing.hello; }
  [[nodiscard]] Nanos since() const { return since_; }

 private:
  // A guardian lets a vouch be repeated every second beat.
  [[nodiscard]] Nanos window() const { return 2 * context_.timing.beat + context_.timing.hello; }

  const Context& context_;
  SeatSet self_;
  SeatSet heard_ = 0;  // since the last round
  Nanos since_ = kLongAgo;
  Nanos last_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
