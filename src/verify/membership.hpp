// Failed nodes leave the view in time, correct ones never do, and healthy ones get back in.
#pragma once

#include "verify/check_context.hpp"

namespace kestrel::verify {

class Membership {
 public:
  explicit Membership(CheckContext& context);

  // Call whenever the situation has changed, and at next_due().
  void update();
  [[nodiscard]] Nanos next_due() const { return next_due_; }

  void on_fault(const record::Fault& fault);
  // Call these before the situation takes note.
  void on_view(Nanos at, NodeSet nodes, NodeSet members);
  void on_new_view(Nanos at, NodeId node, record::Position position, const record::HistoryEntry& view);
  // `by_choice`: it has been told to leave, and has all its outcomes.
  void on_excluded(const record::Event& event, bool by_choice);

 private:
  // When something began, in bus time and by the situation's clock.
  struct Onset {
    Nanos at{};
    Nanos clock{};
  };
  struct Failure {
    Onset onset;
    record::Fault cause;
    bool reported = false;
    Nanos ended = kNever;
  };

  [[nodiscard]] Onset onset() const;
  // Whether more than `allowed` has run off the clock. If not, asks to be woken when it has.
  bool expired(const Onset& onset, Nanos allowed);
  void judge_removal(NodeId node);
  void judge_return(NodeId node);
  void report_exclusion(const record::Event& event);
  [[nodiscard]] NodeSet owing_views() const;
  [[nodiscard]] NodeSet beyond_suspicion() const;

  CheckContext& context_;
  NodeSet failed_ = 0;
  NodeSet waiting_ = 0;  // healthy, but not members
  NodeSet late_back_ = 0;
  NodeSet held_up_by_disks_ = 0;
  std::array<Failure, kMaxNodes> failures_{};
  std::array<Onset, kMaxNodes> waits_{};
  std::array<NodeSet, kMaxNodes> counted_by_{};  // the nodes whose own latest view has this one
  std::array<std::optional<record::Event>, kMaxNodes> departures_;  // exclusions that only leaving explains
  record::Fault last_fault_;
  Nanos next_due_ = kNever;
};

}  // namespace kestrel::verify
