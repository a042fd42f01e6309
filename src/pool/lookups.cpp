#include "pool/lookups.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <optional>
#include <vector>

namespace kestrel::pool {
namespace {

namespace fs = std::filesystem;

// Which of a system call's arguments are what.
struct PathCall {
  std::uint32_t number;
  int path;  // any before it is the descriptor of the folder from which it starts
  int open_flags = 0;
  int stat_flags = 0;
};
constexpr auto kPathCalls = std::to_array<PathCall>({
#ifdef SYS_open
    {SYS_open, 0, 1},
    {SYS_stat, 0},
    {SYS_lstat, 0},
    {SYS_access, 0},
    {SYS_readlink, 0},
    {SYS_rename, 0},
    {SYS_renameat, 1},
#endif
    {SYS_openat, 1, 2},
    {SYS_openat2, 1},
    {SYS_newfstatat, 1, 0, 3},
    {SYS_statx, 1, 0, 2},
    {SYS_readlinkat, 1},
    {SYS_faccessat, 1},
    {SYS_faccessat2, 1},
    {SYS_execve, 0},
    {SYS_chdir, 0},
    {SYS_renameat2, 1}});

std::vector<sock_filter> lookup_filter() {
  const auto load = [](std::size_t offset) -> sock_filter {
    return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(offset));
  };
  const sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  const sock_filter notify = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF);
  std::vector<sock_filter> filter{load(offsetof(seccomp_data, nr))};
  for (const PathCall& call : kPathCalls) {
    std::vector<sock_filter> verdict{notify};
    // The C library makes fstat() of these.
    if (call.stat_flags != 0) {
      verdict = {load(offsetof(seccomp_data, args) + call.stat_flags * sizeof(std::uint64_t)),
                 BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, AT_EMPTY_PATH, 0, 1), allow, notify};
    }
    filter.push_back(
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call.number, 0, static_cast<std::uint8_t>(verdict.size())));
    filter.insert(filter.end(), verdict.begin(), verdict.end());
  }
  filter.insert(filter.end(), {BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_rt_sigaction, 0, 3),
                               load(offsetof(seccomp_data, args)),
                               BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SIGCHLD, 0, 1), notify, allow});
  return filter;
}

std::string text_at(pid_t thread, std::uint64_t address) {
  std::array<char, PATH_MAX + 1> text{};
  const iovec here{text.data(), PATH_MAX};
  const iovec there{std::bit_cast<void*>(address), PATH_MAX};
  ::process_vm_readv(thread, &here, 1, &there, 1, 0);  // as far as its memory goes
  return text.data();
}

// A shell catches SIGCHLD without SA_RESTART, so the end of a background job would fail a lookup that waits.
void make_handler_restart_calls(int lookups, seccomp_notif& heard) {
  struct {
    std::uint64_t handler = 0;
    std::uint64_t flags = 0;
  } action;  // as the kernel's begins
  const iovec here{&action, sizeof action};
  const iovec there{std::bit_cast<void*>(heard.data.args[1]), sizeof action};
  const auto thread = static_cast<pid_t>(heard.pid);
  if (::process_vm_readv(thread, &here, 1, &there, 1, 0) != sizeof action) return;
  if (action.handler <= std::bit_cast<std::uint64_t>(SIG_IGN) || (action.flags & SA_RESTART) != 0) return;
  action.flags |= SA_RESTART;
  if (::ioctl(lookups, SECCOMP_IOCTL_NOTIF_ID_VALID, &heard.id) == 0)
    ::process_vm_writev(thread, &here, 1, &there, 1, 0);
}

// Empty if it will find its file, or does not care whether there is one.
std::optional<Lookup> lookup_in(const seccomp_notif& heard) {
  const auto call =
      std::ranges::find(kPathCalls, static_cast<std::uint32_t>(heard.data.nr), &PathCall::number);
  const auto thread = static_cast<pid_t>(heard.pid);
  fs::path path = text_at(thread, heard.data.args[call->path]);
  if (path.empty()) return std::nullopt;
  if (path.is_relative()) {
    const int from = call->path == 0 ? AT_FDCWD : static_cast<int>(heard.data.args[0]);
    path = (from == AT_FDCWD ? fmt::format("/proc/{}/cwd", thread)
                             : fmt::format("/proc/{}/fd/{}", thread, from)) /
           path;
  }
  const std::uint64_t flags = call->open_flags == 0 ? 0 : heard.data.args[call->open_flags];
  const auto exists = [](const fs::path& one) { return ::access(one.c_str(), F_OK) == 0 || errno != ENOENT; };
  const bool creates = (flags & O_CREAT) != 0;
  Lookup::Kind kind = Lookup::Kind::misses;
  if (exists(path)) {
    if ((flags & (O_DIRECTORY | O_PATH)) != O_DIRECTORY) return std::nullopt;
    kind = Lookup::Kind::lists;
  } else if (creates && exists(path.parent_path())) {
    kind = Lookup::Kind::makes;
  } else if (creates) {
    path = path.parent_path();
  }
  std::error_code unreadable;
  path = fs::weakly_canonical(path, unreadable);
  if (unreadable) return std::nullopt;
  return Lookup{thread, path.has_filename() ? path : path.parent_path(), kind};
}

}  // namespace

os::Fd submit_lookups_to_watch() {
  std::vector<sock_filter> filter = lookup_filter();
  const sock_fprog program{static_cast<unsigned short>(filter.size()), filter.data()};
  os::checked(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl");
  // It is no sandbox, so the kernel need not slow the programs down for one.
  constexpr unsigned kFlags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
  const auto install = [&](unsigned flags) {
    return static_cast<int>(::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program));
  };
  // Since Linux 5.19, no signal need interrupt a call once it has been heard.
  const int lookups = install(kFlags | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV);
  return os::Fd(os::checked(lookups < 0 && errno == EINVAL ? install(kFlags) : lookups, "seccomp"));
}

LookupWatch::LookupWatch(os::Fd lookups, std::function<void(const Lookup&)> note)
    : lookups_(std::move(lookups)), note_(std::move(note)) {
  os::Fd bell(os::checked(::eventfd(0, EFD_CLOEXEC), "eventfd"));
  hearing_ = std::jthread([this, bell = std::move(bell)](const std::stop_token& stop) {
    const std::stop_callback ring(stop, [&] { ::eventfd_write(bell.get(), 1); });
    std::array<pollfd, 2> waits{{{lookups_.get(), POLLIN, 0}, {bell.get(), POLLIN, 0}}};
    while (!stop.stop_requested() && (waits[0].revents & POLLHUP) == 0) {
      if (::poll(waits.data(), waits.size(), -1) > 0 && (waits[0].revents & POLLIN) != 0) hear_one();
    }
  });
}

void LookupWatch::hear_one() const {
  seccomp_notif heard{};
  // Either fails if a signal has come to the caller meanwhile.
  if (::ioctl(lookups_.get(), SECCOMP_IOCTL_NOTIF_RECV, &heard) != 0) return;
  if (heard.data.nr == SYS_rt_sigaction) {
    make_handler_restart_calls(lookups_.get(), heard);
  } else if (const std::optional<Lookup> lookup = lookup_in(heard)) {
    note_(*lookup);
  }
  seccomp_notif_resp go_on{.id = heard.id, .val = 0, .error = 0, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  TEMP_FAILURE_RETRY(::ioctl(lookups_.get(), SECCOMP_IOCTL_NOTIF_SEND, &go_on));
}

}  // namespace kestrel::pool
