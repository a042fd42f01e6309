#include "link/launcher.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "link/messages.hpp"

namespace kestrel::link {
namespace {

// A user's program may have results to write once the run is over.
constexpr std::chrono::seconds kTimeToFinish{30};

}  // namespace

pid_t spawn(const std::string& name, const std::function<int()>& body) {
  std::fflush(nullptr);
  const pid_t parent = ::getpid();
  const pid_t child = checked(::fork(), "fork");
  if (child != 0) return child;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) std::raise(SIGKILL);
  ::prctl(PR_SET_NAME, name.c_str());
  int status = 2;
  try {
    status = body();
  } catch (const std::exception& error) {
    fmt::print(stderr, "kestrel: {}: {}\n", name, error.what());
  }
  std::fflush(nullptr);
  ::_exit(status);
}

Launcher::Launcher(Channel channel, Attachment attachment, const node::Setup& setup,
                   const deploy::Deployment& deployment)
    : channel_(std::move(channel)),
      attachment_(std::move(attachment)),
      setup_(setup),
      deployment_(deployment) {}

Launcher::~Launcher() {
  for_each_node(running_, [&](NodeId node) { reap(node); });
}

bool Launcher::serve() {
  try {
    for (;;) {
      while (const std::optional<Message> message = channel_.receive({})) {
        const Notice notice = decode_notice(*message);
        if (notice.kind == Notice::Kind::finished) {
          const WallClock::time_point deadline = WallClock::now() + kTimeToFinish;
          while (running_ != 0 && WallClock::now() < deadline) wait_for_children(-1, std::chrono::seconds(1));
          return true;
        }
        if (notice.node < setup_.vehicle.nodes.size()) start(notice.node, notice.serial);
      }
      for_each_node(wait_for_children(channel_.fd(), Channel::kForever), [&](NodeId node) {
        try {
          channel_.send(encode(Notice{Notice::Kind::ended, node, children_[node].serial}));
        } catch (const Closed&) {
          return;  // the bus's last notice may still be unread
        }
      });
    }
  } catch (const LinkError&) {
    return false;
  }
}

void Launcher::start(NodeId node, std::uint16_t serial) {
  if (contains(running_, node)) reap(node);  // two lives must never share a disk
  const pid_t pid = spawn(setup_.vehicle.nodes[node].name, [&] { return become(node); });
  ::setpgid(pid, pid);
  children_[node] = {pid, Fd(checked(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)), "pidfd_open")),
                     serial};
  running_ |= only(node);
}

int Launcher::become(NodeId node) const {
  // In a group of its own, Ctrl-C does not reach it, and whatever it starts can be killed with it.
  ::setpgid(0, 0);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal, SIG_DFL);
  std::signal(SIGTTOU, SIG_IGN);
  ::close_range(STDERR_FILENO + 1, ~0U, 0);
  const vehicle::Node& named = setup_.vehicle.nodes[node];
  if (named.program.empty()) {
    serve_node(attachment_, setup_, deployment_, node);
    return 0;
  }
  attachment_.put_in_environment(named.name);
  ::dup2(::open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  std::vector<char*> arguments;
  char* python = std::getenv("KESTREL_PYTHON");
  if (python != nullptr && *python != '\0' && named.program[0].ends_with(".py") &&
      named.program[0].find('/') != std::string::npos)
    arguments.push_back(python);
  for (const std::string& word : named.program) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  ::execvp(arguments[0], arguments.data());
  throw std::system_error(errno, std::generic_category(), named.program[0]);
}

// Waits for a child to end or the socket to be readable, and returns the nodes whose processes have ended.
NodeSet Launcher::wait_for_children(int socket, std::chrono::milliseconds patience) {
  std::vector<pollfd> watched{{socket, POLLIN, 0}};
  for_each_node(running_, [&](NodeId node) { watched.push_back({children_[node].ended.get(), POLLIN, 0}); });
  ::poll(watched.data(), watched.size(), static_cast<int>(patience.count()));
  NodeSet ended = 0;
  auto child = watched.begin();
  for_each_node(running_, [&](NodeId node) {
    if ((++child)->revents == 0) return;
    reap(node);
    ended |= only(node);
  });
  return ended;
}

void Launcher::reap(NodeId node) {
  Child& child = children_[node];
  ::kill(-child.pid, SIGKILL);
  int status = 0;
  while (::waitpid(child.pid, &status, 0) < 0 && errno == EINTR) continue;
  child.ended = Fd();
  running_ &= ~only(node);
  const std::string& name = setup_.vehicle.nodes[node].name;
  if (WIFSIGNALED(status) && WTERMSIG(status) != SIGKILL) {
    fmt::print(stderr, "kestrel: {}: its process died: {}\n", name, ::strsignal(WTERMSIG(status)));
  } else if (WIFEXITED(status) && WEXITSTATUS(status) != 0) {
    fmt::print(stderr, "kestrel: {}: its process exited with status {}\n", name, WEXITSTATUS(status));
  }
}

}  // namespace kestrel::link
