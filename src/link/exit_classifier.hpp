// Tells a process that failed by itself from one that the scenario or an operator ended.
#pragma once

#include <map>

#include "link/messages.hpp"
#include "record/run.hpp"

namespace kestrel::link {

class ExitClassifier {
 public:
  explicit ExitClassifier(const vehicle::Vehicle& vehicle) : vehicle_(vehicle) {}

  // These are about the node's latest process.
  void on_launch(NodeId node, std::uint16_t serial);
  void on_attach(NodeId node, int pid);
  // It has used up its time to attach.
  void on_overdue(NodeId node);
  void on_turn(NodeId node, const Asked& asked);
  void on_kill(NodeId node);
  // The bus has lost it, or given up on it.
  void on_drop(NodeId node, const LinkError& error);

  // A launcher's word on any of its processes. True if a failed connection is all that ended the latest.
  bool on_ended(const Notice& notice);
  // Whether the latest one's connection has closed, and nothing says why.
  [[nodiscard]] bool vanished(NodeId node) const { return latest_[node].state == State::vanished; }
  // Whether a signal from outside ended the latest one.
  [[nodiscard]] bool was_killed(NodeId node) const { return latest_[node].killed; }

  // Nodes whose launcher has yet to say how a process ended, where that could be a failure.
  [[nodiscard]] NodeSet unexplained() const;
  [[nodiscard]] bool has_failed(NodeId node) const;
  [[nodiscard]] const std::vector<record::ProgramFailure>& failures() const { return failures_; }

  // From then on, a program that never attaches has failed. Until then, the run is refused.
  bool begun = false;

 private:
  enum class State : std::uint8_t {
    starting,
    running,
    vanished,
    dismissed,  // the run is over
    closed,     // its end is accounted for
  };
  struct Process {
    State state = State::closed;
    std::uint16_t serial = 0;  // 0 if no launcher started it
    std::uint32_t life = 0;
    Nanos at{};
    int pid = 0;  // of the one that attached
    bool killed = false;
  };

  void judge(const Notice& notice, Process& process, State state);
  void blame(NodeId node, Process& process, std::string_view cause, std::string error);

  const vehicle::Vehicle& vehicle_;
  std::array<Process, kMaxNodes> latest_;
  // Whether the one that attached last was its launcher's own child. Until one has, a script may wrap it.
  std::array<bool, kMaxNodes> bare_{};
  std::map<std::pair<NodeId, std::uint16_t>, Process> earlier_;  // those whose end is unexplained, by serial
  std::vector<record::ProgramFailure> failures_;
};

}  // namespace kestrel::link
