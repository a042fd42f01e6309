// How things stood over the recent past, for the promises that speak of a stretch of time.
#pragma once

#include <deque>

#include "can/units.hpp"

namespace kestrel::verify {

// How far back the checker can look.
inline constexpr Nanos kRemembered = std::chrono::seconds(60);

// How things stand at an instant, or what held throughout a stretch.
struct Standing {
  NodeSet correct = 0;
  NodeSet in_group = 0;              // in the view, past their joining view, and not `excluded`
  NodeSet unhindered = ~NodeSet{0};  // not paused or cut off, though perhaps crashed or babbling
  NodeSet alive = ~NodeSet{0};
  NodeSet unpaused = ~NodeSet{0};
  NodeSet established = ~NodeSet{0};  // not in the grace after a fault, in which they may still be removed
  NodeSet steady = ~NodeSet{0};       // not in the part of that grace which has no deadlines
  bool within_bound = true;
  bool calm = true;          // within the bound, or beyond it only by a burst of up to 50 frames
  bool group_stands = true;  // a majority of the computers are members
  bool no_outage = true;
  bool disks_writable = true;  // false while most disks are failing, or on computers that are not members

  [[nodiscard]] NodeSet members() const { return correct & in_group; }
  [[nodiscard]] NodeSet bound_by_deadlines() const { return members() & steady; }
  bool operator==(const Standing&) const = default;
};

class Timeline {
 public:
  Timeline() : steps_{{kLongAgo, kLongAgo, {}}} {}

  void set(Nanos at, const Standing& standing);
  [[nodiscard]] const Standing& now() const { return steps_.back().standing; }
  [[nodiscard]] Standing throughout(Nanos from, Nanos to) const {
    return steps_.back().since < from ? now() : combine(from, to);
  }
  // The last instant up to `at` at which the run was beyond the bound.
  [[nodiscard]] Nanos last_beyond(Nanos at) const;
  void forget_before(Nanos at);

 private:
  struct Step {
    Nanos since{};
    Nanos last_beyond{};  // before `since`
    Standing standing;
  };

  [[nodiscard]] Standing combine(Nanos from, Nanos to) const;

  std::deque<Step> steps_;
};

}  // namespace kestrel::verify
