// Preloaded by stored.py. The steady clock leaps by an hour once the file LEAP_FILE exists.
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>

extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  static std::atomic<bool> leapt;
  const int error = errno;
  if (!leapt && access(std::getenv("LEAP_FILE"), F_OK) == 0) leapt = true;
  errno = error;
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC && leapt) time->tv_sec += 3600;
  return static_cast<int>(result);
}
