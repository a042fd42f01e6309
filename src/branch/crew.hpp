// The nodes of a run that can branch. Users' programs have processes, and all others are in the bus's own.
#pragma once

#include <map>

#include "branch/program.hpp"
#include "link/board.hpp"
#include "link/local_crew.hpp"

namespace kestrel::branch {

// Its calls throw as a Program's do.
class Crew final : public link::Crew {
 public:
  // `media` hold what each computer had when its last life ended. Programs are given the run's `folder`.
  Crew(const node::Setup& setup, const deploy::Deployment& deployment, link::Media media,
       std::filesystem::path folder);

  std::span<wire::Report> event_ring() override { return local_.event_ring(); }
  NodeSet launch(NodeSet nodes) override;
  void kill(NodeId node) override;
  void post(NodeId node, const node::Turn& turn) override;
  std::optional<node::Reply> collect(NodeId node) override;
  std::vector<record::ProgramFailure> finish() override;

  // Between turns, and in this order. Meanwhile the copies have the board.
  void ask_for_copies(const std::string& folders);
  [[nodiscard]] std::map<NodeId, Program>& programs() { return programs_; }
  void take_back_board();

 private:
  [[nodiscard]] bool has_program(NodeId node) const { return contains(programmed_, node); }

  const node::Setup& setup_;
  NodeSet programmed_ = setup_.vehicle.programmed_nodes();
  link::Media media_;
  std::filesystem::path folder_;
  link::Board board_;
  link::LocalCrew local_;
  std::map<NodeId, Program> programs_;
  std::array<link::Asked, kMaxNodes> asked_{};
  std::vector<wire::Report> trunks_ring_;
};

}  // namespace kestrel::branch
