#include "link/fork_server.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <fstream>
#include <sstream>

namespace kestrel::link {
namespace {

constexpr int kFewestToFork = 8;
constexpr int kForkLink = 3;
constexpr std::chrono::seconds kForkPatience{5};

// Meanwhile, an orphan among this process's descendants becomes its child.
struct Adopting {
  Adopting() { ::prctl(PR_SET_CHILD_SUBREAPER, 1); }
  ~Adopting() { ::prctl(PR_SET_CHILD_SUBREAPER, 0); }
};

std::string contents_of(const std::string& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

}  // namespace

// Forks share Python's seed for hashing strings. Computers run replicas, which must not agree by that luck.
bool ForkServer::suits(const vehicle::Vehicle& vehicle, NodeId node) {
  const std::vector<std::string>& program = vehicle.nodes[node].program;
  const auto runs_it = [&](const vehicle::Node& other) {
    return !other.is_computer() && !other.program.empty() && other.program[0] == program[0];
  };
  return runs_it(vehicle.nodes[node]) && program[0].ends_with(".py") &&
         program[0].find('/') != std::string::npos &&
         std::ranges::count_if(vehicle.nodes, runs_it) >= kFewestToFork;
}

void ForkServer::open(const std::string& script, const std::function<void()>& start) {
  script_ = script;
  text_ = contents_of(script);
  if (text_.find("\nimport kestrel") == std::string::npos &&
      text_.find("\nfrom kestrel ") == std::string::npos)
    return start();
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  link_ = Fd(ends[0]);
  far_end_ = Fd(ends[1]);
  const Adopting adopting;
  start();
  far_end_ = Fd();
  server_ = await_orphan();
}

int ForkServer::connect() const {
  if (!far_end_) return STDERR_FILENO;
  ::dup2(far_end_.get(), kForkLink);
  ::fcntl(kForkLink, F_SETFD, 0);
  ::setenv("KESTREL_FORK_FOR", std::to_string(::getppid()).c_str(), 1);
  return kForkLink;
}

std::optional<os::Child> ForkServer::fork(const vehicle::Node& node, Layout layout, const ProgramLog& log) {
  if (!link_ || contents_of(script_) != text_) return std::nullopt;
  std::string request = node.name + '\0' + std::to_string(layout);
  for (const std::string& path : log.paths()) request += '\0' + path;
  for (const std::string& argument : std::span(node.program).subspan(1)) request += '\0' + argument;
  const Adopting adopting;
  if (::send(link_.get(), request.data(), request.size(), MSG_NOSIGNAL) < 0) return std::nullopt;
  return await_orphan();
}

std::optional<os::Child> ForkServer::await_orphan() {
  // One that comes after the shutdown cannot say who it is, and ends itself.
  const bool in_time = os::is_ready(link_.get(), POLLIN, kForkPatience);
  if (!in_time) ::shutdown(link_.get(), SHUT_RDWR);
  std::array<char, 16> pid{};
  const bool came = ::recv(link_.get(), pid.data(), pid.size() - 1, MSG_DONTWAIT) > 0;
  if (!in_time || !came) link_ = Fd();
  return os::Child::adopt(std::atoi(pid.data()));
}

}  // namespace kestrel::link
