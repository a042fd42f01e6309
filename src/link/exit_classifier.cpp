#include "link/exit_classifier.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include "os/child.hpp"
#include "record/copied_paths.hpp"

namespace kestrel::link {
namespace {

// A wrapper script passes the signal on as a status.
bool ended_from_outside(int status, bool wrapped) {
  if (!WIFSIGNALED(status) && !wrapped) return false;
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status) - os::kShellSignalBase;
  return std::ranges::count(os::kSignalsFromOutside, signal) != 0;
}

}  // namespace

void ExitClassifier::on_launch(NodeId node, std::uint16_t serial) {
  Process& process = latest_[node];
  if (process.state == State::vanished) earlier_[{node, process.serial}] = process;
  process = {State::starting, serial, process.life + 1, process.at};
}

void ExitClassifier::on_attach(NodeId node, int pid) {
  if (latest_[node].state != State::starting) on_launch(node, 0);
  latest_[node].state = State::running;
  latest_[node].pid = pid;
}

void ExitClassifier::on_overdue(NodeId node) {
  if (vehicle_.nodes[node].program.empty()) return;
  blame(node, latest_[node], "hang", "it stalled before it attached to the bus");
}

void ExitClassifier::on_turn(NodeId node, const Asked& asked) {
  Process& process = latest_[node];
  process.life = asked.life;
  process.at = std::max(asked.turn.until - asked.turn.zero, Nanos{0});
  if (asked.turn.order == node::Order::stop && process.state == State::running)
    process.state = State::dismissed;
}

void ExitClassifier::on_kill(NodeId node) {
  if (latest_[node].state == State::running) latest_[node].state = State::closed;
}

void ExitClassifier::on_drop(NodeId node, const LinkError& error) {
  Process& process = latest_[node];
  if (process.state == State::closed) return;
  if (const auto* thrown = dynamic_cast<const Thrown*>(&error)) {
    if (thrown->at >= Nanos{0}) process.at = thrown->at;
    blame(node, process, "exception", error.what());
  } else if (is<Closed>(error)) {
    process.state = State::vanished;
  } else if (is<Unreachable>(error) || is<Abandoned>(error) || vehicle_.nodes[node].program.empty()) {
    process.state = State::closed;
  } else {
    blame(node, process, is<Stalled>(error) ? "hang" : "link", error.what());
  }
}

bool ExitClassifier::on_ended(const Notice& notice) {
  auto earlier = earlier_.extract({notice.node, notice.serial});
  if (!earlier && latest_[notice.node].serial != notice.serial) return false;
  Process& process = earlier ? earlier.mapped() : latest_[notice.node];
  if (process.pid != 0) bare_[notice.node] = process.pid == notice.pid;
  const State state = std::exchange(process.state, State::closed);
  if (notice.phase == Phase::lost) return !earlier && state == State::vanished;
  if (state != State::closed && notice.phase != Phase::barred) judge(notice, process, state);
  return false;
}

void ExitClassifier::judge(const Notice& notice, Process& process, State state) {
  // One that vanished between turns may only be waiting on a connection that has failed.
  const bool overstayed =
      (notice.phase == Phase::lingering && state == State::dismissed) ||
      (notice.phase == Phase::stuck && (state == State::dismissed || state == State::vanished));
  if (overstayed && !vehicle_.nodes[notice.node].program.empty()) {
    return blame(notice.node, process, "hang",
                 fmt::format("it had not exited {} s after the run ended", kTimeToFinish.count()));
  }
  process.killed = ended_from_outside(notice.status, !bare_[notice.node]);
  if (process.killed) return;
  if (notice.at >= Nanos{0}) process.at = notice.at;

  const std::string words(notice.last_words.data(),
                          ::strnlen(notice.last_words.data(), notice.last_words.size()));
  const std::string said = words.empty() ? "" : ": " + words;
  if (WIFSIGNALED(notice.status))
    return blame(notice.node, process, "signal", ::strsignal(WTERMSIG(notice.status)) + said);
  const int status = WEXITSTATUS(notice.status);
  const bool built_in = vehicle_.nodes[notice.node].program.empty();
  if (status == 0 ? built_in || state == State::dismissed : built_in && state == State::starting) return;
  // Then the vehicle file names what is no node's program at all.
  const bool never_ran = status == 0 || status == kCannotRun || words.empty();
  if (state == State::starting && process.life == 1 && never_ran && !begun) return;
  blame(notice.node, process, "exit",
        fmt::format("it exited with status {} {} the run ended{}", status,
                    state == State::dismissed ? "after" : "before", said));
}

void ExitClassifier::blame(NodeId node, Process& process, std::string_view cause, std::string error) {
  process.state = State::closed;
  failures_.push_back({process.at, vehicle_.nodes[node].name, process.life, std::string(cause),
                       record::with_users_paths(std::move(error))});
}

NodeSet ExitClassifier::unexplained() const {
  NodeSet nodes = 0;
  for (const auto& [key, process] : earlier_) nodes |= key.second != 0 ? only(key.first) : 0;
  for_each_node(vehicle_.all_nodes(), [&](NodeId node) {
    const State state = latest_[node].state;
    const bool may_fail_yet = state == State::dismissed && !vehicle_.nodes[node].program.empty();
    if (latest_[node].serial != 0 && (state == State::vanished || may_fail_yet)) nodes |= only(node);
  });
  return nodes;
}

bool ExitClassifier::has_failed(NodeId node) const {
  return std::ranges::count(failures_, vehicle_.nodes[node].name, &record::ProgramFailure::node) != 0;
}

}  // namespace kestrel::link
