#include "link/spinning.hpp"

#include <linux/futex.h>

#include "link/call_kernel.hpp"

namespace kestrel::link {

bool Spin::give_way() {
  constexpr std::chrono::milliseconds kLongestSpin{2};
  call_kernel(SYS_sched_yield);
  const WallClock::time_point now = WallClock::now();
  if (timed_from_ == WallClock::time_point{}) timed_from_ = now;
  return now - timed_from_ < kLongestSpin;
}

void Bunk::sleep() { ::syscall(SYS_futex, &taken_, FUTEX_WAIT_PRIVATE, 1, nullptr); }

void Bunk::rouse() { ::syscall(SYS_futex, &taken_, FUTEX_WAKE_PRIVATE, 1); }

}  // namespace kestrel::link
