// Preloaded, it sets the monotonic clock ahead by a millisecond for each byte of the file that LEAP_FILE
// names.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_clock_gettime, clock, time));
  struct stat leaps {};
  const int error = errno;
  ::stat(std::getenv("LEAP_FILE"), &leaps);  // it need not exist
  errno = error;
  if (result != 0 || clock != CLOCK_MONOTONIC) return result;
  const long nanos = time->tv_nsec + leaps.st_size * 1'000'000;
  *time = {time->tv_sec + nanos / 1'000'000'000, nanos % 1'000'000'000};
  return result;
}
