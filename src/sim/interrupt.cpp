#include "sim/interrupt.hpp"

#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <csignal>

namespace kestrel::sim {
namespace {

// Children get it twice from a terminal, so what a parent passes on is a signal of its own that never
// escalates.
constexpr int kWindUp = SIGUSR1;

volatile std::sig_atomic_t asked = 0;
// `timeout` sends its one signal twice, to its child and then to the whole group.
constexpr std::chrono::milliseconds kSameRequest{100};
using Instant = std::chrono::steady_clock::time_point;
std::atomic<Instant> first_signalled{};
std::span<const pid_t> told;

void on_signal(int signal) {
  const int saved = errno;
  // A hangup comes from both the terminal and its shell, and is nobody's second request.
  if (signal != kWindUp && signal != SIGHUP) {
    const Instant now = Instant::clock::now();
    Instant first{};
    if (!first_signalled.compare_exchange_strong(first, now) &&
        (signal == SIGINT || now - first > kSameRequest)) {
      std::signal(signal, SIG_DFL);
      std::raise(signal);
    }
  }
  asked = 1;
  for (const pid_t child : told) {
    if (child != 0) ::kill(child, kWindUp);
  }
  errno = saved;
}

}  // namespace

void catch_interrupts(std::span<const pid_t> children) {
  told = children;
  for (const int signal : {SIGINT, SIGTERM, kWindUp}) std::signal(signal, on_signal);
  struct sigaction hangup {};
  ::sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler != SIG_IGN) std::signal(SIGHUP, on_signal);  // not under nohup
}

bool interrupted() { return asked != 0; }

}  // namespace kestrel::sim
