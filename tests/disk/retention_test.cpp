// What a disk drops, and the closed ranges that it must not.
#include <gtest/gtest.h>

#include "disk/disk_log.hpp"

namespace kestrel::disk {
namespace {

const Entry kMessage = Entry::message(1, Buffer(8, 7));

void write_and_sync(DiskLog& log, Position first, const std::vector<Entry>& entries) {
  log.write(first, entries);
  log.sync();
  ASSERT_TRUE(log.finish_sync());
  log.note_safe({first, first + entries.size()});
}

// Of every ten positions two are views, in which node 1 goes and comes back. Each life writes 500.
void expect_kept(const LogOptions& options, Position positions) {
  const auto medium = memory_medium();
  std::vector<Entry> ten(10, kMessage);
  ten[0] = Entry::view(0b01);
  ten[1] = Entry::view(0b11);
  std::optional<DiskLog> log;
  for (Position end = 0; end < 8000; end += 10) {
    if (end % 500 == 0) log.emplace(medium, options);
    write_and_sync(*log, end, ten);
    ASSERT_GE(end + 10 - log->retained_from(), std::min(end, positions));
  }
  EXPECT_LE(8000 - log->retained_from(), positions + 200);
}

TEST(Retention, CountsNoViews) { expect_kept({.retain_entries = 800, .segment_bytes = 2000}, 998); }

TEST(Retention, AllowsForEachStartOfASender) {
  expect_kept({.retain_entries = 800, .retain_per_start = {3, 4}, .segment_bytes = 2000}, 1980);
}

TEST(Closing, CountsOnceSyncedAndOutlastsSealingAndRestarts) {
  const auto medium = memory_medium();
  const LogOptions small{.segment_bytes = 500};
  DiskLog log(medium, small);
  write_and_sync(log, 0, {kMessage});
  log.close({1, 1000});
  EXPECT_TRUE(log.owes_sync());
  EXPECT_FALSE(log.closed_from(0));
  for (Position first = 1000; first < 2000; first += 20) {
    write_and_sync(log, first, std::vector(20, kMessage));
    for (const auto closed : {log.closed_from(0), DiskLog(medium, small).closed_from(0)}) {
      ASSERT_TRUE(closed);
      EXPECT_EQ(closed->first, 1);
      EXPECT_EQ(closed->end, 1000);
    }
  }
  EXPECT_FALSE(log.owes_sync());
  EXPECT_GT(medium->segments().size(), 10);
}

TEST(Closing, ByAllIsDroppedWithItsPositions) {
  const auto medium = memory_medium();
  DiskLog log(medium, {.retain_entries = 100, .segment_bytes = 500});
  for (const Position base : {Position{0}, protocol::kClosedByAll}) log.close({base, base + 1000});
  for (Position first = 1000; first < 2000; first += 20)
    write_and_sync(log, first, std::vector(20, kMessage));
  EXPECT_FALSE(DiskLog(medium).closed_from(0));
}

TEST(Closing, ByAllOutlastsTheEntriesOfItsSegment) {
  const auto medium = memory_medium();
  DiskLog log(medium, {.retain_entries = 100, .segment_bytes = 500});
  log.close({protocol::kClosedByAll + 5000, protocol::kClosedByAll + 6000});
  for (Position first = 1000; first < 2000; first += 20)
    write_and_sync(log, first, std::vector(20, kMessage));
  ASSERT_GT(log.retained_from(), 1500);
  EXPECT_TRUE(DiskLog(medium).closed_from(protocol::kClosedByAll));
}

}  // namespace
}  // namespace kestrel::disk
