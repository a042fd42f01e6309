// Preloaded, it stops the process once, as it kills another, if the file that FREEZE_FILE names exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

extern "C" int kill(pid_t process, int signal) noexcept {
  if (signal == SIGKILL && ::unlink(std::getenv("FREEZE_FILE")) == 0) std::raise(SIGSTOP);
  return static_cast<int>(::syscall(SYS_kill, process, signal));
}
