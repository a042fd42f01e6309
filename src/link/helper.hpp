// A thread on a core of its own, which does the bus's errands in their order.
#pragma once

#include <pthread.h>

#include <array>
#include <csignal>
#include <functional>
#include <thread>

#include "can/units.hpp"
#include "link/spinning.hpp"

namespace kestrel::link {

// At most one errand for each node may be waiting.
template <class Errand>
class Helper {
 public:
  struct Work {
    std::function<void(const Errand&)> perform;
    // While there is no errand: does something short, or lets the wait go on. False if the thread is to
    // sleep.
    std::function<bool(Spin&)> pass_time;
  };

  // Throws std::system_error if there can be no more threads.
  Helper(int core, Work work) : work_(std::move(work)) {
    sigset_t all;
    sigset_t before;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, &before);  // signals are for the bus's own thread
    const std::unique_ptr<sigset_t, void (*)(sigset_t*)> unblock(
        &before, [](sigset_t* mask) { ::pthread_sigmask(SIG_SETMASK, mask, nullptr); });
    thread_ = std::thread(&Helper::serve, this);
    cpu_set_t cores;
    CPU_ZERO(&cores);
    CPU_SET(core, &cores);
    ::pthread_setaffinity_np(thread_.native_handle(), sizeof cores, &cores);
  }
  Helper(const Helper&) = delete;
  Helper& operator=(const Helper&) = delete;
  // It finishes the errand that it is on, and drops the rest.
  ~Helper() {
    closing_ = true;
    bunk_.wake();
    thread_.join();
  }

  void give(const Errand& errand) {
    // It never has to wait, but this orders the next writes after the thread's reads of a lap ago. An answer
    // does not, if it comes from another process.
    while (given_ % kStride == 0 && given_ - done_.load(std::memory_order_acquire) > slots_.size() - kStride)
      std::this_thread::yield();
    Slot& slot = slots_[given_++ % slots_.size()];
    slot.errand = errand;
    slot.number = given_;
    bunk_.wake();
    __builtin_prefetch(&slots_[(given_ + 1) % slots_.size()], 1);
  }
  [[nodiscard]] bool has_done_all() const { return done_.load(std::memory_order_acquire) == given_; }

 private:
  static constexpr std::uint32_t kStride = 32;

  struct alignas(kCacheLines) Slot {
    std::atomic<std::uint32_t> number = 0;
    Errand errand;
  };

  void serve() {
    ::pthread_setname_np(::pthread_self(), "helper");
    for (std::uint32_t done = 0;; done_.store(++done, std::memory_order_release)) {
      const Slot& slot = slots_[done % slots_.size()];
      const auto is_called = [&] { return closing_ || slot.number == done + 1; };
      for (Spin spin; !is_called();) {
        __builtin_prefetch(reinterpret_cast<const char*>(&slot + 1) - 1);
        if (!work_.pass_time(spin)) bunk_.sleep_unless(is_called);
      }
      if (closing_) return;
      work_.perform(slot.errand);
    }
  }

  Work work_;
  std::atomic<bool> closing_ = false;
  std::array<Slot, 2 * kMaxNodes> slots_;
  alignas(kCacheLines) std::uint32_t given_ = 0;
  alignas(kCacheLines) std::atomic<std::uint32_t> done_ = 0;
  Bunk bunk_;
  std::thread thread_;
};

}  // namespace kestrel::link
