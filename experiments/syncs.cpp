// What five disks' syncs add to a busy core, by the way in which they are made (journal/simulator-speed.md).
// It uses no Kestrel code. As in Kestrel-9, each disk is written three times for each sync, and has a sixth
// of the period to finish it.
//   g++ -O2 -std=c++20 experiments/syncs.cpp -o syncs && taskset -c 2 ./syncs DIR
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

namespace {

enum class Way { none, threads, started_threads, started_in_line, kernel_worker, direct };
constexpr std::array kNames{"no sync",
                            "a thread for each",
                            "writeback started first",
                            "the same, no thread",
                            "asynchronous fdatasync",
                            "asynchronous O_DIRECT"};
constexpr int kDisks = 5;
constexpr int kPeriods = 100;
constexpr std::size_t kPage = 4096;
constexpr std::size_t kBlock = 680;
alignas(kPage) std::array<char, kPage> bytes;

// About 0.3 ms.
void compute() {
  static volatile std::uint64_t state = 1;
  std::uint64_t value = state;
  for (int i = 0; i < 300'000; ++i) value = value * 6364136223846793005 + 1;
  state = value;
}

void set(std::atomic<int>& word, int value) {
  word = value;
  syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1);
}

void wait_while(std::atomic<int>& word, int value) {
  while (word == value) syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, value, nullptr);
}

void serve(std::atomic<int>& state, int fd) {
  std::array<std::uint64_t, 6> short_slices{48, 0, 0, 100'000};  // a sched_attr
  syscall(SYS_sched_setattr, 0, short_slices.data(), 0);
  for (wait_while(state, 0); state == 1; wait_while(state, 0)) {
    fdatasync(fd);
    set(state, 0);
  }
}

double period_us(Way way, const std::string& folder, aio_context_t context) {
  std::array<int, kDisks> fds{};
  std::array<std::atomic<int>, kDisks> states{};
  std::vector<std::jthread> threads;
  for (int disk = 0; disk < kDisks; ++disk) {
    const std::string path = folder + "/syncs.tmp";
    fds[disk] = open(path.c_str(), O_WRONLY | O_CREAT | (way == Way::direct ? O_DIRECT | O_DSYNC : 0), 0644);
    unlink(path.c_str());
    for (int page = 0; page < kPeriods; ++page) static_cast<void>(!write(fds[disk], bytes.data(), kPage));
    fsync(fds[disk]);
    threads.emplace_back(serve, std::ref(states[disk]), fds[disk]);
  }
  const bool threaded = way == Way::threads || way == Way::started_threads;
  const auto began = std::chrono::steady_clock::now();
  for (int period = 0; period < kPeriods; ++period) {
    for (int block = 0; block < 3; ++block) {
      for (int i = 0; i < (block == 0 ? 1 : 2); ++i) compute();
      for (int disk = 0; way != Way::direct && disk < kDisks; ++disk)
        static_cast<void>(!pwrite(fds[disk], bytes.data(), kBlock, (3 * period + block) * kBlock));
    }
    for (int disk = 0; disk < kDisks; ++disk) {
      if (way == Way::started_threads || way == Way::started_in_line)
        sync_file_range(fds[disk], 0, 0, SYNC_FILE_RANGE_WRITE);
      if (threaded) set(states[disk], 1);
      if (way < Way::kernel_worker) continue;
      iocb request{.aio_lio_opcode = IOCB_CMD_FDSYNC, .aio_fildes = static_cast<__u32>(fds[disk])};
      if (way == Way::direct) {
        request.aio_lio_opcode = IOCB_CMD_PWRITE;
        request.aio_buf = reinterpret_cast<__u64>(bytes.data());
        request.aio_nbytes = kPage;
        request.aio_offset = static_cast<__s64>(period / 2 * kPage);
      }
      iocb* list = &request;
      if (syscall(SYS_io_submit, context, 1, &list) != 1) return 0;
    }
    compute();
    for (int disk = 0; disk < kDisks; ++disk) {
      io_event done{};
      if (threaded) wait_while(states[disk], 1);
      if (way == Way::started_in_line) fdatasync(fds[disk]);
      if (way >= Way::kernel_worker) syscall(SYS_io_getevents, context, 1, 1, &done, nullptr);
    }
  }
  const std::chrono::duration<double, std::micro> taken = std::chrono::steady_clock::now() - began;
  for (std::atomic<int>& state : states) set(state, 2);
  for (const int fd : fds) close(fd);
  return taken.count() / kPeriods;
}

}  // namespace

int main(int argc, char** argv) {
  aio_context_t context = 0;
  if (argc != 2 || syscall(SYS_io_setup, kDisks, &context) != 0) return 2;
  std::array<std::array<double, 9>, kNames.size()> times{};
  for (std::size_t round = 0; round < times[0].size(); ++round) {
    for (std::size_t way = 0; way < kNames.size(); ++way)
      times[way][round] = period_us(static_cast<Way>(way), argv[1], context);
  }
  for (std::size_t way = 0; way < kNames.size(); ++way) {
    std::ranges::sort(times[way]);
    std::printf("%-26s period %5.0f us, %4.0f us a sync\n", kNames[way], times[way][4],
                (times[way][4] - times[0][4]) / kDisks);
  }
}
