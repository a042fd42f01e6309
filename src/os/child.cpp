#include "os/child.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdio>

#include "os/event_loop.hpp"

namespace kestrel::os {
namespace {

[[noreturn]] void run_child(const std::string& name, const std::function<int()>& body, pid_t parent) {
  die_with_parent(parent);
  ::prctl(PR_SET_NAME, name.c_str());
  int status = 2;
  try {
    status = body();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "kestrel: %s: %s\n", name.c_str(), error.what());
  }
  std::fflush(nullptr);
  ::_exit(status);
}

Fd end_of(pid_t pid) {
  return Fd(checked(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)), "pidfd_open"));
}

}  // namespace

void die_with_parent(pid_t parent) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) std::raise(SIGKILL);
}

// It delegates so that the destructor ends the child if this throws.
Child::Child(const std::string& name, const std::function<int()>& body, Group group) : Child() {
  std::fflush(nullptr);
  const pid_t parent = ::getpid();
  pid_ = checked(::fork(), "fork");
  group_ = group;
  if (group == Group::own) ::setpgid(pid_, pid_);  // in both processes, since either may run first
  if (pid_ == 0) run_child(name, body, parent);
  ended_ = end_of(pid_);
}

std::optional<Child> Child::adopt(pid_t pid) {
  siginfo_t state{};
  if (::waitid(P_PID, pid, &state, WEXITED | WNOHANG | WNOWAIT) != 0) return std::nullopt;
  Child child;
  child.pid_ = pid;
  child.group_ = Group::own;
  child.ended_ = end_of(pid);
  return child;
}

Child& Child::operator=(Child&& other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(group_, other.group_);
  std::swap(ended_, other.ended_);
  return *this;
}

Child::~Child() {
  kill();
  if (pid_ != 0) TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
}

bool Child::has_ended() const { return pid_ == 0 || is_ready(ended_.get(), POLLIN); }

void Child::kill() const {
  if (pid_ != 0) ::kill(group_ == Group::own ? -pid_ : pid_, SIGKILL);
}

int Child::wait() {
  if (pid_ == 0) throw std::system_error(ECHILD, std::generic_category(), "waitpid");
  const pid_t pid = std::exchange(pid_, 0);
  ended_ = Fd();
  int status = 0;
  checked(static_cast<int>(TEMP_FAILURE_RETRY(::waitpid(pid, &status, 0))), "waitpid");
  return status;
}

}  // namespace kestrel::os
