#include "sim/live_run.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <cstring>

#include "link/launcher.hpp"
#include "sim/affinity.hpp"
#include "sim/bus_process.hpp"
#include "sim/interrupt.hpp"
#include "sim/run_folder.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/revision.hpp"

namespace kestrel::sim {
namespace {

void refuse_programs(const vehicle::Vehicle& vehicle) {
  for (const vehicle::Node& node : vehicle.nodes) {
    if (node.program.empty()) continue;
    throw vehicle::InputError(
        fmt::format("{} has a program, which needs a process of its own: leave out --in-process", node.name));
  }
}

void require_carried_over(const Job& job, const std::filesystem::path& folder) {
  const record::Reader reader(folder);
  if (reader.info().protocol == job.protocol &&
      vehicle::carry_over(reader.info().vehicle, job.vehicle) == job.vehicle)
    return;
  throw vehicle::InputError(
      fmt::format("{}: it holds a run of another vehicle or protocol", folder.string()));
}

void launch_nodes(const link::Attachment& attachment, const node::Setup& setup,
                  const deploy::Deployment& deployment, NodeSet debugged) {
  try {
    link::Channel channel =
        link::greet_bus(attachment.bus, {.role = link::Role::launcher, .token = attachment.token}).first;
    link::Launcher(std::move(channel), attachment, setup, deployment, {}, debugged).serve();
  } catch (const link::LinkError&) {
    return;  // the bus has ended already, and its exit status says why
  }
}

int exit_status_of(pid_t& bus, const std::filesystem::path& folder) {
  int status = 0;
  while (::waitpid(bus, &status, 0) < 0 && errno == EINTR) continue;
  bus = 0;
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  remove_pids(folder);
  fmt::print(stderr, "kestrel: {}: the bus process died: {}; --resume carries on from its disks\n",
             folder.string(), ::strsignal(WTERMSIG(status)));
  return 128 + WTERMSIG(status);
}

}  // namespace

int run(const Job& job, const RunOptions& options) {
  if (options.nodes == Nodes::in_process) refuse_programs(job.vehicle);
  const node::Setup setup = job.setup();
  const std::unique_ptr<deploy::Deployment> deployment = deploy::deploy(setup.vehicle, setup.protocol);
  if (options.resume) {
    require_carried_over(job, options.folder);
    require_room(options.folder);
  }
  claim_folder(options.folder, "run");
  const link::Fd lock = lock_folder(options.folder, "run");
  std::optional<link::Acceptor> acceptor(options.folder);
  if (!options.resume) clear_run(options.folder);
  std::filesystem::remove(options.folder / "summary.json");

  link::Attachment attachment{.bus = std::filesystem::absolute(options.folder),
                              .dir = std::filesystem::absolute(options.folder),
                              .shared_memory = options.nodes == Nodes::shared_memory};
  if (!options.listen.empty() || options.nodes == Nodes::tcp) {
    const std::string token = token_for(options.folder);
    const std::string address =
        std::string(link::kTcpScheme) +
        acceptor->open_tcp(options.listen.empty() ? "127.0.0.1:0" : options.listen, token);
    if (!options.listen.empty()) fmt::print(stderr, "kestrel: listening on {}\n", address);
    if (options.nodes == Nodes::tcp) std::tie(attachment.bus, attachment.token) = std::tie(address, token);
  }
  const auto bus_body = [&] { return run_bus(job, setup, *deployment, options, *acceptor); };
  if (options.nodes == Nodes::in_process) return bus_body();
  const link::Fd core = options.pin ? claim_core() : link::Fd();
  if (options.nodes == Nodes::by_hand) return bus_body();

  static pid_t bus = 0;  // the signal handler reads it
  catch_interrupts({&bus, 1});
  bus = link::spawn("bus", bus_body);
  acceptor.reset();
  launch_nodes(attachment, setup, *deployment, options.debugged);
  return exit_status_of(bus, options.folder);
}

}  // namespace kestrel::sim
