// When a run of frames of the lowest priorities must wait for a lull.
//
// It goes on only until a few running have followed other frames. Otherwise one would slip in whenever a busy
// sender reloads, and the slowest data would have no bound. It also rests after a few dozen, since an
// error-passive controller needs a gap to find its place again.
#pragma once

#include "protocol/core/context.hpp"

namespace kestrel::protocol::core {

class Train {
 public:
  explicit Train(const Context& context) : context_(context) {}

  void begin() {
    left_ = kLongest;
    sent_at_ = context_.now;
  }
  // Whether its frames may take every gap between others.
  void be_eager(bool eager) { eager_ = eager; }
  void on_offered() { left_ = std::max(left_ - 1, 0); }
  void on_sent() {
    const Nanos turn = std::max(longest_turn(), 2 * context_.timing.reaction);
    slips_ = context_.now > std::exchange(sent_at_, context_.now) + turn ? slips_ + 1 : 0;
  }
  // Whether its owner has frames left, and offers none.
  void wait(bool waits) { waits_ = waits; }
  // When a lull will have come, if it waits for one and the bus stays as it is.
  Nanos look() {
    if (!waits_) return kNever;
    const can::Activity line = context_.ports.controllers.activity(0);
    const Timing& timing = context_.timing;
    line_busy_ = line.busy;
    return line.busy ? context_.now + timing.frame
                     : line.since + std::min(timing.reaction, timing.frame) + kGapBits * timing.bit;
  }
  // Returns whether it was waiting for that.
  bool on_lull() {
    if (!std::exchange(waits_, false)) return false;
    slips_ = -1;
    left_ = kLongest;
    return true;
  }

  [[nodiscard]] bool rests() const {
    return waits_ || (slips_ >= kMostSlips - 1 && !eager_) ||
           (left_ == 0 && !context_.budget.rescue_ends(context_.now));
  }
  [[nodiscard]] bool is_eager() const { return eager_; }
  [[nodiscard]] bool waits_for_lull() const { return waits_ && line_busy_; }

 private:
  static constexpr int kGapBits = 2;
  static constexpr int kMostSlips = 3;
  static constexpr int kLongest = 48;

  // From one of its frames to the next, unless another has come between.
  [[nodiscard]] Nanos longest_turn() const {
    const can::Framing framing = context_.plan.framing;
    if (!framing.fd()) return context_.timing.frame;
    return (framing.least_bits(framing.max_bytes) + std::min(framing.least_bits(0), can::unstuffed_bits(0))) *
           context_.timing.bit;
  }

  const Context& context_;
  Nanos sent_at_ = kLongAgo;
  int left_ = 0;   // frames before it rests
  int slips_ = 0;  // frames running that have followed somebody else's
  bool eager_ = false;
  bool waits_ = false;
  bool line_busy_ = false;
};

}  // namespace kestrel::protocol::core
