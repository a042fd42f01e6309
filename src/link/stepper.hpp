// Lets a stopped process run for a moment without ending its stop.
//
// SIGCONT and a second SIGSTOP cannot do that: the second stop would undo a SIGCONT that the user sent just
// before it. So the bus steps the process on as a debugger does. The stop stays in force meanwhile, and the
// kernel puts the process back into it unless a SIGCONT has come.
#pragma once

#include <sys/types.h>

#include <vector>

namespace kestrel::link {

// For a node to call. Some kernels let only an ancestor trace a process, unless it names another.
void allow_stepping_by(pid_t bus);

class Stepper {
 public:
  explicit Stepper(pid_t pid) : pid_(pid) {}
  Stepper(const Stepper&) = delete;
  Stepper& operator=(const Stepper&) = delete;
  ~Stepper() { release_threads(); }

  // Call it again and again: a thread halts at each signal, and a new one starts halted. Returns false if the
  // kernel does not let this process trace that one.
  bool keep_running();
  // For when it does not: SIGCONT now, and SIGSTOP at the end.
  void continue_by_signal();
  // Returns whether the process is stopped again.
  bool end();

 private:
  void release_threads();

  pid_t pid_;
  bool signalled_ = false;
  std::vector<pid_t> threads_;  // those being traced
};

}  // namespace kestrel::link
