// Waiting for another core. Most such waits last microseconds, which is less than a sleep would cost.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <span>

#include "link/channel.hpp"

namespace kestrel::link {

// Two, since a processor fetches them in pairs.
inline constexpr std::size_t kCacheLines = 128;

// One wait.
class Spin {
 public:
  // Lets a moment pass. False once the wait has been so long that the caller should sleep.
  bool pause() {
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
    return ++pauses_ < kPausesUntimed || give_way();
  }
  // As that, but whoever else wants this core may have it.
  bool give_way();

 private:
  static constexpr int kPausesUntimed = 1000;

  int pauses_ = 0;
  WallClock::time_point timed_from_;
};

// False if it has given up. `meanwhile` may do something short, and says whether it has.
bool spin_until(const auto& ready, const std::function<bool()>& meanwhile) {
  for (Spin spin; !ready();) {
    if (!(meanwhile && meanwhile()) && !spin.pause()) return false;
  }
  return true;
}

// Of what another core has just written, so that the misses overlap.
inline void fetch_early(std::span<const std::byte> bytes) {
  constexpr std::size_t kLine = 64;
  constexpr std::size_t kMost = 32 * kLine;
  for (std::size_t at = 0; at < std::min(bytes.size(), kMost); at += kLine) __builtin_prefetch(&bytes[at]);
  if (!bytes.empty()) __builtin_prefetch(&bytes.back());
}

// Where one thread sleeps until another has changed an atomic. Both must use the default memory order.
class alignas(kCacheLines) Bunk {
 public:
  // It may also return early.
  void sleep_unless(const auto& ready) {
    taken_ = 1;
    if (!ready()) sleep();
    taken_ = 0;
  }
  void wake() {
    if (taken_ != 0 && taken_.exchange(0) != 0) rouse();
  }

 private:
  void sleep();
  void rouse();

  std::atomic<std::uint32_t> taken_ = 0;  // a futex
};

}  // namespace kestrel::link
