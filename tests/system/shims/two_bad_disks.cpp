// The call that FAILING names fails on the logs of the first two nodes. With GOOD_CALLS, so many work first
// in each process.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

bool fails(int fd, std::string_view call) {
  std::error_code not_open;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), not_open);
  const std::string disk = path.parent_path().filename();
  const bool struck = call == std::getenv("FAILING") && path.extension() == ".klog" &&
                      (disk == "node-00" || disk == "node-01");
  static std::atomic<long> calls = 0;
  const char* good = std::getenv("GOOD_CALLS");
  if (!struck || (good != nullptr && calls++ < std::stol(good))) return false;
  errno = EIO;
  return true;
}

}  // namespace

extern "C" {

int fdatasync(int fd) { return fails(fd, "fdatasync") ? -1 : static_cast<int>(syscall(SYS_fdatasync, fd)); }

ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  return fails(fd, "pread") ? -1 : syscall(SYS_pread64, fd, bytes, size, offset);
}
}
