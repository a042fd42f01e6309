// A growing set of flows of unknown phase, and what they can release together.
//
// Each of 2,000 streams asks that of all before it about a hundred times. So all but the latest flows are
// kept as one staircase, in which an answer is a search and not a sum.
#pragma once

#include <vector>

#include "analysis/costs.hpp"

namespace kestrel::analysis {

class Flows {
 public:
  void add(const Flow& flow);

  // As analysis::released.
  [[nodiscard]] Work released(Nanos length) const;
  [[nodiscard]] double load() const;

 private:
  struct Step {
    Nanos after{};
    Work sum;  // in any longer time, up to the next step
  };

  void build_staircase();

  std::vector<Flow> latest_;
  std::vector<Flow> stepped_;
  std::vector<Flow> frequent_;  // they would take too many steps
  double earlier_load_ = 0;     // of those two
  std::vector<Step> steps_;
  Nanos horizon_{};                // they hold up to here
  mutable Nanos longest_asked_{};  // since they were built
};

}  // namespace kestrel::analysis
