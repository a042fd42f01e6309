#include "pool/server.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <netdb.h>
#include <poll.h>
#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "pool/connection.hpp"
#include "pool/elections.hpp"
#include "pool/health.hpp"
#include "provenance/provenance.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::pool {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using vehicle::InputError;

bool is_this_machine(const std::string& host) {
  addrinfo* found = nullptr;
  if (::getaddrinfo(host.c_str(), nullptr, nullptr, &found) != 0) return false;
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> freed(found, ::freeaddrinfo);
  for (; found != nullptr; found = found->ai_next) {
    const os::Fd probe(::socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (::bind(probe.get(), found->ai_addr, found->ai_addrlen) == 0) return true;
  }
  return false;
}

ServerAddress entry_for(const std::vector<ServerAddress>& servers, const ServerAddress& listen) {
  auto own = std::ranges::find(servers, listen.name(), &ServerAddress::name);
  if (own == servers.end()) {
    own = std::ranges::find_if(servers, [&](const ServerAddress& server) {
      return server.port == listen.port && is_this_machine(server.host);
    });
  }
  if (own == servers.end())
    throw InputError(fmt::format("--serve {} is none of the servers in KESTREL_POOL", listen.name()));
  return *own;
}

void require_route_ports(const std::vector<ServerAddress>& servers) {
  for (const ServerAddress& server : servers) {
    const std::string route = server.at(server.route_port);
    if (server.route_port >= 1 && server.route_port <= UINT16_MAX &&
        std::ranges::count(servers, route, &ServerAddress::name) == 0)
      continue;
    throw InputError(
        fmt::format("the servers cannot reach {0} at port {1}; give another in KESTREL_POOL, as {0}/PORT",
                    server.name(), server.route_port));
  }
}

std::string server_program() {
  // Debian puts it where only root's PATH looks.
  for (const char* name : {"nats-server", "/usr/sbin/nats-server"}) {
    if (const std::string file = provenance::on_path(name);
        file.find('/') != std::string::npos && provenance::can_run(file))
      return fs::absolute(file);
  }
  throw InputError("--serve needs the program nats-server; install the package of that name");
}

// elections.cpp reads its private messages, and the rest of the pool knows its files and its ways of failing.
void require_known_version(const std::string& program) {
  constexpr std::string_view kKnown = "nats-server: v2.9.";
  const os::Fd output(os::checked(::memfd_create("version", MFD_CLOEXEC), "memfd_create"));
  os::Child("nats-server", [&] {
    for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(output.get(), descriptor);
    return os::checked(::execl(program.c_str(), "nats-server", "--version", nullptr), program.c_str());
  }).wait();
  std::string said;
  std::getline(std::ifstream(fmt::format("/proc/self/fd/{}", output.get())), said);
  if (said.starts_with(kKnown)) return;
  throw InputError(fmt::format(
      "--serve needs version 2.9 of nats-server, as Debian 12 has it, but {} says {:?}", program, said));
}

// It names the machine's boot for as long as the server's files may be unsynced.
constexpr const char* kInUse = "in-use";
constexpr const char* kStartEmpty = "start-empty";

std::string this_boot() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

// The server syncs some of its files rarely, and others never. On what a power loss leaves of them it starts,
// but may never elect or follow a leader again (journal/pool.md).
bool may_be_torn(const fs::path& folder) {
  if (fs::exists(folder / kInUse) && vehicle::read_text(folder / kInUse) != this_boot()) return true;
  // A disk can also lose its power alone, and a kill can fall between the making of a file and its writing.
  std::error_code none;
  return std::ranges::any_of(
      fs::recursive_directory_iterator(folder / "jetstream", none), [](const fs::path& file) {
        const std::string name = file.filename();
        const bool always_has_text = name.starts_with("meta.") || name.starts_with("snap.") ||
                                     name == "tav.idx" || name == "peers.idx";
        return always_has_text && fs::is_empty(file);
      });
}

}  // namespace

Server::Server(const Settings& settings, const ServerAddress& listen, fs::path folder)
    : all_(settings.servers),
      listen_(listen),
      own_(entry_for(all_, listen)),
      folder_(std::move(folder)),
      program_(server_program()) {
  if (all_.size() > 1) require_route_ports(all_);
}

// Whatever is not named here is off: monitoring, gateways, leaf nodes, MQTT and WebSocket.
// Only a certificate admits a client. A user's name then says which account it wants, so passwords guard
// nothing.
std::string Server::configuration() const {
  constexpr std::string_view kTls =
      R"(tls { cert_file: "certificate.pem", key_file: "key.pem", ca_file: "authority.pem", verify: true, timeout: 5 })";
  std::string text = fmt::format(R"(server_name: "{0}"
server_tags: ["{7}"]
listen: "{1}"
{2}
max_payload: {3}
ping_interval: "2s"
write_deadline: "2s"
jetstream {{ store_dir: ".", max_memory_store: 1MB }}
accounts {{
  $SYS {{
    users: [{{user: {4}, password: {4}}}]
    exports: [{{stream: "{5}.*"}}]
    imports: [{{stream: {{account: "$SYS", subject: "{5}.*"}}, to: "{6}$1"}}]
  }}
}}
authorization {{ users: [{{user: member, password: member}}], timeout: 10 }}
no_auth_user: member
)",
                                 own_.name(), listen_.name(), kTls, kLongestMessage, kMonitor,
                                 raft_id_of(own_), kVoteRequests, tag_of_server(own_.name()));
  if (all_.size() == 1) return text;
  std::vector<std::string> routes;
  routes.reserve(all_.size());
  for (const ServerAddress& server : all_)
    routes.push_back(fmt::format("\"nats://{}\"", server.at(server.route_port)));
  return text + fmt::format(R"(cluster {{
  name: kestrel
  listen: "{}"
  advertise: "{}"
  no_advertise: true
  routes: [{}]
  {}
}}
)",
                            listen_.at(own_.route_port), own_.at(own_.route_port), fmt::join(routes, ", "),
                            kTls);
}

void Server::start(const Credentials& credentials) {
  stop();
  require_known_version(program_);  // each time, since it may have been upgraded meanwhile
  fs::create_directories(folder_);
  fs::permissions(folder_, fs::perms::owner_all);
  if (is_to_start_empty()) {
    fmt::print(stderr, "the other servers have gone on without this one, so it starts without its files\n");
    fs::remove_all(folder_ / "jetstream");
    fs::remove(folder_ / kStartEmpty);
  } else if (may_be_torn(folder_)) {
    fmt::print(stderr, "a power loss may have damaged the server's files, so it starts without them\n");
    fs::remove_all(folder_ / "jetstream");
  }
  vehicle::write_text(folder_ / kInUse, this_boot());
  vehicle::sync_to_disk(folder_);
  vehicle::write_text(folder_ / "authority.pem", credentials.authority);
  vehicle::write_text(folder_ / "certificate.pem", credentials.certificate);
  vehicle::write_text(folder_ / "key.pem", credentials.key);
  fs::permissions(folder_ / "key.pem", fs::perms::owner_read | fs::perms::owner_write);
  vehicle::write_text(folder_ / "server.conf", configuration());
  const fs::path log = folder_ / "server.log";
  if (fs::exists(log)) fs::rename(log, folder_ / "earlier.log");
  const os::Fd output(os::checked(::open(log.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), log.c_str()));
  process_ = os::Child("nats-server", [&] {
    fs::current_path(folder_);
    ::setenv("TMPDIR", folder_.c_str(), 1);
    for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(output.get(), descriptor);
    return os::checked(::execl(program_.c_str(), "nats-server", "-c", "server.conf", nullptr),
                       program_.c_str());
  });
  for (;; std::this_thread::sleep_for(20ms)) {
    const bool ended = has_ended();
    std::string said = vehicle::read_text(log);
    if (ended) {
      while (said.ends_with('\n')) said.pop_back();
      throw InputError(fmt::format("the server did not start; {} ends with: {}", log.string(),
                                   said.substr(said.rfind('\n') + 1)));
    }
    const auto says = [&](const char* words) { return said.find(words) != std::string::npos; };
    if (says("Listening for client connections") &&
        (all_.size() == 1 || says("Listening for route connections")))
      return;
  }
}

void Server::ask_to_start_empty() const { std::ofstream(folder_ / kStartEmpty).close(); }

bool Server::is_to_start_empty() const {
  std::error_code unreadable;
  return fs::exists(folder_ / kStartEmpty, unreadable);
}

void Server::stop() {
  constexpr int kPatienceMs = 5000;
  if (!has_ended()) {
    ::kill(process_.pid(), SIGINT);
    pollfd ended{process_.descriptor(), POLLIN, 0};
    ::poll(&ended, 1, kPatienceMs);
    process_ = {};
    try {
      for (const fs::path& path : fs::recursive_directory_iterator(folder_)) vehicle::sync_to_disk(path);
      fs::remove(folder_ / kInUse);
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "kestrel: {}\n", error.what());
    }
  }
  process_ = {};
}

}  // namespace kestrel::pool
