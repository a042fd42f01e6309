// A disk is a witness only by a mark of its own, and only while nothing on it is damaged.
#include <gtest/gtest.h>

#include "disk/disk_log.hpp"

namespace kestrel::disk {
namespace {

using protocol::WitnessMark;

constexpr WitnessMark kMark{.from = 3, .absent_until = 2, .quorums = 1};
constexpr Position kNoWitness = WitnessMark{}.from;

void append(DiskLog& log, Range range) {
  const Entry entry = Entry::message(1, Buffer(8, 7));
  for (Position position = range.first; position < range.end; ++position) {
    log.write(position, {&entry, 1});
    log.sync();
    EXPECT_TRUE(log.finish_sync());
  }
}

std::shared_ptr<Medium> marked_disk(Position entries,
                                    std::size_t segment_bytes = LogOptions{}.segment_bytes) {
  auto medium = memory_medium();
  DiskLog log(medium, {.segment_bytes = segment_bytes});
  log.write_era(1);
  log.write_witness_mark(kMark);
  EXPECT_EQ(log.witness_mark(true), WitnessMark{});
  append(log, {0, entries});
  EXPECT_EQ(log.witness_mark(true), kMark);
  return medium;
}

WitnessMark mark_of(const std::shared_ptr<Medium>& medium) { return DiskLog(medium).witness_mark(true); }

TEST(Mark, IsInEveryLogFile) { EXPECT_EQ(mark_of(marked_disk(50, 300)), kMark); }

TEST(Mark, OutlastsAWriteThatIsTornAtAnyByte) {
  const std::size_t whole = marked_disk(2)->size(0);
  for (std::size_t size = whole; size < marked_disk(3)->size(0); ++size) {
    const auto medium = marked_disk(3);
    medium->truncate(0, size);
    DiskLog log(medium);
    ASSERT_EQ(log.witness_mark(true), kMark) << size;
    append(log, {2, 4});
    ASSERT_EQ(mark_of(medium), kMark) << size;
  }
}

TEST(Mark, IsVoidAfterAFlipOfAnyByte) {
  for (std::size_t offset = 0; offset < marked_disk(3)->size(0); ++offset) {
    for (const std::uint8_t flip : {0x01, 0x80}) {
      const auto medium = marked_disk(3);
      Buffer byte = medium->read(0, offset, 1);
      byte[0] ^= flip;
      ASSERT_TRUE(medium->write(0, offset, byte));
      ASSERT_EQ(mark_of(medium).from, kNoWitness) << offset;
    }
  }
}

TEST(Mark, IsVoidOnceALogFileIsMissing) {
  const auto medium = marked_disk(50, 300);
  DiskLog log(medium);
  medium->remove(1);
  EXPECT_EQ(mark_of(medium).from, kNoWitness);
  log.scrub();
  EXPECT_EQ(log.witness_mark(false).from, kNoWitness);
}

TEST(Mark, IsVoidOnceAnEarlierReleaseHasUsedTheDisk) {
  const auto medium = marked_disk(3);
  Buffer stamp;
  append_run(stamp, medium->size(0), {.era = 1}, {});
  ASSERT_TRUE(medium->write(0, medium->size(0), stamp));
  EXPECT_EQ(mark_of(medium).from, kNoWitness);
}

TEST(Mark, OfANewDiskIsThatOfAWitnessOnlyIfThatIsCommissioned) {
  const auto medium = memory_medium();
  EXPECT_EQ(mark_of(medium).from, kNoWitness);
  commission(medium);
  EXPECT_EQ(mark_of(medium).from, 0);
}

}  // namespace
}  // namespace kestrel::disk
