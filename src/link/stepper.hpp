// Lets a stopped process run for a moment without ending its stop.
//
// SIGCONT and a second SIGSTOP cannot do that: the second stop would undo a SIGCONT that the user sent just
// before it. So the bus, or on another machine its launcher, steps the process on as a debugger does. The
// stop stays in force meanwhile, and the kernel puts the process back into it unless a SIGCONT has come.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <vector>

namespace kestrel::link {

// For a node to call. Some kernels let only an ancestor trace a process, unless it names another.
void allow_stepping_by(pid_t bus);

class Stepper {
 public:
  // If it is this process's `child`, its end is left for the caller to wait for.
  explicit Stepper(pid_t pid, pid_t child = 0) : pid_(pid), child_(child) {}
  Stepper(const Stepper&) = delete;
  Stepper& operator=(const Stepper&) = delete;
  ~Stepper() { release_threads(); }

  // Call it again and again: a thread halts at each signal, and a new one starts halted. Returns false if the
  // kernel does not let this process trace that one.
  bool keep_running();
  // For when it does not: SIGCONT now, and SIGSTOP at the end.
  void continue_by_signal();
  // The one or the other. Signals can lose a SIGCONT that comes meanwhile, so a short stop is just waited
  // for.
  void keep_running_after(std::chrono::nanoseconds waited);
  // Returns whether the process is stopped again.
  bool end();

 private:
  void release_threads();

  pid_t pid_;
  pid_t child_;
  bool signalled_ = false;
  std::vector<pid_t> threads_;  // those being traced
};

}  // namespace kestrel::link
