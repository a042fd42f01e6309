#include "sim/affinity.hpp"

#include <fmt/format.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>

#include <algorithm>

#include "link/address.hpp"

namespace kestrel::sim {

void keep_to_core(int core) {
  link::pin(0, {&core, 1});
  // A process that is woken then waits for its waker to stop, instead of cutting in and causing two switches.
  const sched_param normal{};
  ::sched_setscheduler(0, SCHED_BATCH, &normal);
}

link::Fd try_to_claim(int core, int sharers) {
  return link::claim_abstract_name(fmt::format("kestrel/core/{}/{}", core, sharers));
}

link::Fd claim_core() {
  std::vector<int> cores = allowed_cores();
  // Where the kernel has just put this process is the best guess at a core that is otherwise idle.
  std::ranges::rotate(cores, std::ranges::find(cores, ::sched_getcpu()));
  for (int sharers = 0;; ++sharers) {
    for (const int core : cores) {
      if (link::Fd claim = try_to_claim(core, sharers)) {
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
