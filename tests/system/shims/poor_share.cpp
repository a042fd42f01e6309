// A file system that lacks what SHARE_LACKS names, for the paths that contain SHARE_PATH.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <filesystem>

namespace {

bool lacks(std::string_view ability, int fd) {
  if (ability != std::getenv("SHARE_LACKS")) return false;
  std::error_code closed;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), closed);
  return path.string().find(std::getenv("SHARE_PATH")) != std::string::npos &&
         (ability != "folder-sync" || is_directory(path));
}

int fail(int cause) {
  errno = cause;
  return -1;
}

}  // namespace

extern "C" int fsync(int fd) {
  return lacks("folder-sync", fd) ? fail(EINVAL) : static_cast<int>(syscall(SYS_fsync, fd));
}

extern "C" int flock(int fd, int operation) {
  return lacks("locks", fd) ? fail(ENOLCK) : static_cast<int>(syscall(SYS_flock, fd, operation));
}

extern "C" int fcntl(int fd, int cmd, ...) {
  va_list rest;
  va_start(rest, cmd);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  if (cmd == F_SETLK && lacks("byte-locks", fd)) return fail(ENOLCK);
  return static_cast<int>(syscall(SYS_fcntl, fd, cmd, argument));
}
