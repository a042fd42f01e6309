#include "link/cores.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/stat.h>

#include "link/channel.hpp"
#include "link/process_state.hpp"

namespace kestrel::link {

std::vector<int> allowed_cores() {
  cpu_set_t allowed;
  checked(::sched_getaffinity(0, sizeof allowed, &allowed), "sched_getaffinity");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

void pin(pid_t thread, std::span<const int> cores) {
  cpu_set_t allowed;
  CPU_ZERO(&allowed);
  for (const int core : cores) CPU_SET(core, &allowed);
  ::sched_setaffinity(thread, sizeof allowed, &allowed);
}

void move_to_core(pid_t pid, int core) {
  // The folder has two links, and one for each thread. That is much quicker to learn than its contents.
  struct stat threads {};
  if (::stat(fmt::format("/proc/{}/task", pid).c_str(), &threads) == 0 && threads.st_nlink == 3)
    return pin(pid, {&core, 1});
  for (const pid_t thread : threads_of(pid)) pin(thread, {&core, 1});
}

}  // namespace kestrel::link
