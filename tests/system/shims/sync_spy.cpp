// Preloaded by test_real_syncs.py. It notes every write, cut and sync of a disk log in the file SPY_LOG, and
// fails FAIL_FDATASYNC and FAIL_FSYNC per cent of those syncs, as SPY_SEED decides. With SPY_ALL_SYNCS it
// notes the syncs of other files too.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <random>
#include <string>

namespace {

std::string path_of(int fd) {
  std::error_code not_open;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), not_open);
}

void note(char what, const std::string& path, const std::string& more = "") {
  if (!path.ends_with(".klog") && (what != 'S' || std::getenv("SPY_ALL_SYNCS") == nullptr)) return;
  const std::string line = std::string(1, what) + ' ' + path + ' ' + more + '\n';
  const int log = open(std::getenv("SPY_LOG"), O_WRONLY | O_APPEND | O_CREAT, 0644);
  if (write(log, line.data(), line.size()) != std::ssize(line)) std::abort();
  close(log);
}

// Each life of each computer has draws of its own, since its disk has another name or size when it starts.
unsigned draw(const std::filesystem::path& segment) {
  static std::mt19937 random(std::hash<std::string>{}(std::getenv("SPY_SEED") +
                                                      segment.parent_path().filename().string() +
                                                      std::to_string(file_size(segment))));
  return random() % 100;
}

int sync_or_fail(int fd, long call, const char* variable) {
  const std::string path = path_of(fd);
  const char* share = std::getenv(variable);
  note('B', path);
  const bool fails = path.ends_with(".klog") && share != nullptr && draw(path) < std::stoul(share);
  const long result = fails ? -1 : syscall(call, fd);
  note(result == 0 ? 'S' : 'F', path);
  if (fails) errno = EIO;
  return static_cast<int>(result);
}

}  // namespace

extern "C" {

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  const ssize_t written = syscall(SYS_pwrite64, fd, bytes, size, offset);
  std::string text = std::to_string(offset) + ' ';
  for (ssize_t i = 0; i < written; ++i) {
    const unsigned byte = static_cast<const unsigned char*>(bytes)[i];
    text += {"0123456789abcdef"[byte >> 4], "0123456789abcdef"[byte & 15]};
  }
  if (written > 0) note('W', path_of(fd), text);
  return written;
}

int truncate(const char* path, off_t size) {
  note('T', path, std::to_string(size));
  return static_cast<int>(syscall(SYS_truncate, path, size));
}

int ftruncate(int fd, off_t size) {
  note('T', path_of(fd), std::to_string(size));
  return static_cast<int>(syscall(SYS_ftruncate, fd, size));
}

int fdatasync(int fd) { return sync_or_fail(fd, SYS_fdatasync, "FAIL_FDATASYNC"); }
int fsync(int fd) { return sync_or_fail(fd, SYS_fsync, "FAIL_FSYNC"); }
}
