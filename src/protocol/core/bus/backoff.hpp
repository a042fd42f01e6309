// For stock adapters: data with time to spare keeps out of a crowded bus.
//
// A beat waits behind the frame in its computer's adapter, and a delivery until every adapter has emptied. If
// dozens of nodes each keep a slow frame in theirs, both take as long as all those frames. So nodes that get
// data at the same instant begin in turn, and one whose frame has had a long wait pauses for several times as
// long. Only a few adapters are then full at once.
#pragma once

#include <optional>

#include "protocol/core/codec/decode.hpp"
#include "protocol/core/planned.hpp"

namespace kestrel::protocol::core {

class Backoff : Planned {
 public:
  explicit Backoff(const Plan& plan) : Planned(plan) {}

  // Of a node that had no data waiting.
  [[nodiscard]] Nanos first_pause(NodeId node) const {
    return std::max(kFramesInATurn * node * plan_.timing.frame - plan_.timing.beat * 3 / 2, Nanos{0});
  }
  // After a frame has been in the adapter for so long.
  [[nodiscard]] Nanos pause_after(Nanos wait) const {
    return kWaitsInAPause * std::max(wait - plan_.timing.beat / 4, Nanos{0});
  }
  // The most urgent class has no time to spare. Nor has one that would half fill its adapter, as a burst may.
  [[nodiscard]] Nanos longest_pause(const StreamPlan& stream) const {
    Nanos shortest = stream.deadline;
    int frames = 0;
    for (const StreamPlan& other : plan_.streams) {
      shortest = std::min(shortest, other.deadline);
      if (other.sender != stream.sender || other.deadline > stream.deadline) continue;
      if (other.bursts) return {};
      frames += other.parts;
    }
    const Nanos needed = shortest + 2 * frames * (plan_.timing.reaction + plan_.timing.frame);
    return std::max(stream.deadline - needed, Nanos{0}) / kPausesInSpareTime;
  }

  // For a gateway, whose standby takes an idle bus to show that it has no reading.
  void keep_short() { short_ = true; }

  void hear(const can::Event& event) {
    // An error is no sign of a crowd.
    if (event.kind > can::EventKind::sent) waits_from_ = std::max(waits_from_, event.at);
    if (event.kind == can::EventKind::sent) pause(event.at, pause_after(event.at - waits_from_));
  }
  // While the adapter is empty. Returns until when the node's most urgent frame waits.
  Nanos poll(Nanos now, const std::optional<can::Frame>& frame) {
    waits_from_ = now + plan_.timing.reaction;
    has_begun_ &= frame.has_value();
    const StreamId id = frame ? decode(plan_, *frame).stream : kNoStream;
    if (id == kNoStream) return kLongAgo;
    const StreamPlan& stream = plan_.streams[id];
    if (!std::exchange(has_begun_, true)) pause(now, first_pause(stream.sender));
    if (now >= until_) return kLongAgo;
    return std::min({until_, from_ + longest_pause(stream), short_ ? from_ + plan_.timing.beat : kNever});
  }

 private:
  // See journal/bugs/flatsat/stock-start-of-a-large-vehicle.md.
  static constexpr int kFramesInATurn = 3;
  static constexpr int kWaitsInAPause = 6;
  static constexpr int kPausesInSpareTime = 5;

  void pause(Nanos from, Nanos length) {
    if (from + length <= std::max(until_, from)) return;
    from_ = from;
    until_ = from + length;
  }

  Nanos waits_from_{};
  Nanos from_ = kLongAgo;  // the last pause
  Nanos until_ = kLongAgo;
  bool has_begun_ = false;  // to send data, since it last had nothing to send
  bool short_ = false;
};

}  // namespace kestrel::protocol::core
