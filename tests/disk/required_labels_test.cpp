#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "disk/medium.hpp"

namespace kestrel::disk {
namespace {

TEST(RequiredLabels, NoSegmentIsBegunInAFolderThatHasJustLostItsMark) {
  const std::filesystem::path folder = testing::TempDir() + "required-labels-" + std::to_string(::getpid());
  const std::array<std::uint8_t, 8> bytes{1};
  const auto medium = file_medium(folder, Labels::required);
  EXPECT_FALSE(medium->write(0, 0, bytes));
  EXPECT_TRUE(medium->segments().empty());

  std::ofstream(folder / kMarkFile) << "mark\n";
  EXPECT_TRUE(medium->write(0, 0, bytes));
  EXPECT_TRUE(exists(label_of(segment_file(folder, 0))));
  remove_all(folder);
}

}  // namespace
}  // namespace kestrel::disk
