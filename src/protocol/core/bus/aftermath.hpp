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
    if (is_off || Comeback::is_knock(plan_, event)) errors_ = unheard_ = frames_ = 0;
    if (event.kind > can::EventKind::send_failed) return false;
    const bool passed = event.kind <= can::EventKind::sent;
    has_erred_ = !passed;
    if (event.at > std::exchange(last_, event.at) + longest_gap()) errors_ = unheard_ = frames_ = 0;
    // A babbler never lets the bus fall idle.
    if (passed && (!follows_burst() || frames_ == 2 * plan_.nodes)) errors_ = unheard_ = frames_ = 0;
    if (event.kind == can::EventKind::send_failed && event.unacknowledged && !follows_burst()) {
      unheard_ = std::min(unheard_ + 1, kMostUnheard + 1);
    } else if (!passed && !follows_burst()) {
      errors_ += 1 + shared_unheard();
      unheard_ = 0;
    }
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

  // An error in the acknowledgement slot looks to its sender like a cut, though the others count it. But a
  // node that is cut off has a longer run of those, which it has to itself.
  static constexpr int kMostUnheard = 2;

  [[nodiscard]] int shared_unheard() const { return unheard_ <= kMostUnheard ? unheard_ : 0; }
  [[nodiscard]] bool follows_burst() const { return errors_ + shared_unheard() >= kErrorsToPassive; }
  // A node may hand a frame over just before it hears of the first.
  [[nodiscard]] Nanos longest_gap() const { return plan_.timing.reaction + 2 * plan_.timing.frame; }

  Nanos last_ = kLongAgo;
  int errors_ = 0;          // in a row
  int unheard_ = 0;         // attempts of its own, since the last of those
  int frames_ = 0;          // since those
  bool has_erred_ = false;  // since the last poll
};

}  // namespace kestrel::protocol::core
