// Preloaded by test_last_turns.py. Once the file FREEZE exists, the next write to a disk stops its process
// and that one's parent first. It leaves the process's id in FREEZE.pid, as a link.
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <string>

extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  const std::string flag = std::getenv("FREEZE");
  if (unlink(flag.c_str()) == 0 && symlink(std::to_string(getpid()).c_str(), (flag + ".pid").c_str()) == 0) {
    kill(getppid(), SIGSTOP);
    raise(SIGSTOP);
  }
  return syscall(SYS_pwrite64, fd, bytes, size, offset);
}
