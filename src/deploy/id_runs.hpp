// Packs a use for every identifier into the runs that a plan holds.
#pragma once

#include <vector>

#include "protocol/core/plan.hpp"

namespace kestrel::deploy {

class IdRuns {
 public:
  IdRuns() = default;
  // `uses` is by identifier. Those past its end are unused.
  explicit IdRuns(std::vector<protocol::core::IdUse> uses);

  // It points into this.
  [[nodiscard]] protocol::core::IdTable table() const { return {runs_, run_of_block_}; }

 private:
  std::vector<protocol::core::IdRun> runs_;
  std::vector<std::uint16_t> run_of_block_;
};

}  // namespace kestrel::deploy
