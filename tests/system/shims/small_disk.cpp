// Every file system has a gigabyte free.
#include <sys/statvfs.h>

extern "C" int statvfs(const char* /*path*/, struct statvfs* space) noexcept {
  *space = {};
  space->f_bsize = space->f_frsize = 1000;
  space->f_blocks = space->f_bfree = space->f_bavail = 1'000'000;
  return 0;
}

extern "C" int statvfs64(const char* path, struct statvfs64* space) noexcept {
  return statvfs(path, reinterpret_cast<struct statvfs*>(space));
}
