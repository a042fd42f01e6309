// What a turn between 48 processes costs, bare and with some lines touched: each in a page of its own, or
// packed. Build it with g++ -O2 -std=c++20, and run it under taskset on one core of an x86-64.
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <vector>

constexpr int kNodes = 48;
constexpr int kTurns = 40'000;
constexpr int kRoom = 1 << 20;
constexpr int kPacked = 64;
constexpr int kApart = 4096 + 64;

struct Touch {
  bool code;
  int lines;
  long step;
};
struct Shared {
  std::atomic<int> unanswered;
  Touch touch;
};

char* map(int rights, int flags) {
  return static_cast<char*>(
      mmap(nullptr, kRoom, PROT_READ | PROT_WRITE | rights, flags | MAP_ANONYMOUS, -1, 0));
}

[[noreturn]] void serve(int bell, Shared& shared, char* returns) {
  const volatile char* zeros = map(0, MAP_PRIVATE | MAP_POPULATE);
  for (eventfd_t rings;; --shared.unanswered) {
    eventfd_read(bell, &rings);
    const Touch touch = shared.touch;
    for (long line = 0, at = 0; line < touch.lines; ++line, at += touch.step) {
      if (touch.code) {
        reinterpret_cast<void (*)()>(returns + at)();
      } else {
        at += zeros[at];  // so that each load waits for the last
      }
    }
  }
}

double processor_us(const std::vector<pid_t>& processes) {
  double sum = 0;
  for (const pid_t process : processes) {
    clockid_t clock;
    timespec time;
    clock_getcpuclockid(process, &clock);
    clock_gettime(clock, &time);
    sum += time.tv_sec * 1e6 + time.tv_nsec / 1e3;
  }
  return sum;
}

int main() {
  const sched_param normal{};
  sched_setscheduler(0, SCHED_BATCH, &normal);
  Shared& shared = *reinterpret_cast<Shared*>(map(0, MAP_SHARED));
  char* returns = static_cast<char*>(std::memset(map(PROT_EXEC, MAP_PRIVATE), 0xC3, kRoom));
  std::vector<int> bells;
  std::vector<pid_t> processes;
  while (bells.size() < kNodes) {
    bells.push_back(eventfd(0, 0));
    if (processes.emplace_back(fork()) == 0) serve(bells.back(), shared, returns);
  }
  processes.push_back(getpid());
  for (const Touch touch : {Touch{},
                            {false, 32, kApart},
                            {false, 32, kPacked},
                            {true, 32, kApart},
                            {true, 32, kPacked},
                            {false, 64, kApart},
                            {false, 64, kPacked}}) {
    shared.touch = touch;
    const double before = processor_us(processes);
    // Each batch has one of five busy nodes and one other, and then returns here: three switches.
    for (int turn = 0; turn < kTurns; turn += 2) {
      shared.unanswered = 2;
      for (const int node : {turn % 5, 5 + turn * 7 % (kNodes - 5)}) eventfd_write(bells[node], 1);
      while (shared.unanswered != 0) sched_yield();
    }
    std::printf("%d lines of %s, %ld bytes apart: %.2f us a turn\n", touch.lines,
                touch.code ? "code" : "data", touch.step, (processor_us(processes) - before) / kTurns);
  }
  processes.pop_back();
  for (const pid_t node : processes) kill(node, SIGKILL);
}
