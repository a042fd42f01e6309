// Whether a member may be repeating a frame whose stamp has come round, although the log has moved.
//
// A babbler stays in the view by repeating life-signs, and between two of those that count it sends a void
// frame. A sound member does so on purpose while such a frame is among its last: see Outbox::warning. Either
// has gone on for half of the stamp's round, by the time that it can deceive.
#pragma once

#include "protocol/core/order/standstills.hpp"

namespace kestrel::protocol::core {

class Repeaters {
 public:
  Repeaters(const Plan& plan, Arena& arena) : runs_(arena.take<Run>(plan.nodes)) {}

  [[gnu::noinline]] void on_void(const Plan& plan, NodeId node, Nanos at) {
    Run& run = runs_[node];
    const Tick now = tick_at(at);
    if (!goes_on(plan, node, now)) run.first = now;
    if (between(run.first, now) > kLongest) run.first = now - tick_at(kLongest);
    run.last = now;
    running_ |= only(node);
  }
  bool may_have_wrapped(const Plan& plan, const StreamPlan& stream, Nanos at) {
    return contains(running_, stream.sender) && has_lasted(plan, stream, tick_at(at));
  }

 private:
  using Tick = std::uint16_t;  // to spare a sensor's memory. They come round after 68 s.
  static constexpr int kTickShift = 20;
  static constexpr Nanos kLongest = std::chrono::seconds(30);
  static constexpr int kBeatsToVoid = 5;  // for which a guardian may hold a babbler's first frames

  // Of one node's void frames.
  struct Run {
    Tick first = 0;
    Tick last = 0;
  };

  static Tick tick_at(Nanos time) { return static_cast<Tick>(time.count() >> kTickShift); }
  static Nanos between(Tick from, Tick to) { return Nanos{1 << kTickShift} * static_cast<Tick>(to - from); }

  bool goes_on(const Plan& plan, NodeId node, Tick now) {
    if (between(runs_[node].last, now) > longest_silence(plan)) running_ &= ~only(node);
    return contains(running_, node);
  }
  // A sound member's frames are void now and then, but hardly a beat apart.
  [[gnu::noinline]] bool has_lasted(const Plan& plan, const StreamPlan& stream, Tick now) {
    const Run& run = runs_[stream.sender];
    return goes_on(plan, stream.sender, now) && between(run.first, run.last) >= plan.timing.beat * 3 / 4 &&
           between(run.first, now) + kBeatsToVoid * plan.timing.beat >= std::min(stamp_lasts(stream), kLongest);
  }

  std::span<Run> runs_;
  NodeSet running_ = 0;
};

}  // namespace kestrel::protocol::core
