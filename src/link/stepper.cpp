#include "link/stepper.hpp"

#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "link/process_state.hpp"

namespace kestrel::link {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::microseconds kPollPeriod = 100us;
// A thread on its way back into a stop runs none of its own code, so it uses far less than this.
constexpr std::chrono::milliseconds kProofOfRunning = 10ms;

enum class Found : std::uint8_t { running, halted, gone };

// If the thread has halted, sends it on with `request`, and with the signal that it was about to take.
Found send_on(pid_t thread, decltype(PTRACE_CONT) request, pid_t child) {
  siginfo_t change{};
  if (::waitid(P_PID, thread, &change, WEXITED | WNOHANG | WNOWAIT | __WALL) < 0) return Found::gone;
  if (change.si_pid == 0) return Found::running;
  if (change.si_code != CLD_TRAPPED) {
    if (thread != child) ::waitpid(thread, nullptr, WNOHANG | __WALL);
    return Found::gone;
  }
  const long signal = change.si_status >> 8 == PTRACE_EVENT_STOP ? 0 : change.si_status & 0xFF;
  // That fails if it has just been killed, and its parent is not told until its tracer has been.
  return ::ptrace(request, thread, nullptr, signal) == 0 ? Found::halted : Found::running;
}

}  // namespace

void allow_stepping_by(pid_t bus) { ::prctl(PR_SET_PTRACER, bus); }

bool Stepper::keep_running() {
  for (const pid_t thread : threads_of(pid_)) {
    if (std::ranges::count(threads_, thread) == 0 && ::ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) == 0)
      threads_.push_back(thread);
  }
  const bool traced = !threads_.empty();
  std::erase_if(threads_,
                [this](pid_t thread) { return send_on(thread, PTRACE_CONT, child_) == Found::gone; });
  return traced;
}

void Stepper::continue_by_signal() {
  signalled_ = true;
  ::kill(pid_, SIGCONT);
}

void Stepper::keep_running_after(std::chrono::nanoseconds waited) {
  if (!keep_running() && waited >= 1s && state_of(pid_).activity == ProcessState::Activity::stopped)
    continue_by_signal();
}

bool Stepper::end() {
  if (signalled_) ::kill(pid_, SIGSTOP);
  release_threads();
  const ProcessState first = state_of(pid_);
  ProcessState state = first;
  for (; state.activity == ProcessState::Activity::working &&
         state.processor_time - first.processor_time < kProofOfRunning;
       state = state_of(pid_))
    std::this_thread::sleep_for(kPollPeriod);
  return state.activity == ProcessState::Activity::stopped;
}

void Stepper::release_threads() {
  for (const pid_t thread : threads_) ::ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
  while (!threads_.empty()) {
    std::this_thread::sleep_for(kPollPeriod);
    std::erase_if(threads_,
                  [this](pid_t thread) { return send_on(thread, PTRACE_DETACH, child_) != Found::running; });
  }
}

}  // namespace kestrel::link
