// How the running vehicles of a fleet share its cores.
//
// Left to the kernel, those on one core alternate at every hand-over and empty each other's caches. So a
// vehicle has a core to itself until it must wait, for a disk or for the wall clock. A paced one rests for
// longer while cores are scarce, and may move to any that is free (journal/sharing-cores.md).
#pragma once

#include <atomic>
#include <optional>
#include <span>

#include "can/units.hpp"

namespace kestrel::sim {

// In memory that a fleet's vehicles share.
struct alignas(64) SharedCore {
  int number = 0;
  // When its holder last made progress, in ms, or 0 if it is free. A futex.
  std::atomic<std::uint32_t> renewed;
};

// One vehicle's side. It only saves time: a lease that is not renewed lapses, and nobody waits for long.
class CoreLease {
 public:
  explicit CoreLease(std::span<SharedCore> cores);

  // From now on it takes only the core of that number, or with none any core.
  void confine(std::optional<int> number);

  // Takes a core, or keeps the one that it has. Returns its number.
  int hold();
  void release();
  // Gives the core up, and sleeps for at least that long.
  void rest(Nanos least);

 private:
  bool try_to_take(SharedCore& core);

  std::span<SharedCore> cores_;
  SharedCore* own_;  // the last that it held
  std::optional<std::uint32_t> held_since_;
  std::uint32_t renewed_ = 0;
  bool confined_ = false;
  Nanos extra_rest_{};
};

}  // namespace kestrel::sim
