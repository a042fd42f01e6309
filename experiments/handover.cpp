// What it costs to hand one core from a bus process to one of 48 node processes and back
// (journal/hand-over.md). It uses no Kestrel code, so it builds at any commit. It was added in 1225264.
//   g++ -O2 -std=c++20 experiments/handover.cpp -o handover && taskset -c 2 ./handover
#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <vector>

namespace {

constexpr int kNodes = 48;
constexpr int kTurns = 100'000;

enum class Way { socket, futex, futex_with_limit, bus_yields };

struct alignas(64) Bell {
  std::atomic<int> rung;

  void ring() {
    rung = 1;
    syscall(SYS_futex, &rung, FUTEX_WAKE, 1);
  }
  void await(const timespec* limit = nullptr) {
    while (rung.exchange(0) == 0) syscall(SYS_futex, &rung, FUTEX_WAIT, 0, limit);
  }
};

struct Shared {
  Bell bus;
  std::array<Bell, kNodes> nodes;
};

void bounce(int socket, bool first) {
  char byte = 0;
  if (first ? write(socket, &byte, 1) + read(socket, &byte, 1) != 2
            : read(socket, &byte, 1) + write(socket, &byte, 1) != 2) {
    _exit(1);
  }
}

[[noreturn]] void be_node(Way way, Shared& shared, int node, int socket) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (way == Way::socket) bounce(socket, false);
  for (;;) {
    shared.nodes[node].await();
    if (way == Way::bus_yields) {
      shared.bus.rung = 1;
    } else {
      shared.bus.ring();
    }
  }
}

void take_turn(Way way, Shared& shared, int node, int socket) {
  constexpr timespec kLimit{0, 5'000'000};
  if (way == Way::socket) return bounce(socket, true);
  shared.nodes[node].ring();
  if (way != Way::bus_yields) return shared.bus.await(way == Way::futex ? nullptr : &kLimit);
  while (shared.bus.rung.exchange(0) == 0) sched_yield();
}

double microseconds_a_turn(Way way) {
  auto& shared = *static_cast<Shared*>(
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::vector<pid_t> pids;
  std::vector<int> sockets;
  for (int node = 0; node < kNodes; ++node) {
    std::array<int, 2> pair{};
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data());
    pids.push_back(fork());
    if (pids.back() == 0) be_node(way, shared, node, pair[1]);
    close(pair[1]);
    sockets.push_back(pair[0]);
  }
  const auto began = std::chrono::steady_clock::now();
  for (int turn = 0; turn < kTurns; ++turn) take_turn(way, shared, turn % kNodes, sockets[turn % kNodes]);
  const std::chrono::duration<double, std::micro> taken = std::chrono::steady_clock::now() - began;
  for (const pid_t pid : pids) kill(pid, SIGKILL);
  for (const pid_t pid : pids) waitpid(pid, nullptr, 0);
  for (const int socket : sockets) close(socket);
  return taken.count() / kTurns;
}

}  // namespace

int main() {
  for (const int policy : {SCHED_OTHER, SCHED_BATCH}) {
    const sched_param priority{};
    sched_setscheduler(0, policy, &priority);
    std::printf("%s: socket %.2f, futex %.2f, futex with a time limit %.2f, bus yields %.2f us\n",
                policy == SCHED_BATCH ? "SCHED_BATCH" : "SCHED_OTHER", microseconds_a_turn(Way::socket),
                microseconds_a_turn(Way::futex), microseconds_a_turn(Way::futex_with_limit),
                microseconds_a_turn(Way::bus_yields));
  }
}
