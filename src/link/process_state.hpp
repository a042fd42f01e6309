// What the kernel says of a process on this machine.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <vector>

namespace kestrel::link {

struct ProcessState {
  enum class Activity : std::uint8_t {
    working,   // running, ready to run, or waiting for a disk or a debugger
    sleeping,  // in every thread
    stopped,
    gone,
  };
  Activity activity = Activity::gone;
  std::chrono::milliseconds processor_time{};
};

ProcessState state_of(pid_t pid);
std::vector<pid_t> threads_of(pid_t pid);

}  // namespace kestrel::link
