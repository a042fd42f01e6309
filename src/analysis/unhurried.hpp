// Everything that is held back for urgent rounds: the slower classes, and the polls that remove a node.
#pragma once

#include "analysis/analysis.hpp"
#include "analysis/rounds.hpp"

namespace kestrel::analysis {

class Unhurried {
 public:
  // `urgent_round` is the longest that an urgent message takes without faults.
  Unhurried(const Rounds& rounds, Nanos urgent_round);

  // Call for each rank in turn, from the first that is not urgent.
  StreamBound next_stream(Rank rank);
  // Call before any stream.
  [[nodiscard]] Nanos removal() const;
  // Of the protocol, the omissions and the streams so far.
  [[nodiscard]] double load() const;

 private:
  [[nodiscard]] Contention contention_for(const Flow& own, Nanos deadline, Nanos afterwards) const;
  void add_rounds();
  void note_frames(Rank rank, Nanos latest);

  const Rounds& rounds_;
  const protocol::core::Timing& timing_;
  Nanos urgent_round_;
  Nanos cycle_{};             // from an arrival at the leader to the commit of the next accept
  Nanos for_crashes_{};       // recoveries, removals or joins
  std::vector<Flow> higher_;  // all but the life-signs
  bool backlogged_ = false;   // a stream has no bound, so neither has what it outranks
  NodeSet silent_ = 0;        // nodes whose frames so far leave gaps that need life-signs
};

}  // namespace kestrel::analysis
