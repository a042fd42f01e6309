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

  // Takes the time so far of removals that are late into the verdict. Call at the end too.
  void time_overdue_removals();

  void on_fault(const record::Fault& fault);
  // It has started again, or reported `excluded`.
  void on_left(NodeId node);
  // Call these before the situation takes note.
  void on_view(NodeSet nodes, NodeSet members);
  void on_new_view(Nanos at, NodeId node, record::Position position, const record::HistoryEntry& view);
  // After that: those are new in that view.
  void on_admitted(NodeSet nodes) { admitted_ |= nodes; }
  // For any node but one that was asked to leave.
  void on_excluded(const record::Event& event);

  // Call for each newest position. What may have been the start of a restart that crosswise buses excuse is
  // held until then.
  void on_progress(bool restart_excused) {
    if (!held_.empty()) [[unlikely]]
      judge_held(restart_excused);
  }

  KESTREL_SAVED_EXCEPT((context_), failed_, overdue_, waiting_, been_members_, admitted_, late_back_,
                       babbling_, failures_, waits_, babbles_, counted_by_, held_, last_fault_, next_due_);

 private:
  struct Wrong {
    Nanos at{};
    std::string check;
    CheckContext::Description description;

    KESTREL_SAVED(at, check, description);
  };
  // When something began, in bus time and by the clock of its promise.
  struct Onset {
    Nanos at{};
    Nanos clock{};

    KESTREL_SAVED(at, clock);
  };
  struct Failure {
    Onset onset;
    record::Fault cause;
    bool reported = false;
    Nanos ended = kNever;

    KESTREL_SAVED(onset, cause, reported, ended);
  };

  [[nodiscard]] Onset onset(const PausingClock& clock) const;
  // Whether more than `allowed` has run off the clock. If not, asks to be woken when it has.
  bool expired(const Onset& onset, const PausingClock& clock, Nanos allowed);
  void on_wrong(NodeSet nodes, Wrong wrong);
  void judge_held(bool restart_excused);
  void judge_removal(NodeId node);
  void judge_return(NodeId node);
  void note_removal(const Onset& onset, bool of_babbler);
  [[nodiscard]] NodeSet slow_to_remove(NodeId node) const;
  [[nodiscard]] NodeSet beyond_suspicion() const;

  Link<CheckContext> context_;
  NodeSet failed_ = 0;
  NodeSet overdue_ = 0;  // failed, and past their time in the view of some member
  NodeSet waiting_ = 0;  // healthy, but not members
  NodeSet been_members_ = 0;
  NodeSet admitted_ = 0;  // and correct ever since, but yet to deliver that view
  NodeSet late_back_ = 0;
  NodeSet babbling_ = 0;  // in the view
  std::array<Failure, kMaxNodes> failures_{};
  std::array<Onset, kMaxNodes> waits_{};
  std::array<Onset, kMaxNodes> babbles_{};
  std::array<NodeSet, kMaxNodes> counted_by_{};  // the members whose own latest view has this one
  std::vector<Wrong> held_;
  record::Fault last_fault_;
  Nanos next_due_ = kNever;
};

}  // namespace kestrel::verify
