#include "sim/live_run.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <cstring>

#include "link/launcher.hpp"
#include "os/held_folder.hpp"
#include "sim/affinity.hpp"
#include "sim/bus_process.hpp"
#include "sim/interrupt.hpp"
#include "store/earlier_runs.hpp"
#include "store/run_folder.hpp"

namespace kestrel::sim {
namespace {

void launch_nodes(const link::Attachment& attachment, const node::Setup& setup,
                  const deploy::Deployment& deployment, const RunOptions& options) {
  try {
    auto [channel, welcome] =
        link::greet_bus(attachment.bus, {.role = link::Role::launcher, .token = attachment.token});
    link::Launcher launcher(std::move(channel), attachment.for_nodes(welcome.node_key), setup, deployment, {},
                            options.debugged);
    if (options.pin && options.nodes == Nodes::shared_memory && setup.vehicle.programmed_nodes() != 0)
      launcher.loading_cores = SpareCores::for_loading(options.cores);
    launcher.serve();
  } catch (const link::LinkError&) {
    return;  // the bus has ended already, and its exit status says why
  }
}

int exit_status_of(int status, const os::HeldFolder& held) {
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  const std::filesystem::path& folder = held.path();
  store::remove_pids(folder);
  fmt::print(stderr, "kestrel: {}: the bus process died: {}; --resume carries on from its disks\n",
             folder.string(), ::strsignal(WTERMSIG(status)));
  return 128 + WTERMSIG(status);
}

// Leaves a new run's folder as it was, if the run ends before it has recorded anything.
class Tenancy {
 public:
  Tenancy(const std::filesystem::path& folder, const vehicle::Vehicle& vehicle)
      : folder_(folder), vehicle_(vehicle), shelf_(store::set_aside(folder, "run")) {}
  Tenancy(const Tenancy&) = delete;
  Tenancy& operator=(const Tenancy&) = delete;
  ~Tenancy() {
    try {
      if (held_.is_in_place() && !store::holds_run(folder_)) move_out();
    } catch (const std::exception& error) {
      std::fprintf(stderr, "kestrel: %s\n", error.what());
    }
  }

 private:
  void move_out() const {
    // What its programs printed has been passed on.
    for (const vehicle::Node& node : vehicle_.nodes) remove(link::log_file(folder_, node.name));
    remove(link::log_file(folder_, std::string(vehicle::kPlantName)));
    remove(folder_ / kPlantLog);
    store::set_aside(folder_, "run");
    if (!shelf_.empty()) store::bring_back(folder_, "run", shelf_);
  }

  std::filesystem::path folder_;
  os::HeldFolder held_{folder_};
  const vehicle::Vehicle& vehicle_;
  std::filesystem::path shelf_;
};

std::unique_ptr<deploy::Deployment> deployment_for(const node::Setup& setup, const RunOptions& options) {
  auto plain = deploy::deploy(setup.vehicle, setup.protocol);
  if (!checks_invariants(options)) return plain;
  auto checked = plain->with_invariants(setup.vehicle);
  return checked ? std::move(checked) : std::move(plain);
}

}  // namespace

bool checks_invariants(const RunOptions& options) {
  const char* wanted = std::getenv("KESTREL_INVARIANTS");
  return options.nodes == Nodes::in_process && wanted != nullptr && std::strcmp(wanted, "1") == 0;
}

int run(const Job& job, const RunOptions& options) {
  node::Setup setup = job.setup();
  const std::unique_ptr<deploy::Deployment> deployment = deployment_for(setup, options);
  setup.plan_choices = deployment->choices();
  store::take_back_moves(options.folder, "run");
  std::optional<store::Claim> claim;
  // A folder is not even claimed for a run that is refused, nor read while another run writes to it.
  os::FileLock lock = exists(store::mark_of(options.folder, "run"))
                          ? store::lock_folder(options.folder, "run")
                          : os::FileLock();
  // At once, so that those who ask can tell that a run is starting.
  std::optional<link::Acceptor> acceptor;
  if (lock) acceptor.emplace(options.folder);
  const Admission admission = admit(job, options);
  setup.old_limit = admission.old_limit;
  claim.emplace(options.folder, "run");
  if (!lock) lock = store::lock_folder(options.folder, "run");
  if (!acceptor) acceptor.emplace(options.folder);
  std::string token;
  std::string address;
  if (!options.listen.empty() || options.nodes == Nodes::tcp) {
    token = store::token_for(options.folder, options.resume);
    address = std::string(link::kTcpScheme) +
              acceptor->open_tcp(options.listen.empty() ? "127.0.0.1:0" : options.listen, token);
  }

  std::optional<Tenancy> tenancy;
  if (!options.resume) tenancy.emplace(options.folder, job.vehicle);
  store::require_fit_for_disks(options.folder, job.vehicle.computers() & ~admission.remote_disks);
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

  const os::HeldFolder held(options.folder);
  static pid_t bus_pid = 0;  // the signal handler reads it
  catch_interrupts({&bus_pid, 1});
  os::Child bus("bus", bus_body);
  bus_pid = bus.pid();
  acceptor.reset();
  launch_nodes(attachment, setup, *deployment, options);
  const int status = bus.wait();
  bus_pid = 0;
  return exit_status_of(status, held);
}

}  // namespace kestrel::sim
