// What a turn costs the kernel alone, and how much of that is the change of address space
// (journal/simulator-speed.md). It uses no Kestrel code.
//   g++ -O2 -std=c++20 -pthread experiments/bare_turns.cpp -o bare_turns && taskset -c 2 ./bare_turns
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <thread>
#include <vector>

namespace {

constexpr int kNodes = 48;
constexpr int kTurns = 60'000;
constexpr int kBatch = 2;
constexpr eventfd_t kStop = 2;

void ask_for_slices(std::uint64_t nanoseconds) {
  struct {  // the kernel's sched_attr
    std::uint32_t size = 48, policy = SCHED_BATCH;
    std::uint64_t flags = 0;
    std::uint32_t nice = 0, priority = 0;
    std::uint64_t runtime_ns = 0, deadline_ns = 0, period_ns = 0;
  } attributes{.runtime_ns = nanoseconds};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void be_node(int bell, std::atomic<int>* unanswered) {
  for (eventfd_t rings = 0; eventfd_read(bell, &rings) == 0 && rings != kStop;) --*unanswered;
}

double microseconds_a_turn(std::uint64_t slice_ns, bool threads) {
  ask_for_slices(slice_ns);
  auto* unanswered = static_cast<std::atomic<int>*>(
      mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::array<int, kNodes> bells{};
  std::vector<std::jthread> workers;
  for (int& bell : bells) {
    bell = eventfd(0, 0);
    if (threads) {
      workers.emplace_back(be_node, bell, unanswered);
    } else if (fork() == 0) {
      be_node(bell, unanswered);
      _exit(0);
    }
  }
  const auto began = std::chrono::steady_clock::now();
  for (int turn = 0; turn < kTurns;) {
    *unanswered = kBatch;
    for (int i = 0; i < kBatch; ++i) eventfd_write(bells[turn++ % kNodes], 1);
    while (*unanswered != 0) sched_yield();
  }
  const std::chrono::duration<double, std::micro> taken = std::chrono::steady_clock::now() - began;
  for (const int bell : bells) eventfd_write(bell, kStop);
  while (wait(nullptr) > 0) continue;
  return taken.count() / kTurns;
}

}  // namespace

int main() {
  const double processes = microseconds_a_turn(0, false);
  const double long_slices = microseconds_a_turn(100'000'000, false);
  const double threads = microseconds_a_turn(0, true);
  std::printf("processes %.2f, with slices of 100 ms %.2f, threads %.2f us\n", processes, long_slices,
              threads);
}
