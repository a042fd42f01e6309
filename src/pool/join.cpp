#include "pool/join.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "os/file_lock.hpp"
#include "pool/elections.hpp"
#include "pool/fitness.hpp"
#include "pool/health.hpp"
#include "pool/left_out.hpp"
#include "pool/server.hpp"
#include "pool/worker.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::pool {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using vehicle::InputError;

std::atomic<bool> leaving;

os::FileLock claim_folder(const fs::path& folder) {
  const fs::path mark = folder / ".kestrel-pool";
  fs::create_directories(folder);
  if (!fs::exists(mark) && !fs::is_empty(folder))
    throw InputError(fmt::format("{} holds other files; choose a new or empty folder", folder.string()));
  os::FileLock lock(mark);
  if (lock.try_lock(os::Sharing::alone)) return lock;
  // The worker of one that was killed outlives it by a moment.
  fmt::print(stderr, "waiting for {} to come free\n", folder.string());
  for (auto waited = 0ms; waited < 10s; waited += 50ms) {
    std::this_thread::sleep_for(50ms);
    if (lock.try_lock(os::Sharing::alone)) return lock;
  }
  throw InputError(
      fmt::format("another `kestrel pool join` is using {}; give each its own --dir", folder.string()));
}

int run_worker(const Settings& settings, const Credentials& credentials, const WorkerOptions& options,
               const std::optional<Server>& server) {
  std::optional<Connection> connection;
  for (bool told = false; !connection && !leaving;) {
    try {
      require_quorum(greet_servers(settings, credentials));  // its own server would accept any token
      connection.emplace(settings, credentials, 0s);
    } catch (const Unavailable& error) {
      if (!std::exchange(told, true)) fmt::print(stderr, "{}; still trying\n", error.what());
      std::this_thread::sleep_for(500ms);
    }
  }
  if (!connection) return 0;
  fmt::print(stderr, "joined the pool with {} cores, in {}\n", options.cores, options.folder.string());
  std::vector<std::jthread> helpers;
  if (server && settings.servers.size() > 1) {
    helpers.emplace_back(
        std::bind_front(help_to_catch_up, server->address(), settings, credentials, Store(*connection)));
    helpers.emplace_back(std::bind_front(take_turns_in_elections, server->address(), credentials));
    helpers.emplace_back(std::bind_front(watch_for_being_left_out, server->address(), settings, credentials,
                                         std::bind_front(&Server::ask_to_start_empty, &*server)));
  }
  work(*connection, options, leaving);
  return 0;
}

}  // namespace

int join(const Settings& settings, const JoinOptions& options) {
  WorkerOptions working{fs::weakly_canonical(fs::absolute(options.folder)), options.cores, options.inspect};
  std::optional<Server> server;
  if (options.serve) server.emplace(settings, *options.serve, working.folder / "server");
  const os::FileLock lock = claim_folder(working.folder);
  const Credentials credentials = make_credentials(settings);
  if (server) {
    server->start(credentials);
    fmt::print(stderr, "serving as {}\n", server->name());
    // If two asked at once, the engine might make two of a stream.
    if (server->name() == settings.servers.front().name())
      working.replicas = static_cast<int>(settings.servers.size());
  }
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    if (std::signal(signal, [](int) { leaving = true; }) == SIG_IGN) std::signal(signal, SIG_IGN);
  }
  // In a process of its own, so that a task that kills it costs the pool neither a machine nor a server.
  const auto start_worker = [&] {
    return os::Child("worker", [&] { return run_worker(settings, credentials, working, server); });
  };
  os::Child worker = start_worker();
  bool was_full = false;
  for (Clock::time_point next_start; !leaving; std::this_thread::sleep_for(100ms)) {
    if (worker.has_ended()) {
      const int status = worker.wait();
      if (WIFEXITED(status) && WEXITSTATUS(status) != 0) return WEXITSTATUS(status);
      fmt::print(stderr, "the worker died ({}); starting another\n",
                 WIFEXITED(status) ? "it was told to stop" : ::strsignal(WTERMSIG(status)));
      worker = start_worker();
    }
    // A server that has met a full disk stores nothing more until it is started again.
    const bool full = is_nearly_full(working.folder);
    const bool has_room_again = std::exchange(was_full, full) && !full;
    if (!server || leaving) continue;
    const bool is_due = (server->has_ended() || server->is_to_start_empty()) && Clock::now() >= next_start;
    if (!has_room_again && !is_due) continue;
    next_start = Clock::now() + 5s;
    fmt::print(stderr, "starting the server again\n");
    try {
      server->start(credentials);
    } catch (const std::exception& error) {
      fmt::print(stderr, "kestrel: {}\n", error.what());
    }
  }
  ::kill(worker.pid(), SIGTERM);
  worker.wait();
  if (server) server->stop();
  return 0;
}

}  // namespace kestrel::pool
