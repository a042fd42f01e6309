// How things stood over the recent past, for the promises that speak of a stretch of time.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>

#include "can/units.hpp"
#include "record/saved.hpp"

namespace kestrel::verify {

// How far back the checker can look, beyond the oldest submit that it has yet to judge.
inline constexpr Nanos kRemembered = std::chrono::seconds(60);

// How things stand at an instant, or what held throughout a stretch.
struct Conditions {
  NodeSet correct = 0;
  NodeSet in_group = 0;              // in the view, past their joining view, and not `excluded`
  NodeSet entitled = 0;              // in the group, or outside it only by a needless removal
  NodeSet unhindered = ~NodeSet{0};  // not paused or cut off, though perhaps crashed or babbling
  NodeSet alive = ~NodeSet{0};
  NodeSet unpaused = ~NodeSet{0};
  NodeSet established = ~NodeSet{0};      // for 20 ms now, correct and in reach of a majority that counts
  NodeSet steady = ~NodeSet{0};           // not in the part of the grace after a fault that has no deadlines
  NodeSet reaching_disks = ~NodeSet{0};   // all but those that cannot reach or write most disks
  NodeSet reaching_copies = ~NodeSet{0};  // those that reach f+1 disks that can be written
  bool within_bound = true;
  bool calm = true;          // within the bound, or beyond it only by a burst of up to 50 frames
  bool group_stands = true;  // no loss of the quorum excuses a restart

  [[nodiscard]] NodeSet members() const { return correct & in_group; }
  [[nodiscard]] NodeSet bound_by_deadlines() const { return members() & steady; }
  [[nodiscard]] NodeSet beyond_suspicion() const { return calm ? members() & established : 0; }
  bool operator==(const Conditions&) const = default;

  KESTREL_SAVED(correct, in_group, entitled, unhindered, alive, unpaused, established, steady, reaching_disks,
                reaching_copies, within_bound, calm, group_stands);
};

class Timeline {
 public:
  Timeline() : steps_{{kLongAgo, kLongAgo, {}}} {}

  void set(Nanos at, const Conditions& conditions);
  // Whatever is set from now on holds only after this instant.
  void keep_through(Nanos at) { kept_through_ = at; }
  // It turns out that the node had its deadlines back from then.
  void end_grace(NodeId node, Nanos at);
  [[nodiscard]] const Conditions& now() const { return steps_.back().conditions; }
  [[nodiscard]] const Conditions& at(Nanos time) const { return step_at(time)->conditions; }
  [[nodiscard]] Conditions throughout(Nanos from, Nanos to) const {
    return steps_.back().since < from ? now() : combine(from, to);
  }
  // The first instant from `from` on at which things stand so, or kNever.
  template <class Predicate>
  [[nodiscard]] Nanos first(Nanos from, Predicate holds) const {
    const auto found = std::ranges::find_if(step_at(from), steps_.end(), holds, &Step::conditions);
    return found == steps_.end() ? kNever : std::max(from, found->since);
  }
  // The same, for the start of a stretch of that length. The present state is taken to last.
  template <class Predicate>
  [[nodiscard]] Nanos first_lasting(Nanos from, Nanos length, Predicate holds) const {
    for (Nanos start = first(from, holds); start != kNever; start = first(from, holds)) {
      from = first(start, std::not_fn(holds));
      if (from - start >= length) return start;
    }
    return kNever;
  }
  // The last instant up to `at` at which the run was beyond the bound.
  [[nodiscard]] Nanos last_beyond(Nanos at) const;
  void forget_before(Nanos at);

  KESTREL_SAVED(steps_, kept_through_);

 private:
  struct Step {
    Nanos since{};
    Nanos last_beyond{};  // before `since`
    Conditions conditions;

    KESTREL_SAVED(since, last_beyond, conditions);
  };

  [[nodiscard]] std::deque<Step>::const_iterator step_at(Nanos at) const {
    // Nearly every question is about the last few steps.
    constexpr int kLatest = 8;
    auto step = std::prev(steps_.end());
    for (int tried = 0; tried < kLatest; ++tried, --step) {
      if (step->since <= at || step == steps_.begin()) return step;
    }
    return std::ranges::upper_bound(steps_.begin() + 1, step + 1, at, {}, &Step::since) - 1;
  }
  [[nodiscard]] Conditions combine(Nanos from, Nanos to) const;

  std::deque<Step> steps_;
  Nanos kept_through_ = kLongAgo;
};

}  // namespace kestrel::verify
