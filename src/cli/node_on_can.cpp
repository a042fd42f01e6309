#include "cli/node_on_can.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>

#include <cstring>

#include "cli/command.hpp"
#include "flatsat/folder.hpp"
#include "flatsat/stop_signal.hpp"
#include "link/launcher.hpp"
#include "link/process_state.hpp"
#include "node/traffic.hpp"
#include "os/child.hpp"
#include "os/event_loop.hpp"
#include "sim/admission.hpp"
#include "socketcan/socket.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::cli {
namespace {

// It has been in one callback for so long that it cannot be a member, and nobody has stopped it.
bool hangs(const flatsat::NodeFolder& folder, std::uint32_t life, const vehicle::Vehicle& vehicle) {
  const flatsat::NodeState state = folder.state();
  const std::optional<pid_t> node = folder.process();
  return node && state.life == life && folder.times(life).ended == 0 &&
         socketcan::steady_now() >
             state.published_at + vehicle.bound.removal + flatsat::NodeState::kPublishEvery &&
         link::state_of(*node).activity != link::ProcessState::Activity::stopped;
}

// Returns the status as waitpid() gives it. The first signal to stop goes to the process that is the node, so
// that a script around it goes on to its end. The second kills them all.
int await_program(os::Child& program, const os::FileLock& lock, const flatsat::StopSignal& stop,
                  const std::function<void()>& before_kill) {
  os::EventLoop loop;
  bool asked = false;
  const os::EventLoop::Watch ends = loop.on_readable(program.descriptor());
  const os::EventLoop::Watch stops = loop.on_readable(stop.fd(), [&] {
    if (!stop.take()) return;
    if (std::exchange(asked, true)) {
      before_kill();
      return program.kill();
    }
    const pid_t node = lock.holder_of_byte(0).value_or(0);
    ::kill(node > 0 ? node : -program.pid(), SIGTERM);
  });
  while (!program.has_ended()) loop.run_once();
  return program.wait();
}

bool is_from_outside(int signal) { return signal == SIGKILL || signal == SIGTERM || signal == SIGINT; }

}  // namespace

int run_on_can(flatsat::Placement placement, const vehicle::Vehicle& vehicle) {
  const std::optional<NodeId> self = vehicle.find_node(placement.node);
  const std::vector<std::string> words = self ? vehicle.nodes[*self].program : std::vector<std::string>();
  sim::require_program(placement.node, words);
  prepare(placement, vehicle);
  if (words.empty()) {
    node::Traffic traffic({});
    run(placement, traffic);
    return kExitOk;
  }

  const flatsat::NodeFolder folder(placement.folder, placement.node);
  const std::uint32_t life = folder.lives() + 1;
  os::FileLock lock(folder.lock_file());
  if (!lock.try_lock_byte(::getpid()))
    throw vehicle::InputError(placement.node + " is being started already");
  placement.put_in_environment();
  link::offer_files_in(folder.lock_file().parent_path());
  os::Child program(
      placement.node, [&] { return link::become_program(placement.node, words); }, os::Child::Group::own);
  bool hung = false;
  const int status =
      await_program(program, lock, flatsat::StopSignal(), [&] { hung = hangs(folder, life, vehicle); });
  if (hung) {
    constexpr std::string_view kError = "its program hung, and had to be killed";
    fmt::print(stderr, "kestrel: {}: {}\n", placement.node, kError);
    folder.note_failure(life, "hang", kError);
    return kExitBroken;
  }
  const bool signalled = WIFSIGNALED(status);
  if (signalled && is_from_outside(WTERMSIG(status)))
    std::raise(WTERMSIG(status));  // a crash of the whole node
  if (folder.times(life).refused != 0)
    throw vehicle::InputError(placement.node +
                              " is running elsewhere on this bus, or has a disk of another run, or another "
                              "release, than the other computers have");
  const bool failed = status != 0 || folder.times(life).ended == 0;
  if (failed) {
    const std::string error = signalled
                                  ? fmt::format("its program ended with {}", ::strsignal(WTERMSIG(status)))
                                  : fmt::format("its program exited with status {}{}", WEXITSTATUS(status),
                                                status == 0 ? " before it was stopped" : "");
    fmt::print(stderr, "kestrel: {}: {}\n", placement.node, error);
    if (folder.lives() == life) folder.note_failure(life, signalled ? "signal" : "exit", error);
  }
  return failed || exists(folder.failure_file(life)) ? kExitBroken : kExitOk;
}

}  // namespace kestrel::cli
