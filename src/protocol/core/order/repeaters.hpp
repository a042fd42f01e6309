// Whether a member may be repeating a frame whose stamp has come round, although the log has moved.
//
// A babbler stays in the view by repeating life-signs, and between two of those that count it sends a void
// frame. A sound member does so on purpose while such a frame is among its last: see Outbox::warning. Either
// has gone on for half of the stamp's round, by the time that it can deceive.
#pragma once

#include "protocol/core/order/standstills.hpp"

namespace kestrel::protocol::core {

inline constexpr int kWarningSize = 2;  // of such a frame, which is a life-sign

class Repeaters {
 public:
  Repeaters(const Plan& plan, Arena& arena) : runs_(arena.take<Run>(plan.nodes)) {}

  void on_void(const Plan& plan, NodeId node, Nanos at) {
    Run& run = runs_[node];
    const auto now = static_cast<Tick>(ticks(at));
    if (!goes_on(plan, node, now)) run.first = now;
    if (between(run.first, now) > kLongest) run.first = now - kLongest;
    run.last = now;
    running_ |= only(node);
  }
  // A joiner has rinsed, and in a wrong log any frame may be void.
  void keep_only(NodeSet nodes) { running_ &= nodes; }
  bool may_have_wrapped(const Plan& plan, const StreamPlan& stream, Nanos at) {
    return contains(running_, stream.sender) && has_lasted(plan, stream, static_cast<Tick>(ticks(at)));
  }

 private:
  using Tick = std::uint16_t;  // about a millisecond, to spare a sensor's memory
  static constexpr int kLongest = 30'000;
  static constexpr int kBeatsToVoid = 5;  // for which a guardian may hold a babbler's first frames

  // Of one node's void frames.
  struct Run {
    Tick first = 0;
    Tick last = 0;
  };

  static int ticks(Nanos time) { return static_cast<int>(time.count() >> 20); }
  static int between(Tick from, Tick to) { return static_cast<Tick>(to - from); }

  [[gnu::noinline]] bool goes_on(const Plan& plan, NodeId node, Tick now) {
    if (between(runs_[node].last, now) > ticks(longest_silence(plan))) running_ &= ~only(node);
    return contains(running_, node);
  }
  // A sound member's frames are void now and then, but hardly a beat apart.
  [[gnu::noinline]] bool has_lasted(const Plan& plan, const StreamPlan& stream, Tick now) {
    const Run& run = runs_[stream.sender];
    const int needed = std::min(ticks(stamp_lasts(stream) - kBeatsToVoid * plan.timing.beat), kLongest);
    return goes_on(plan, stream.sender, now) && between(run.first, now) >= needed &&
           between(run.first, run.last) >= std::max(ticks(plan.timing.beat), 2);
  }

  std::span<Run> runs_;
  NodeSet running_ = 0;
};

}  // namespace kestrel::protocol::core
