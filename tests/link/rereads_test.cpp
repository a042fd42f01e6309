#include "link/rereads.hpp"

#include <gtest/gtest.h>

namespace kestrel::link {
namespace {

using namespace std::chrono_literals;

constexpr Rereads::Time kStart{1h};

TEST(Rereads, AnUnchangedSegmentIsReadOnceInEachPeriod) {
  Rereads rereads;
  EXPECT_TRUE(rereads.is_due(7, kStart));
  EXPECT_TRUE(rereads.is_due(8, kStart + 1s));
  EXPECT_FALSE(rereads.is_due(7, kStart + Rereads::kPeriod - 1s));
  EXPECT_TRUE(rereads.is_due(7, kStart + Rereads::kPeriod));
  EXPECT_FALSE(rereads.is_due(8, kStart + Rereads::kPeriod));
}

TEST(Rereads, AGrowingSegmentIsReadAFewTimesOverAndIsNeverMostlyUnread) {
  constexpr std::size_t kWrite = 1000;
  Rereads rereads;
  std::size_t read = 0;
  std::size_t read_up_to = 0;
  std::size_t size = 0;
  while (size < 1'000'000) {
    rereads.on_write(0, std::exchange(size, size + kWrite), kWrite);
    if (rereads.is_due(0, kStart)) read += read_up_to = size;
    ASSERT_GT(3 * read_up_to, 2 * size);
  }
  EXPECT_LE(read, 3 * size);
}

TEST(Rereads, TheLastBytesAreReadOnceItStopsGrowing) {
  Rereads rereads;
  rereads.on_write(0, 0, 100'000);
  EXPECT_TRUE(rereads.is_due(0, kStart));
  rereads.on_write(0, 100'000, 10);
  EXPECT_FALSE(rereads.is_due(0, kStart));
  EXPECT_TRUE(rereads.is_due(0, kStart));
  EXPECT_FALSE(rereads.is_due(0, kStart));
}

}  // namespace
}  // namespace kestrel::link
