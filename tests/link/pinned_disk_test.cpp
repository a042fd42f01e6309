#include "link/pinned_disk.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <thread>

namespace kestrel::link {
namespace {

namespace fs = std::filesystem;

// The disk in use, and another with the same mark. One look at the mark must not take the two for one.
class SwappedDisk : public testing::Test {
 protected:
  SwappedDisk() {
    for (const fs::path& folder : {used_, other_}) create_directories(folder);
    std::ofstream(used_ / disk::kMarkFile) << "mark\n";
    std::ofstream(disk::segment_file(other_, 0)) << "theirs";
  }
  ~SwappedDisk() override { remove_all(home_); }

  bool write() { return disk_.write(0, 0, std::array<std::uint8_t, 1>{1}); }
  void swap() {
    rename(used_, home_ / "aside");
    rename(other_, used_);
  }

  fs::path home_ = fs::path(testing::TempDir()) / ("swapped-disk-" + std::to_string(::getpid()));
  fs::path used_ = home_ / "used";
  fs::path other_ = home_ / "other";
  PinnedDisk disk_{used_};
};

TEST_F(SwappedDisk, IsNoticedIfTheMarkIsAHardLink) {
  create_hard_link(used_ / disk::kMarkFile, other_ / disk::kMarkFile);
  ASSERT_TRUE(write() && write());
  swap();
  EXPECT_FALSE(write());
}

TEST_F(SwappedDisk, IsNoticedIfTheMarkIsASymbolicLink) {
  rename(used_ / disk::kMarkFile, home_ / "mark");
  for (const fs::path& folder : {used_, other_}) create_symlink(home_ / "mark", folder / disk::kMarkFile);
  ASSERT_TRUE(write() && write());
  swap();
  EXPECT_FALSE(write());
}

TEST_F(SwappedDisk, IsNoticedIfTheMarkHasMovedWithIt) {
  ASSERT_TRUE(write() && write());
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // a file's times may be so coarse
  rename(used_ / disk::kMarkFile, other_ / disk::kMarkFile);
  swap();
  EXPECT_FALSE(write());
}

}  // namespace
}  // namespace kestrel::link
