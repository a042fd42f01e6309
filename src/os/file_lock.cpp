#include "os/file_lock.hpp"

#include <fcntl.h>
#include <sys/file.h>

namespace kestrel::os {
namespace {

using ByteLock = struct flock;

ByteLock lock_of(int byte) {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1, .l_pid = 0};
}

}  // namespace

FileLock::FileLock(const std::filesystem::path& file)
    : path_(file), file_(checked(::open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666), file.c_str())) {}

bool FileLock::try_lock(Sharing sharing) {
  return is_taken(::flock(file_.get(), LOCK_NB | (sharing == Sharing::alone ? LOCK_EX : LOCK_SH)));
}

bool FileLock::try_lock_byte(int byte) {
  ByteLock lock = lock_of(byte);
  return is_taken(::fcntl(file_.get(), F_SETLK, &lock));
}

std::optional<pid_t> FileLock::holder_of_byte(int byte) const {
  ByteLock lock = lock_of(byte);
  if (::fcntl(file_.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return std::max(lock.l_pid, 0);
}

bool FileLock::is_taken(int result) const {
  const int cause = errno;
  if (result == 0 || cause == EAGAIN || cause == EACCES) return result == 0;
  throw std::system_error(cause, std::generic_category(),
                          path_.string() +
                              ": its file system cannot lock files, so nothing would keep two "
                              "processes from writing there at once");
}

}  // namespace kestrel::os
