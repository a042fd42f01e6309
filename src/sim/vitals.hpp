// How a running vehicle stands. A node says what it last knew, even when it is cut off from everything. So
// that is held against what the buses really carried, the faults in force and the outcomes.
#pragma once

#include "record/observer.hpp"
#include "sim/engine.hpp"
#include "sim/health.hpp"

namespace kestrel::sim {

struct Standing {
  Health health;
  NodeSet view = 0;  // these two only while there is a group
  NodeId leader = kNoNode;
  protocol::Shortfall shortfall{};
  std::array<double, kBusCount> load{};  // over the last half second to second
  Nanos last_accept{};
};

class Vitals final : public record::Observer {
 public:
  // This part of the run `begins` at that vehicle time.
  Vitals(const vehicle::Vehicle& vehicle, bool keeps_log, Nanos begins);

  void on_event(const record::Event& event) override;
  void on_attempts(std::span<const record::Attempt> attempts) override;
  void on_segment(const record::SegmentLine& line) override;
  void on_progress(Nanos at) override;
  // The moment it strikes, which is before the record has it.
  void note(const record::Fault& fault);

  // Neither asks a node.
  [[nodiscard]] Standing standing(const Engine& engine, Nanos now) const;
  [[nodiscard]] std::vector<record::Fault> faults_in_force(const Engine& engine, Nanos now) const;
  // The crash of a device is in force until its restart.
  [[nodiscard]] std::vector<record::SegmentLine> segment_faults(Nanos now) const;

 private:
  struct Carried {
    Nanos busy{};
    int frames = 0;
    int failed = 0;
  };
  struct Window {
    Nanos from{};
    std::array<Carried, kBusCount> buses{};
  };

  [[nodiscard]] BusState seen_state(BusId bus) const;
  [[nodiscard]] bool has_group(const Engine& engine, NodeSet members) const;

  const vehicle::Vehicle& vehicle_;
  NodeSet computers_ = vehicle_.computers();
  NodeSet nodes_ = vehicle_.all_nodes() & ~vehicle_.retired_nodes();
  bool keeps_log_;  // only that protocol needs a majority, and is never silent
  Nanos seen_until_;
  std::array<Window, 2> windows_;  // the older first
  std::array<Nanos, kBusCount> free_from_{};
  std::array<Nanos, kBusCount> last_frame_;  // that somebody received
  Nanos last_accept_;
  Nanos first_unaccepted_ = kNever;  // the first submit since then
  std::vector<record::Fault> faults_;
  std::vector<record::SegmentLine> segment_faults_;
};

}  // namespace kestrel::sim
