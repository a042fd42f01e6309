// Preloaded by test_page_cache.py. One byte of the first disk reaches the medium inverted, and reads as it
// was written until its file is dropped from the page cache.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <string>

namespace {

constexpr off_t kBadByte = 1000;
bool cached = false;

bool has_bad_byte(int fd, off_t offset, ssize_t size) {
  std::error_code not_open;
  const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), not_open);
  return offset <= kBadByte && kBadByte < offset + size && path.ends_with("node-00/00000000.klog");
}

}  // namespace

extern "C" {

ssize_t pwrite(int fd, const void* from, size_t size, off_t offset) {
  std::string bytes(static_cast<const char*>(from), size);
  if (has_bad_byte(fd, offset, std::ssize(bytes))) {
    bytes[kBadByte - offset] ^= '\xff';
    cached = true;
  }
  return syscall(SYS_pwrite64, fd, bytes.data(), size, offset);
}

ssize_t pread(int fd, void* to, size_t size, off_t offset) {
  const ssize_t got = syscall(SYS_pread64, fd, to, size, offset);
  if (cached && has_bad_byte(fd, offset, got)) static_cast<char*>(to)[kBadByte - offset] ^= '\xff';
  return got;
}

int posix_fadvise(int fd, off_t offset, off_t size, int advice) {
  if (advice == POSIX_FADV_DONTNEED && has_bad_byte(fd, offset, size == 0 ? kBadByte + 1 : size))
    cached = false;
  return 0;
}
}
