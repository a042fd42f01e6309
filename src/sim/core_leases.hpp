// How the running vehicles of a fleet share its cores.
//
// Left to the kernel, those on one core alternate at every hand-over and empty each other's caches. So a
// vehicle has a core to itself until it must wait, for a disk, the wall clock or the others, or until its
// slice is over and one that is further behind is waiting. It then hands the core to that one
// (journal/sharing-cores.md).
#pragma once

#include <atomic>
#include <chrono>
#include <optional>
#include <span>

#include "can/units.hpp"

namespace kestrel::sim {

// These two lie in memory that a fleet's vehicles share.
struct alignas(64) SharedCore {
  int number = 0;
  std::atomic<std::uint32_t> renewed;  // when its holder last made progress, in ms, or 0 if it is free
};
// A vehicle's place in the queue for cores.
struct CoreWish {
  static constexpr std::int32_t kWaiting = -1;

  std::atomic<std::int32_t>
      state;  // 0, kWaiting, or one more than the index of the core that it is given. A futex.
  std::atomic<std::int32_t> home;  // the index of its last core
  std::atomic<Nanos> due;
  std::atomic<Nanos> lag;         // at its last review
  std::atomic<Nanos> roams_from;  // by the wall clock: until then it takes no other core
};

// One vehicle's side. It only saves time: a lease that is not renewed lapses, and a vehicle can always run
// beside the holder.
class CoreLease {
 public:
  static Nanos wall_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

  explicit CoreLease(std::span<SharedCore> cores, std::span<CoreWish> queue = {}, std::size_t place = 0);
  CoreLease(const CoreLease&) = delete;
  CoreLease& operator=(const CoreLease&) = delete;

  // From now on it takes only the core of that number, or with none any core.
  void confine(std::optional<int> number);
  // The vehicle that is due first goes first. Without this call, they go in the order in which they ask.
  void set_due(Nanos due);
  // Likewise, for a paced one. The further behind it is, the longer its slices are, since those are cheaper.
  void set_lag(Nanos lag);

  // Takes a core, or keeps the one that it has, and returns its number. Empty if none comes in that time.
  std::optional<int> hold_within(Nanos patience);
  // Likewise, but after a while it runs beside the holder.
  int hold();
  void release();
  // Gives the core up, and sleeps for at least that long.
  void rest(Nanos least);

 private:
  bool try_to_take(SharedCore& core);
  [[nodiscard]] std::int32_t own_index() const { return static_cast<std::int32_t>(own_ - cores_.data()); }
  [[nodiscard]] Nanos rank_of(const CoreWish& wish) const;
  [[nodiscard]] CoreWish* heir() const;
  bool wait(Nanos until);
  int renew();

  std::span<SharedCore> cores_;
  CoreWish alone_{};  // if there is no queue
  std::span<CoreWish> queue_;
  CoreWish& wish_;
  SharedCore* own_;  // the last that it held
  std::optional<Nanos> held_since_;
  std::optional<Nanos> waits_since_;
  std::uint32_t renewed_ = 0;
  bool confined_ = false;
  bool hurried_ = false;
  std::optional<Nanos> due_;
  Nanos slice_;
  Nanos next_review_{};
  Nanos extra_rest_{};
};

}  // namespace kestrel::sim
