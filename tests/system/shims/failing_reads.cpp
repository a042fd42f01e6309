// Preloaded by test_disk_damage.py. In each node's process, the first FAIL_READS reads from the start of a
// segment whose path holds FAIL_DISK give EIO.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

extern "C" ssize_t pread(int fd, void* to, std::size_t size, off_t offset) {
  static long left = std::stol(std::getenv("FAIL_READS"));
  std::error_code not_open;
  const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), not_open);
  const bool is_bus = getpid() == getsid(0);
  if (!is_bus && offset == 0 && path.ends_with(".klog") &&
      path.find(std::getenv("FAIL_DISK")) != std::string::npos && left-- > 0) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, fd, to, size, offset);
}
