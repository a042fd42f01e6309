// What the kernel says of a process on this machine.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>
#include <vector>

namespace kestrel::link {

struct ProcessState {
  enum class Activity : std::uint8_t {
    working,   // running, ready to run, or waiting for a disk or a debugger
    sleeping,  // in every thread
    stopped,
    gone,  // or on its way out
  };
  Activity activity = Activity::gone;
  std::chrono::milliseconds processor_time{};
};

// The processor time and sleep of a process since the first look at it. A slow host adds to neither.
class TimeSpent {
 public:
  void add(const ProcessState& state, std::chrono::milliseconds since_last_look);
  [[nodiscard]] std::chrono::milliseconds total() const { return used_ + slept_ - excused_; }
  // For a wait that was not of its own making.
  void excuse(std::chrono::milliseconds wait) { excused_ += wait; }
  [[nodiscard]] std::chrono::milliseconds excused() const { return excused_; }

 private:
  std::optional<std::chrono::milliseconds> first_;
  std::chrono::milliseconds used_{};
  std::chrono::milliseconds slept_{};
  std::chrono::milliseconds excused_{};
};

ProcessState state_of(pid_t pid);
std::vector<pid_t> threads_of(pid_t pid);

}  // namespace kestrel::link
