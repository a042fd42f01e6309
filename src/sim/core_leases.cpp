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
// A vehicle waits this long for its own core, since moving its processes has a cost.
constexpr std::uint32_t kMovesAfterMs = 12;
constexpr std::uint32_t kLongestHoldMs = 30;
// After this it runs beside the holder.
constexpr std::uint32_t kSharesAfterMs = 120;
constexpr timespec kLookAgainAfter{0, 4'000'000};
constexpr Nanos kMostExtraRest = 20ms;

std::uint32_t lease_clock() {
  return static_cast<std::uint32_t>(std::chrono::steady_clock::now().time_since_epoch() / 1ms) | 1U;
}

}  // namespace

CoreLease::CoreLease(std::span<SharedCore> cores) : cores_(cores), own_(&cores.front()) {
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

int CoreLease::hold() {
  if (own_->renewed != renewed_) held_since_.reset();  // it had lapsed, and another has taken it
  if (held_since_ && lease_clock() - *held_since_ >= kLongestHoldMs) {
    release();
    ::sched_yield();  // to one that was waiting
  }
  if (!held_since_ && !try_to_take(*own_)) {
    extra_rest_ = std::min(extra_rest_ + 1ms, kMostExtraRest);
    const auto take = [this](SharedCore& core) { return try_to_take(core); };
    const std::uint32_t began = lease_clock();
    for (std::uint32_t waited = 0; waited < kSharesAfterMs; waited = lease_clock() - began) {
      if (take(*own_) || (!confined_ && waited >= kMovesAfterMs && std::ranges::any_of(cores_, take))) break;
      if (const std::uint32_t renewed = own_->renewed; renewed != 0)
        ::syscall(SYS_futex, &own_->renewed, FUTEX_WAIT, renewed, &kLookAgainAfter);
    }
  }
  renewed_ = lease_clock();
  held_since_ = held_since_.value_or(renewed_);
  own_->renewed.store(renewed_, std::memory_order_relaxed);
  return own_->number;
}

void CoreLease::release() {
  if (std::exchange(held_since_, {}) && own_->renewed.compare_exchange_strong(renewed_, 0))
    ::syscall(SYS_futex, &own_->renewed, FUTEX_WAKE, 1);
}

void CoreLease::rest(Nanos least) {
  release();
  std::this_thread::sleep_for(least + extra_rest_);
  extra_rest_ = std::max(extra_rest_ - 500us, Nanos{0});
}

}  // namespace kestrel::sim
