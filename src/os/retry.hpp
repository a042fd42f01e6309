// For the few waits that have no descriptor for the event loop, such as that for a file lock.
#pragma once

#include <chrono>
#include <thread>

namespace kestrel::os {

// Calls `attempt` until it returns true, and at least once. False if it still fails when patience has run
// out.
bool retry(std::chrono::nanoseconds pause, std::chrono::nanoseconds patience, auto attempt) {
  using Clock = std::chrono::steady_clock;
  for (const Clock::time_point end = Clock::now() + patience;; std::this_thread::sleep_for(pause)) {
    const bool last = Clock::now() >= end;  // so a stall after an attempt is followed by another
    if (attempt()) return true;
    if (last) return false;
  }
}

}  // namespace kestrel::os
