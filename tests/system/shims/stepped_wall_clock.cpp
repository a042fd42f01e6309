// Preloaded, it sets the wall clock back by an hour once the file that STEP_FILE names exists.
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <ctime>

namespace {

long step() {
  const int error = errno;
  const bool stepped = ::access(std::getenv("STEP_FILE"), F_OK) == 0;
  errno = error;
  return stepped ? 3600 : 0;
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_clock_gettime, clock, time));
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec -= step();
  return result;
}

// A wait by the wall clock lasts until that clock shows the time, even if it is set meanwhile.
extern "C" int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                      const timespec* until) {
  for (;;) {
    const long before = step();
    const timespec truly{until->tv_sec + before, until->tv_nsec};
    const int result = ::pthread_cond_clockwait(condition, mutex, CLOCK_REALTIME, &truly);
    if (result != ETIMEDOUT || step() == before) return result;
  }
}
