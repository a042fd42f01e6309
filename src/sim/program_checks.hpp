// Judges the checks that applications state for themselves.
#pragma once

#include <map>

#include "node/turn.hpp"
#include "record/run.hpp"
#include "sim/mark_log.hpp"
#include "sim/state_file.hpp"
#include "sim/state_images.hpp"

namespace kestrel::sim {

class ProgramChecks {
 public:
  explicit ProgramChecks(const vehicle::Vehicle& vehicle) : vehicle_(vehicle) {}

  // Takes in the states that earlier parts gave up to that time, and adds this part's to the file.
  void keep_states_in(const std::filesystem::path& file, Nanos earlier_end);
  void add(const node::Claim& claim);
  [[nodiscard]] MarkLog& marks() { return marks_; }
  // The first failed assertion of each node, and the first difference in each state.
  [[nodiscard]] std::vector<record::ProgramFailure> failures() const;

 private:
  // The nodes that gave one digest at one position, and the first of them to do so.
  struct Camp {
    std::uint64_t digest = 0;
    NodeSet nodes = 0;
    Nanos at{};
    std::uint32_t life = 0;
    NodeId first = 0;
    StateImages::Place place{};
  };
  struct State {
    std::map<protocol::Position, std::vector<Camp>>
        camps;  // once there is a difference, only at its position
    bool differed = false;
    std::map<std::uint64_t, StateBytes> bytes{};  // of those camps, by digest, as far as they are known
  };

  // True if it is the first at its position.
  bool compare(State& state, const GivenState& given, StateImages::Place place = {});
  void keep(const GivenState& given);
  void rewrite_file();
  [[nodiscard]] record::ProgramFailure difference_in(const std::string& name, const State& state) const;

  const vehicle::Vehicle& vehicle_;
  std::map<std::string, State> states_;
  std::map<NodeId, record::ProgramFailure> assertions_;
  StateImages images_;
  std::optional<StateFile> file_;
  MarkLog marks_{vehicle_};
};

}  // namespace kestrel::sim
