// Every placement of up to two bit faults and a crash over one round of a small vehicle.
#pragma once

#include <string>
#include <vector>

#include "sim/simulation.hpp"

namespace kestrel::campaign {

// Three computers and a sensor, with bus b dead so that it masks no fault. The round runs from
// the submit of one urgent message to its last delivery, with two more frames for retransmissions.
//
// A bit fault is a frame of the round, a bit, and the set of nodes that see it inverted. A lone one is tried
// at every bit. A pair is tried at every bit if `every_pair`, and otherwise where outcomes differ in kind:
// the last three end-of-frame bits for every set, and one bit of the body and the acknowledgement slot for
// all nodes. Each placement runs without a crash, and with each node crashing at each step of a grid finer
// than any frame.
class Placements {
 public:
  // Rehearses the round to find its length.
  Placements(const std::string& protocol, bool every_pair);

  [[nodiscard]] std::uint64_t size() const { return flip_sets() * crashes_.size(); }
  [[nodiscard]] sim::Job job(std::uint64_t run) const;
  [[nodiscard]] std::string description() const;

 private:
  [[nodiscard]] std::uint64_t pairs() const { return paired_.size() * (paired_.size() - 1) / 2; }
  [[nodiscard]] std::uint64_t flip_sets() const { return 1 + lone_.size() + pairs(); }

  sim::Job base_;
  int frames_ = 0;
  std::vector<vehicle::Fault> lone_;
  std::vector<vehicle::Fault> paired_;
  std::vector<std::optional<vehicle::Fault>> crashes_{std::nullopt};
};

}  // namespace kestrel::campaign
