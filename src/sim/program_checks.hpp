// Judges the checks that applications state for themselves.
#pragma once

#include <map>

#include "node/turn.hpp"
#include "record/run.hpp"

namespace kestrel::sim {

class ProgramChecks {
 public:
  explicit ProgramChecks(const vehicle::Vehicle& vehicle) : vehicle_(vehicle) {}

  void add(const node::Claim& claim);
  // The first failed assertion of each node, and the first difference in each state.
  [[nodiscard]] const std::vector<record::ProgramFailure>& failures() const { return failures_; }

 private:
  struct Witness {
    std::uint64_t digest = 0;
    std::uint32_t life = 0;
    NodeId node = 0;
  };
  struct State {
    std::map<protocol::Position, Witness> first_told;
    bool differed = false;
  };

  void compare(const node::Claim& claim, const std::string& name);
  void fail(const node::Claim& claim, const char* cause, std::string error);

  const vehicle::Vehicle& vehicle_;
  std::map<std::string, State> states_;
  NodeSet asserted_ = 0;
  std::vector<record::ProgramFailure> failures_;
};

}  // namespace kestrel::sim
