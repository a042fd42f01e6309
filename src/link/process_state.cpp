#include "link/process_state.hpp"

#include <fmt/format.h>

#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace kestrel::link {
namespace {

constexpr unsigned long kExitingFlag = 4;  // the kernel's PF_EXITING

// The letter after the command's name, which may itself hold brackets. 'X' for any thread that is ending.
char letter_of(pid_t pid, pid_t thread) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/task/{}/stat", pid, thread)), line);
  const std::size_t name_end = line.rfind(") ");
  if (name_end == std::string::npos) return 'X';
  char letter = 0;
  long skipped = 0;
  unsigned long flags = 0;
  std::istringstream(line.substr(name_end + 2)) >> letter >> skipped >> skipped >> skipped >> skipped >>
      skipped >> flags;
  return letter == 'Z' || (flags & kExitingFlag) != 0 ? 'X' : letter;
}

// SIGKILL wakes a stopped process, which then looks as if it had been continued.
bool is_killed(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string word; status >> word;) {
    if (std::uint64_t pending = 0; word == "ShdPnd:" && status >> std::hex >> pending)
      return (pending >> (SIGKILL - 1) & 1) != 0;
  }
  return true;
}

}  // namespace

std::vector<pid_t> threads_of(pid_t pid) {
  std::vector<pid_t> threads;
  std::error_code gone;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), gone), end; task != end;
       task.increment(gone)) {
    threads.push_back(std::stoi(task->path().filename()));
  }
  return threads;
}

void TimeSpent::add(const ProcessState& state, std::chrono::milliseconds since_last_look) {
  if (state.activity > ProcessState::Activity::sleeping) return;
  if (first_ && state.activity == ProcessState::Activity::sleeping) slept_ += since_last_look;
  first_ = first_.value_or(state.processor_time);
  used_ = state.processor_time - *first_;
}

ProcessState state_of(pid_t pid) {
  using Activity = ProcessState::Activity;
  if (letter_of(pid, pid) == 'T') return {Activity::stopped};
  std::string letters;
  for (const pid_t thread : threads_of(pid)) letters += letter_of(pid, thread);
  std::erase(letters, 'X');
  if (letters.empty() || is_killed(pid)) return {Activity::gone};

  ProcessState state{letters.find_first_not_of('S') == std::string::npos ? Activity::sleeping
                                                                         : Activity::working};
  clockid_t clock = 0;
  timespec used{};
  if (::clock_getcpuclockid(pid, &clock) == 0) ::clock_gettime(clock, &used);
  state.processor_time =
      std::chrono::seconds(used.tv_sec) + std::chrono::milliseconds(used.tv_nsec / 1'000'000);
  return state;
}

}  // namespace kestrel::link
