#include "disk/worker.hpp"

#include <linux/futex.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace kestrel::disk {
namespace {

// Not std::atomic::wait, which spins and yields first: the other thread usually shares this core.
template <class Word>
void wait_while(std::atomic<Word>& word, Word value) {
  while (word.load() == value) ::syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, value, nullptr);
}

template <class Word>
void announce(std::atomic<Word>& word, Word value) {
  word.store(value);
  ::syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1);
}

// A thread with a shorter time slice cuts in when it wakes (Linux 6.12 on). Otherwise, on a busy core, the
// job would not even begin until its caller came to wait for it.
void ask_for_short_slices() {
  struct {  // the kernel's sched_attr
    std::uint32_t size = 48;
    std::uint32_t policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::int32_t nice = ::getpriority(PRIO_PROCESS, 0);
    std::uint32_t priority = 0;
    std::uint64_t runtime_ns = 100'000;
    std::uint64_t deadline_ns = 0;
    std::uint64_t period_ns = 0;
  } attributes;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

Worker::~Worker() {
  if (!thread_.joinable()) return;
  finish();
  announce(state_, State::closing);
  thread_.join();
}

void Worker::begin() {
  announce(state_, State::begun);
  if (!thread_.joinable()) thread_ = std::thread(&Worker::serve, this);
}

bool Worker::finish() {
  wait_while(state_, State::begun);
  return result_;
}

void Worker::serve() {
  ask_for_short_slices();
  for (wait_while(state_, State::idle); state_ != State::closing; wait_while(state_, State::idle)) {
    result_ = job_();
    announce(state_, State::idle);
  }
}

}  // namespace kestrel::disk
