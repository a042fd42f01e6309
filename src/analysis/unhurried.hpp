// Everything that is held back for urgent rounds: the slower classes, and the polls that remove a node.
#pragma once

#include "analysis/recovery.hpp"

namespace kestrel::analysis {

class Unhurried {
 public:
  Unhurried(const Rounds& rounds, Faults faults);

  // Call for each rank in turn, from the first stream that is not urgent.
  StreamBound next_stream(Rank rank);
  [[nodiscard]] const StreamBound& removal() const { return removal_; }
  // Of the protocol, the omissions and the streams so far.
  [[nodiscard]] double load() const;
  [[nodiscard]] double frames_per_second() const;

 private:
  [[nodiscard]] Contention contention_for(const Flow& own, Nanos deadline, Nanos afterwards) const;
  [[nodiscard]] Nanos ordering(Rank rank) const;
  [[nodiscard]] bool stays_short(Rank rank, Nanos queued) const;
  [[nodiscard]] Nanos flag_margin(Rank rank, Nanos worst, Nanos ordering) const;
  [[nodiscard]] StreamBound find_removal() const;
  void add_rounds();
  void add_services();
  void note_frames(Rank rank, Nanos latest);

  const Rounds& rounds_;
  const protocol::core::Timing& timing_;
  Faults faults_;
  Nanos urgent_round_{};  // the longest that an urgent message takes, if no fault strikes the good bus
  Nanos omission_{};
  Nanos failed_node_{};
  Nanos resent_{};  // the further parts of the longest message so far
  Nanos other_bus_{};
  Nanos cycle_{};             // from an arrival at the leader to the commit of the next accept
  std::vector<Flow> higher_;  // all but the life-signs
  double rounds_per_second_ = 0;
  StreamBound removal_;
  bool backlogged_ = false;                 // a stream has no bound, so neither has what it outranks
  std::array<Nanos, kMaxNodes> silence_{};  // the longest gap in each node's frames, by the streams so far
};

}  // namespace kestrel::analysis
