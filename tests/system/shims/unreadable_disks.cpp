// While the file UNREADABLE exists, every read of a segment gives EIO.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

extern "C" ssize_t pread(int fd, void* to, std::size_t size, off_t offset) {
  std::error_code not_open;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), not_open);
  if (path.extension() != ".klog" || access(std::getenv("UNREADABLE"), F_OK) != 0)
    return syscall(SYS_pread64, fd, to, size, offset);
  errno = EIO;
  return -1;
}
