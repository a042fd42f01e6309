// One job, run again and again on a thread of its own while the caller gets on with something else.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

namespace kestrel::disk {

class Worker {
 public:
  explicit Worker(std::function<bool()> job) : job_(std::move(job)) {}
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker();

  void begin();
  [[nodiscard]] bool busy() const { return state_ == State::begun; }
  // Waits for the job, and returns its result.
  bool finish();

 private:
  enum class State : std::uint32_t { idle, begun, closing };

  void serve();

  std::function<bool()> job_;
  std::atomic<State> state_ = State::idle;
  bool result_ = true;
  std::thread thread_;  // started by the first job, since most disks are only read
};

}  // namespace kestrel::disk
