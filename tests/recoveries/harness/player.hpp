// Plays a script on the real stack and the real wire. ../README.md has the commands.
#pragma once

#include "puppet.hpp"
#include "script.hpp"
#include "sim/in_memory.hpp"
#include "vehicle/random.hpp"

namespace kestrel::recoveries {

class Player {
 public:
  Player(const vehicle::Vehicle& vehicle, std::uint64_t seed);

  // Replaces each block's listing with what happened. Returns the promises that were broken, and the command
  // that failed, if any, which ends the script.
  std::vector<std::string> play(std::vector<Block>& blocks);

 private:
  void conduct(std::vector<Block>& blocks);
  void obey(const Command& command);
  void submit(const Command& command);
  void fill(const Command& command);
  void miss(const Command& command);
  void replay(const Command& command);
  void foresee(const Command& command);
  void await_wrap(Nanos early = {});
  void until(const Command& command);
  void until_frame(const Command& command);
  void expect(const Command& command);
  void expect_accepted(StreamId id);
  void expect_frame(const Command& command);
  void show(const Command& command);
  void start_block();

  void run_until(const std::function<bool()>& done);
  [[nodiscard]] bool at_each(NodeSet nodes, const std::function<bool(const Strings&)>& holds) const;
  [[nodiscard]] NodeSet nodes(const Command& command, const std::string& key, NodeSet otherwise) const;
  [[nodiscard]] StreamId stream(const std::string& name) const;
  [[nodiscard]] wire::FrameFilter filter(const Command& command, const std::string& kind) const;
  [[nodiscard]] sim::Engine& engine() const { return simulation_->engine(); }

  sim::Job job_;
  std::unique_ptr<deploy::Deployment> deployment_;
  vehicle::Random random_;
  Listing listing_;
  bool lists_outcomes_ = false;
  sim::Simulation* simulation_ = nullptr;
  std::array<Strings, kMaxNodes> strings_;
  std::map<StreamId, std::vector<std::uint8_t>> submitted_;  // the latest
  std::vector<std::string> played_;                          // the lines so far
  std::vector<record::Attempt> attempts_;
  std::size_t block_begins_ = 0;  // among those
  std::optional<can::Frame> saved_;
  Nanos saved_at_{};
  Nanos first_replay_ = kNever;
  std::array<protocol::Marks, kMaxNodes> marks_before_;  // this block
  std::vector<std::string> failures_;
};

}  // namespace kestrel::recoveries
