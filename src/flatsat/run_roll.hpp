// How a flatsat's computers find out whether their disks are of one run. In a simulation the bus process
// knows that, but here they can only ask each other, in frames of their own that no stack is shown.
//
// A computer's stack stays off the bus until it has *settled* on a run: that of a computer which has settled,
// or else that of a majority of the disks. Blank disks count only if nobody shows a second run, or a log
// that may be one's.
#pragma once

#include <optional>
#include <vector>

#include "flatsat/log_comparison.hpp"
#include "protocol/core/plan.hpp"

namespace kestrel::flatsat {

using RunName = std::uint64_t;
inline constexpr int kRunNameBits = 36;
inline constexpr RunName kNoRun = 0;  // of a blank disk
// Up to 0.6.0 a run had no name. Its disks make one from its first entries, with this bit set. One that has
// lost those has only this bit, and agrees with all such names. A LogComparison has the last word.
inline constexpr RunName kUnnamedRun = 1;

bool may_be_one_run(RunName one, RunName other);

class RunRoll {
 public:
  // `fresh` names the run if this computer begins it.
  RunRoll(const protocol::core::Plan& plan, NodeId self, RunName on_disk, RunName fresh, LogComparison& logs,
          Nanos now);

  static bool is_call(const protocol::core::Plan& plan, const can::Frame& frame);
  // For a node that is no computer: how it asks, and the run that an answer names, or kNoRun.
  static can::Frame question(const protocol::core::Plan& plan);
  static RunName run_in(const can::Frame& call);
  void hear(const can::Frame& call, Nanos now);
  // Gives the frame to send, until on_written. It is to be called often, and after each hear().
  [[nodiscard]] std::optional<can::Frame> poll(Nanos now);
  void on_written(Nanos now);
  // It may have been away while the others began another run.
  void ask_again() { asks_ = true; }

  [[nodiscard]] RunName run() const { return own_.run; }
  [[nodiscard]] bool has_settled() const { return own_.settled; }
  // The other computers have another run.
  [[nodiscard]] bool is_refused() const { return refused_; }
  // Some other has or may have, and it is not known which run is meant.
  [[nodiscard]] bool is_disputed() const { return disputed_; }
  [[nodiscard]] bool lets_stack_on() const { return lets_stack_on_; }

 private:
  struct Standing {
    RunName run = kNoRun;
    bool settled = false;
    Nanos at = kLongAgo;
    std::optional<LogComparison::Result> log = LogComparison::Result::alike;
  };
  // Of the computers that have been heard lately, this one included.
  struct Count {
    int blank = 0;
    int kin = 0;
    int settled_kin = 0;
    int rivals = 0;  // the most that have one other run
    int settled_rivals = 0;
    // Their logs cannot be compared with this one: see LogComparison::Result.
    int apart = 0;
    int ahead = 0;
    int settled_ahead = 0;
    int undecided = 0;  // their logs are still being compared
  };

  [[nodiscard]] std::vector<Standing> present(Nanos now) const;
  [[nodiscard]] Count count(const std::vector<Standing>& present) const;
  void settle_blank(const std::vector<Standing>& present);
  void settle_used(const Count& count, Nanos now);

  const protocol::core::Plan& plan_;
  int seat_;
  RunName fresh_;
  LogComparison& logs_;
  Standing own_;  // since it started
  std::vector<Standing> others_;
  Nanos other_plan_at_ = kLongAgo;  // when a settled computer of another vehicle was heard
  Nanos asked_at_ = kLongAgo;
  bool asks_ = false;
  bool owes_answer_ = false;
  bool refused_ = false;
  bool disputed_ = false;
  bool lets_stack_on_ = false;
};

}  // namespace kestrel::flatsat
