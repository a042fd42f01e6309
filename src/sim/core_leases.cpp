#include "sim/core_leases.hpp"

#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

// Its holder is then waiting for something, or is dead.
constexpr std::int32_t kLapsesAfterMs = 12;
// A vehicle waits this long for its own core, since moving its processes has a cost. Once it is later than
// that, or holds others up, it waits only a moment.
constexpr Nanos kMovesAfter = 6ms;
constexpr Nanos kHurriesAfter = 1ms;
// One that must move goes first only if it is due this much sooner.
constexpr Nanos kMoveWorth = 10ms;
constexpr Nanos kShortestSlice = 3ms;
constexpr Nanos kLongestSlice = 30ms;
// After this it runs beside the holder.
constexpr Nanos kSharesAfter = 120ms;
// A paced vehicle that is this far behind, further than at its last review, and twice as far as some other,
// tries the next core.
constexpr Nanos kFallingBehind = 30ms;
constexpr Nanos kReviewPeriod = 50ms;
// For a lease that has lapsed.
constexpr Nanos kLookAgainAfter = 4ms;
constexpr Nanos kMostExtraRest = 3ms;

std::uint32_t lease_clock() { return static_cast<std::uint32_t>(CoreLease::wall_time() / 1ms) | 1U; }

}  // namespace

CoreLease::CoreLease(std::span<SharedCore> cores, std::span<CoreWish> queue, std::size_t place)
    : cores_(cores),
      queue_(queue),
      wish_(queue.empty() ? alone_ : queue[place]),
      own_(&cores.front()),
      slice_(kLongestSlice) {
  if (const auto here = std::ranges::find(cores, ::sched_getcpu(), &SharedCore::number); here != cores.end())
    own_ = &*here;
}

bool CoreLease::try_to_take(SharedCore& core) {
  std::uint32_t renewed = core.renewed;
  const std::uint32_t now = lease_clock();
  if (renewed != 0 && static_cast<std::int32_t>(now - renewed) < kLapsesAfterMs) return false;
  if (!core.renewed.compare_exchange_strong(renewed, now)) return false;
  own_ = &core;
  return true;
}

void CoreLease::confine(std::optional<int> number) {
  confined_ = number.has_value();
  if (!number || number == own_->number) return;
  release();
  own_ = &*std::ranges::find(cores_, *number, &SharedCore::number);
}

void CoreLease::set_due(Nanos due) {
  due_ = due;
  hurried_ = true;
}

void CoreLease::set_lag(Nanos lag) {
  due_ = wall_time() - lag;
  hurried_ = lag > kMovesAfter;
  slice_ = std::clamp(lag / 8, kShortestSlice, kLongestSlice);
  if (wall_time() < next_review_) return;
  next_review_ = wall_time() + kReviewPeriod;
  // Leases do not show what else is using a core.
  const auto fares_better = [lag](const CoreWish& other) { return 2 * other.lag.load() < lag; };
  if (lag <= std::max(wish_.lag.exchange(lag), kFallingBehind) || std::ranges::none_of(queue_, fares_better))
    return;
  release();
  own_ = &cores_[(own_index() + 1) % cores_.size()];
}

Nanos CoreLease::rank_of(const CoreWish& wish) const {
  return wish.due.load() + (wish.home != own_index() ? kMoveWorth : 0ns);
}

// Of the vehicles that wait, the one that should have this one's core next.
CoreWish* CoreLease::heir() const {
  const Nanos now = wall_time();
  CoreWish* best = nullptr;
  for (CoreWish& wish : queue_) {
    if (wish.state != CoreWish::kWaiting || (wish.home != own_index() && wish.roams_from.load() > now))
      continue;
    if (best == nullptr || rank_of(wish) < rank_of(*best)) best = &wish;
  }
  return best;
}

bool CoreLease::wait(Nanos until) {
  if (!waits_since_) {
    waits_since_ = wall_time();
    extra_rest_ = std::min(extra_rest_ + 1ms, kMostExtraRest);
  }
  const Nanos roams_from = confined_ ? kNever : *waits_since_ + (hurried_ ? kHurriesAfter : kMovesAfter);
  wish_.home = own_index();
  wish_.due = due_.value_or(*waits_since_);
  wish_.roams_from = roams_from;
  for (Nanos now = wall_time(); now < until; now = wall_time()) {
    if (now >= roams_from &&
        std::ranges::any_of(cores_, [this](SharedCore& core) { return try_to_take(core); }))
      return true;
    // The longer the queue, the less often each needs to look.
    const Nanos nap = std::min({until - now, std::max(kLookAgainAfter, (now - *waits_since_) / 4),
                                now < roams_from ? roams_from - now : kNever});
    const timespec limit{nap / 1s, (nap % 1s).count()};
    wish_.state = CoreWish::kWaiting;
    if (own_->renewed != 0) ::syscall(SYS_futex, &wish_.state, FUTEX_WAIT, CoreWish::kWaiting, &limit);
    if (const std::int32_t given = wish_.state.exchange(0); given != CoreWish::kWaiting) {
      own_ = &cores_[given - 1];
      return true;
    }
    if (try_to_take(*own_)) return true;
  }
  return false;
}

std::optional<int> CoreLease::hold_within(Nanos patience) {
  const Nanos now = wall_time();
  if (own_->renewed != renewed_) held_since_.reset();  // it had lapsed, and another has taken it
  if (held_since_ && now - *held_since_ >= slice_) {
    const CoreWish* next = heir();
    if (next != nullptr && rank_of(*next) < due_.value_or(kNever)) release();
  }
  if (!held_since_ && !try_to_take(*own_) && !wait(now + patience)) return std::nullopt;
  return renew();
}

int CoreLease::hold() { return hold_within(kSharesAfter) ? own_->number : renew(); }

int CoreLease::renew() {
  waits_since_.reset();
  renewed_ = lease_clock();
  if (!held_since_) held_since_ = wall_time();
  own_->renewed.store(renewed_, std::memory_order_relaxed);
  return own_->number;
}

void CoreLease::release() {
  if (!std::exchange(held_since_, {}) || !own_->renewed.compare_exchange_strong(renewed_, lease_clock()))
    return;
  while (CoreWish* next = heir()) {
    std::int32_t waiting = CoreWish::kWaiting;
    if (!next->state.compare_exchange_strong(waiting, own_index() + 1)) continue;
    ::syscall(SYS_futex, &next->state, FUTEX_WAKE, 1);
    return;
  }
  own_->renewed = 0;
}

void CoreLease::rest(Nanos least) {
  release();
  std::this_thread::sleep_for(least + extra_rest_);
  set_lag(extra_rest_);
  extra_rest_ = std::max(extra_rest_ - 500us, Nanos{0});
}

}  // namespace kestrel::sim
