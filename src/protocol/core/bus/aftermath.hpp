// For stock adapters: the frames that end a long burst are void.
//
// An adapter cannot rest, so such a burst may leave it error-passive. Its error frame then ends later than
// the others', and it misses whatever follows without a gap: every frame that was waiting in another adapter.
// So no node's log takes those, and none hands over more until the bus has been idle.
#pragma once

#include "protocol/core/bus/comeback.hpp"
#include "protocol/core/planned.hpp"

namespace kestrel::protocol::core {

class Aftermath : Planned {
 public:
  explicit Aftermath(const Plan& plan) : Planned(plan) {}

  // Returns whether that is such a frame.
  bool hear(const can::Event& event) {
    // In an outage only the senders see errors, so the nodes would not agree on what is void.
    const bool is_off = event.kind == can::EventKind::state && event.state == can::ErrorState::bus_off;
    if (is_off || Comeback::is_knock(plan_, event)) errors_ = frames_ = 0;
    if (event.kind > can::EventKind::send_failed) return false;
    const bool passed = event.kind <= can::EventKind::sent;
    has_erred_ = !passed;
    if (event.at > std::exchange(last_, event.at) + longest_gap()) errors_ = frames_ = 0;
    // A babbler never lets the bus fall idle.
    if (passed && (!follows_burst() || frames_ == 2 * plan_.nodes)) errors_ = frames_ = 0;
    // A node that is cut off has that burst to itself.
    const bool apart = event.kind == can::EventKind::send_failed && event.unacknowledged;
    errors_ += passed || apart || follows_burst() ? 0 : 1;
    frames_ += passed && follows_burst() ? 1 : 0;
    return passed && follows_burst();
  }
  // Returns until when the node hands nothing over, so that every node sees the gap. While the burst lasts it
  // may answer an error, to take its share.
  Nanos poll() {
    const bool answers = std::exchange(has_erred_, false) && frames_ == 0;
    return follows_burst() && !answers ? last_ + longest_gap() + plan_.timing.frame : kLongAgo;
  }

 private:
  static constexpr int kErrorsToPassive = 16;

  [[nodiscard]] bool follows_burst() const { return errors_ == kErrorsToPassive; }
  // A node may hand a frame over just before it hears of the first.
  [[nodiscard]] Nanos longest_gap() const { return plan_.timing.reaction + 2 * plan_.timing.frame; }

  Nanos last_ = kLongAgo;
  int errors_ = 0;          // in a row
  int frames_ = 0;          // since those
  bool has_erred_ = false;  // since the last poll
};

}  // namespace kestrel::protocol::core
