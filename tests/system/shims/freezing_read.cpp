// The process stops itself before its FREEZE_AT'th read of a segment.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <string>

extern "C" ssize_t pread(int fd, void* to, std::size_t size, off_t offset) {
  static std::atomic left = std::stol(std::getenv("FREEZE_AT"));
  std::error_code not_open;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), not_open);
  if (path.extension() == ".klog" && --left == 0) kill(getpid(), SIGSTOP);
  return syscall(SYS_pread64, fd, to, size, offset);
}
