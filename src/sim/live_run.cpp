#include "sim/live_run.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <cstring>

#include "link/launcher.hpp"
#include "sim/affinity.hpp"
#include "sim/bus_process.hpp"
#include "sim/interrupt.hpp"
#include "store/earlier_runs.hpp"
#include "store/run_folder.hpp"

namespace kestrel::sim {
namespace {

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

int exit_status_of(int status, const std::filesystem::path& folder) {
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  store::remove_pids(folder);
  fmt::print(stderr, "kestrel: {}: the bus process died: {}; --resume carries on from its disks\n",
             folder.string(), ::strsignal(WTERMSIG(status)));
  return 128 + WTERMSIG(status);
}

// Gives a new run's folder back to the earlier one, if the new one ends before it has recorded anything.
class Tenancy {
 public:
  explicit Tenancy(const RunOptions& options)
      : folder_(options.folder), shelf_(options.resume ? "" : store::set_aside(folder_, "run")) {}
  Tenancy(const Tenancy&) = delete;
  Tenancy& operator=(const Tenancy&) = delete;
  ~Tenancy() {
    try {
      if (!shelf_.empty() && !store::holds_run(folder_)) store::bring_back(folder_, "run", shelf_);
    } catch (const std::exception& error) {
      std::fprintf(stderr, "kestrel: %s\n", error.what());
    }
  }

 private:
  std::filesystem::path folder_;
  std::filesystem::path shelf_;
};

}  // namespace

int run(const Job& job, const RunOptions& options) {
  const node::Setup setup = job.setup();
  const std::unique_ptr<deploy::Deployment> deployment = deploy::deploy(setup.vehicle, setup.protocol);
  // A folder is not even claimed for a run that is refused, nor read while another run writes to it.
  os::FileLock lock = exists(store::mark_of(options.folder, "run"))
                          ? store::lock_folder(options.folder, "run")
                          : os::FileLock();
  const Admission admission = admit(job, options);
  store::claim_folder(options.folder, "run");
  if (!lock) lock = store::lock_folder(options.folder, "run");
  std::optional<link::Acceptor> acceptor(options.folder);
  std::string token;
  std::string address;
  if (!options.listen.empty() || options.nodes == Nodes::tcp) {
    token = store::token_for(options.folder, options.resume);
    address = std::string(link::kTcpScheme) +
              acceptor->open_tcp(options.listen.empty() ? "127.0.0.1:0" : options.listen, token);
  }

  const Tenancy tenancy(options);
  if (!options.resume) store::write_id(options.folder, admission.lineage.front());
  if (!token.empty()) store::keep_token(options.folder, token);
  if (!options.listen.empty()) fmt::print(stderr, "kestrel: listening on {}\n", address);
  link::Attachment attachment{.bus = std::filesystem::absolute(options.folder),
                              .dir = std::filesystem::absolute(options.folder),
                              .shared_memory = options.nodes == Nodes::shared_memory};
  if (options.nodes == Nodes::tcp) std::tie(attachment.bus, attachment.token) = std::tie(address, token);
  const auto bus_body = [&] { return run_bus(job, setup, *deployment, options, admission, *acceptor); };
  if (options.nodes == Nodes::in_process) return bus_body();
  const link::Fd core = options.pin ? claim_core() : link::Fd();
  if (options.nodes == Nodes::by_hand) return bus_body();

  static pid_t bus_pid = 0;  // the signal handler reads it
  catch_interrupts({&bus_pid, 1});
  os::Child bus("bus", bus_body);
  bus_pid = bus.pid();
  acceptor.reset();
  launch_nodes(attachment, setup, *deployment, options.debugged);
  const int status = bus.wait();
  bus_pid = 0;
  return exit_status_of(status, options.folder);
}

}  // namespace kestrel::sim
