// Preloaded by test_last_turns.py. Once the file FREEZE.write exists, the next write to a disk stops its
// process and that one's parent first, and leaves the process's id in FREEZE.pid, as a link. FREEZE.lock does
// that before a disk is locked.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdarg>
#include <cstdlib>
#include <string>

namespace {

void freeze_if_asked(const char* where) {
  const std::string flag = std::getenv("FREEZE");
  if (unlink((flag + where).c_str()) != 0) return;
  if (symlink(std::to_string(getpid()).c_str(), (flag + ".pid").c_str()) != 0) std::abort();
  kill(getppid(), SIGSTOP);
  raise(SIGSTOP);
}

}  // namespace

extern "C" {

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  freeze_if_asked(".write");
  return syscall(SYS_pwrite64, fd, bytes, size, offset);
}

int fcntl(int fd, int command, ...) {
  if (command == F_SETLK) freeze_if_asked(".lock");
  va_list rest;
  va_start(rest, command);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  return static_cast<int>(syscall(SYS_fcntl, fd, command, argument));
}
}
