#include "link/process_state.hpp"

#include <fmt/format.h>

#include <ctime>
#include <filesystem>
#include <fstream>

namespace kestrel::link {
namespace {

// The letter after the command's name, which may itself hold brackets.
char letter_of(pid_t pid, pid_t thread) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/task/{}/stat", pid, thread)), line);
  const std::size_t name_end = line.rfind(") ");
  return name_end == std::string::npos ? 'X' : line[name_end + 2];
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

ProcessState state_of(pid_t pid) {
  using Activity = ProcessState::Activity;
  const char letter = letter_of(pid, pid);
  if (letter == 'T') return {Activity::stopped};
  if (letter == 'X' || letter == 'Z') return {Activity::gone};

  ProcessState state{Activity::sleeping};
  for (const pid_t thread : threads_of(pid)) {
    if (letter_of(pid, thread) != 'S') state.activity = Activity::working;
  }
  clockid_t clock = 0;
  timespec used{};
  if (::clock_getcpuclockid(pid, &clock) == 0) ::clock_gettime(clock, &used);
  state.processor_time =
      std::chrono::seconds(used.tv_sec) + std::chrono::milliseconds(used.tv_nsec / 1'000'000);
  return state;
}

}  // namespace kestrel::link
