#include "link/stepper.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "link/process_state.hpp"

namespace kestrel::link {
namespace {

// A stopped child with two busy threads, each of which counts in shared memory.
class StoppedProcess : public testing::Test {
 protected:
  using Counts = std::array<std::atomic<std::uint64_t>, 2>;

  void SetUp() override {
    counts_ = static_cast<Counts*>(
        ::mmap(nullptr, sizeof(Counts), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    pid_ = ::fork();
    ASSERT_GE(pid_, 0);
    if (pid_ == 0) {
      const auto count = [this](int thread) {
        for (;;) ++(*counts_)[thread];
      };
      const std::jthread second(count, 1);
      count(0);
    }
    await_progress([] {});
    ::kill(pid_, SIGSTOP);
    ASSERT_EQ(::waitpid(pid_, nullptr, WUNTRACED), pid_);
  }

  void TearDown() override {
    if (pid_ > 0 && ::waitpid(pid_, nullptr, WNOHANG) == 0) {
      ::kill(pid_, SIGKILL);
      ::waitpid(pid_, nullptr, 0);
    }
    ::munmap(counts_, sizeof(Counts));
  }

  void await_progress(const auto& meanwhile) {
    for (const auto& count : *counts_) {
      for (const std::uint64_t before = count; count == before; std::this_thread::yield()) meanwhile();
    }
  }

  void run(Stepper& stepper) {
    await_progress([&] { ASSERT_TRUE(stepper.keep_running()); });
  }

  Counts* counts_ = nullptr;
  pid_t pid_ = 0;
};

TEST_F(StoppedProcess, RunsInEveryThreadAndIsThenStoppedAgain) {
  Stepper stepper(pid_);
  run(stepper);
  EXPECT_TRUE(stepper.end());
  EXPECT_EQ(state_of(pid_).activity, ProcessState::Activity::stopped);
}

TEST_F(StoppedProcess, KeepsAContinuationThatCameAtTheLastMoment) {
  Stepper stepper(pid_);
  run(stepper);
  ::kill(pid_, SIGCONT);
  ASSERT_FALSE(stepper.end());
  await_progress([] {});
}

TEST_F(StoppedProcess, KeepsAStopThatFollowedAContinuation) {
  Stepper stepper(pid_);
  run(stepper);
  ::kill(pid_, SIGCONT);
  ::kill(pid_, SIGSTOP);
  EXPECT_TRUE(stepper.end());
}

TEST_F(StoppedProcess, MayBeKilledMeanwhile) {
  Stepper stepper(pid_);
  run(stepper);
  ::kill(pid_, SIGKILL);
  EXPECT_FALSE(stepper.end());
}

}  // namespace
}  // namespace kestrel::link
