#include "link/end_request.hpp"

#include <sys/wait.h>

#include <charconv>
#include <csignal>

namespace kestrel::link {
namespace {

SharedStamp noted_in;  // a signal may come after the run, too
std::array<struct sigaction, SIGTERM + 1> own_actions{};

void note_and_handle(int signal, siginfo_t* info, void* context) {
  if (info->si_pid != ::getpid()) noted_in->asked_to_end = signal;
  const struct sigaction& own = own_actions[signal];
  (own.sa_flags & SA_SIGINFO) != 0 ? own.sa_sigaction(signal, info, context) : own.sa_handler(signal);
}

bool is_orderly(int exit_status, int signal) {
  return signal != 0 && (exit_status == 0 || exit_status == 128 + signal);
}

}  // namespace

void note_end_requests(const SharedStamp& stamp) {
  if (!noted_in) noted_in = stamp;
  for (const int signal : {SIGTERM, SIGINT}) {
    struct sigaction action {};
    ::sigaction(signal, nullptr, &action);
    // Only the first, since a later one may call the one that it has replaced.
    if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN ||
        own_actions[signal].sa_handler != nullptr)
      continue;
    own_actions[signal] = action;
    action.sa_sigaction = note_and_handle;
    action.sa_flags |= SA_SIGINFO;
    ::sigaction(signal, &action, nullptr);
  }
}

bool note_if_answer(std::string_view thrown, Stamp& stamp) {
  constexpr std::string_view kExit = "SystemExit: ";
  if (!thrown.starts_with(kExit)) return false;
  const std::string_view given = thrown.substr(0, thrown.find('\n')).substr(kExit.size());
  int status = given.empty() || given == "None" || given == "<EMPTY MESSAGE>" ? 0 : 1;
  std::from_chars(given.begin(), given.end(), status);
  return stamp.ends_as_asked = is_orderly(status, stamp.asked_to_end);
}

int status_as_requested(int status, const Stamp& stamp) {
  const int signal = stamp.asked_to_end;
  return WIFEXITED(status) && (stamp.ends_as_asked || is_orderly(WEXITSTATUS(status), signal))
             ? W_EXITCODE(0, signal)
             : status;
}

}  // namespace kestrel::link
