#include "store/run_folder.hpp"

#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <string>

static thread_local std::vector<std::filesystem::path> synced;

// Stands in for the C library's.
extern "C" int fsync(int fd) {
  synced.push_back(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd)));
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace kestrel::store {
namespace {

TEST(RunFolder, ItsNameIsSyncedAndThoseOfTheFoldersMadeForIt) {
  const auto top = std::filesystem::canonical(testing::TempDir()) / ("kestrel-" + std::to_string(getpid()));
  claim_folder(top / "runs/first/", "run");
  EXPECT_THAT(synced, testing::IsSupersetOf({top / "runs", top, top.parent_path()}));
  std::filesystem::remove_all(top);
}

}  // namespace
}  // namespace kestrel::store
