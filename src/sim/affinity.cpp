#include "sim/affinity.hpp"

#include <fmt/format.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>

#include "link/address.hpp"
#include "link/process_state.hpp"

namespace kestrel::sim {
namespace {

void pin(pid_t thread, int core) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  ::sched_setaffinity(thread, sizeof cores, &cores);
}

}  // namespace

std::vector<int> allowed_cores() {
  cpu_set_t allowed;
  link::checked(::sched_getaffinity(0, sizeof allowed, &allowed), "sched_getaffinity");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

void keep_to_core(int core) {
  pin(0, core);
  // A process that is woken then waits for its waker to stop, instead of cutting in and causing two switches.
  const sched_param normal{};
  ::sched_setscheduler(0, SCHED_BATCH, &normal);
}

void move_to_core(pid_t pid, int core) {
  // The folder has two links, and one for each thread. That is much quicker to learn than its contents.
  struct stat threads {};
  if (::stat(fmt::format("/proc/{}/task", pid).c_str(), &threads) == 0 && threads.st_nlink == 3)
    return pin(pid, core);
  for (const pid_t thread : link::threads_of(pid)) pin(thread, core);
}

link::Fd claim_core() {
  std::vector<int> cores = allowed_cores();
  // Where the kernel has just put this process is the best guess at a core that is otherwise idle.
  std::ranges::rotate(cores, std::ranges::find(cores, ::sched_getcpu()));
  for (int sharers = 0;; ++sharers) {
    for (const int core : cores) {
      if (link::Fd claim = link::claim_abstract_name(fmt::format("kestrel/core/{}/{}", core, sharers))) {
        keep_to_core(core);
        return claim;
      }
    }
  }
}

void CoreGrant::grant(int core) {
  if (core_.exchange(core) == kWait && core != kWait) ::syscall(SYS_futex, &core_, FUTEX_WAKE, 1);
}

std::optional<int> CoreGrant::await(std::chrono::milliseconds patience) {
  const timespec limit{patience.count() / 1000, patience.count() % 1000 * 1'000'000};
  if (core_ == kWait) ::syscall(SYS_futex, &core_, FUTEX_WAIT, kWait, &limit);
  const int core = core_;
  return core == kWait ? std::nullopt : std::optional(core);
}

}  // namespace kestrel::sim
