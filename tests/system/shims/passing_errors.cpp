// Preloaded by test_passing_errors.py. From a process's sync number FIRST_BAD_SYNC on, 150 syncs and
// truncations of its disk fail. Writes still work.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

std::atomic<int> syncs;
std::atomic<int> failures;

bool is_disk(int fd) {
  std::error_code not_open;
  const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), not_open);
  return path.find("/disks/") != std::string::npos;
}

bool fails() {
  const int first = std::stoi(std::getenv("FIRST_BAD_SYNC"));
  errno = EIO;
  return syncs >= first && ++failures <= 150;
}

}  // namespace

extern "C" int fdatasync(int fildes) {
  syncs += is_disk(fildes) ? 1 : 0;
  return is_disk(fildes) && fails() ? -1 : static_cast<int>(syscall(SYS_fdatasync, fildes));
}

extern "C" int ftruncate(int fd, off_t length) noexcept {
  return is_disk(fd) && fails() ? -1 : static_cast<int>(syscall(SYS_ftruncate, fd, length));
}
