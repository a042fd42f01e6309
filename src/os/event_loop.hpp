// Waits for several descriptors at once, with libev.
#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <memory>

struct ev_loop;

namespace kestrel::os {

inline constexpr std::chrono::milliseconds kForever{-1};

class EventLoop {
  struct Watcher;
  struct Unwatch {
    void operator()(Watcher* watcher) const;
  };

 public:
  // The descriptor is watched until this is destroyed, which any callback may do. The loop must outlive it.
  using Watch = std::unique_ptr<Watcher, Unwatch>;

  enum class Backend : std::uint8_t {
    poll,   // keeps nothing in the kernel, so a forked process may use its copy
    epoll,  // is quicker for many descriptors that are mostly idle
  };

  explicit EventLoop(Backend backend = Backend::poll);
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  // A descriptor that has hung up or failed counts as readable. Without a callback, it only ends the wait.
  [[nodiscard]] Watch on_readable(
      int descriptor, std::function<void()> callback = [] {});
  // Waits until a descriptor is readable, a signal is caught or patience runs out. It then makes the
  // callbacks, and passes on what they throw.
  void run_once(std::chrono::milliseconds patience = kForever);

 private:
  struct ev_loop* loop_;
  std::deque<Watcher*> ready_;
};

// For one descriptor: whether any of poll()'s `events` has come, or comes in time.
bool is_ready(int descriptor, short events, std::chrono::milliseconds patience = {});

}  // namespace kestrel::os
