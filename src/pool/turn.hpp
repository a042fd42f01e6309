// One of a limited number of places, such as cores, for as long as the Turn lives.
#pragma once

#include <condition_variable>
#include <functional>

#include "pool/connection.hpp"

namespace kestrel::pool {

class Turn {
 public:
  struct Limit {
    int most = 1;
    int taken = 0;
    std::chrono::duration<double> spent{};
    std::mutex mutex{};
    std::condition_variable freed{};
  };

  // Keeps calling `meanwhile`, which may throw to give up.
  Turn(Limit& limit, const std::function<void()>& meanwhile) : limit_(limit) {
    for (;; meanwhile()) {
      std::unique_lock lock(limit.mutex);
      if (!limit.freed.wait_for(lock, std::chrono::milliseconds(100),
                                [&] { return limit.taken < limit.most; }))
        continue;
      ++limit.taken;
      began_ = Clock::now();
      return;
    }
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() {
    const std::lock_guard lock(limit_.mutex);
    --limit_.taken;
    limit_.spent += length();
    limit_.freed.notify_one();
  }
  [[nodiscard]] Clock::duration length() const { return Clock::now() - began_; }

 private:
  Limit& limit_;
  Clock::time_point began_;
};

}  // namespace kestrel::pool
