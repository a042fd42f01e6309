#include "cli/node_on_can.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>

#include <cstring>

#include "cli/command.hpp"
#include "flatsat/folder.hpp"
#include "flatsat/stop_signal.hpp"
#include "link/launcher.hpp"
#include "node/traffic.hpp"
#include "os/child.hpp"
#include "os/event_loop.hpp"
#include "sim/admission.hpp"

namespace kestrel::cli {
namespace {

// Returns the status as waitpid() gives it. The first signal to stop is passed on, and the second kills it.
int await_program(os::Child& program, const flatsat::StopSignal& stop) {
  os::EventLoop loop;
  int next_signal = SIGTERM;
  const os::EventLoop::Watch ends = loop.on_readable(program.descriptor());
  const os::EventLoop::Watch stops = loop.on_readable(stop.fd(), [&] {
    if (stop.take()) ::kill(program.pid(), std::exchange(next_signal, SIGKILL));
  });
  while (!program.has_ended()) loop.run_once();
  return program.wait();
}

bool is_from_outside(int signal) { return signal == SIGKILL || signal == SIGTERM || signal == SIGINT; }

}  // namespace

int run_on_can(const flatsat::Placement& placement, const vehicle::Vehicle& vehicle) {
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
  placement.put_in_environment();
  os::Child program(
      placement.node, [&] { return link::become_program(placement.node, words); }, os::Child::Group::own);
  const int status = await_program(program, flatsat::StopSignal());
  const bool signalled = WIFSIGNALED(status);
  if (signalled && is_from_outside(WTERMSIG(status)))
    std::raise(WTERMSIG(status));  // a crash of the whole node
  if (status != 0) {
    const std::string error = signalled
                                  ? fmt::format("its program ended with {}", ::strsignal(WTERMSIG(status)))
                                  : fmt::format("its program exited with status {}", WEXITSTATUS(status));
    fmt::print(stderr, "kestrel: {}: {}\n", placement.node, error);
    if (folder.lives() == life) folder.note_failure(life, signalled ? "signal" : "exit", error);
  }
  return status != 0 || exists(folder.failure_file(life)) ? kExitBroken : kExitOk;
}

}  // namespace kestrel::cli
