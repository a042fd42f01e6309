#include "os/child.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

#include "os/file_lock.hpp"

namespace kestrel::os {
namespace {

int exit_status_of(const std::function<int()>& body) {
  const int status = Child("child", body).wait();
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

TEST(Child, ExitsWithWhatItsBodyReturnsOrWithTwoIfThatThrows) {
  EXPECT_EQ(exit_status_of([] { return 7; }), 7);
  EXPECT_EQ(exit_status_of([]() -> int { throw std::runtime_error("as the test asks"); }), 2);
}

TEST(Child, EndsWithItsObject) {
  const pid_t pid = Child("child", ::pause, Child::Group::own).pid();
  EXPECT_EQ(::waitpid(pid, nullptr, WNOHANG), -1);
}

TEST(Child, ALostStatusIsAnErrorAndNeverZero) {
  std::signal(SIGCHLD, SIG_IGN);
  EXPECT_THROW(exit_status_of([] { return 1; }), std::system_error);
  std::signal(SIGCHLD, SIG_DFL);
}

TEST(FileLock, KeepsOtherProcessesOutAndNamesItsHolder) {
  const std::string file = testing::TempDir() + "kestrel-lock-" + std::to_string(::getpid());
  FileLock ours(file);
  ASSERT_TRUE(ours.try_lock(Sharing::shared) && ours.try_lock_byte(3));
  EXPECT_EQ(exit_status_of([&] { return FileLock(file).try_lock(Sharing::alone); }), 0);
  EXPECT_EQ(exit_status_of([&] { return FileLock(file).try_lock(Sharing::shared); }), 1);
  EXPECT_EQ(exit_status_of([&] { return FileLock(file).try_lock_byte(3); }), 0);
  EXPECT_EQ(exit_status_of([&] { return FileLock(file).try_lock_byte(4); }), 1);
  EXPECT_EQ(exit_status_of([&] { return FileLock(file).holder_of_byte(3) == ::getppid(); }), 1);
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace kestrel::os
