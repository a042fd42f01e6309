// For a while no read of a disk works, and no byte is harmed.
#include <gtest/gtest.h>

#include <utility>

#include "bad_sectors.hpp"
#include "disk/disk_log.hpp"

namespace kestrel::disk {
namespace {

constexpr int kSyncsPerSegment = 15;  // or a few less

// A log, and what the record is told that it holds.
class Watched {
 public:
  // False if the sync fails.
  bool append() {
    log->write(std::exchange(end, end + 10), std::vector(10, Entry::message(1, Buffer(8, 7))));
    log->note_safe({0, end});
    log->sync();
    return log->finish_sync();
  }

  std::shared_ptr<BadSectors> medium = std::make_shared<BadSectors>();
  RangeSet told;
  RangeSet listed;
  Position end = 0;
  Position dropped_unread = 0;
  std::unique_ptr<DiskLog> log =
      std::make_unique<DiskLog>(medium, LogOptions{.retain_entries = 100,
                                                   .segment_bytes = 2000,
                                                   .on_change = std::bind_front(&Watched::on_change, this)});

 private:
  void on_change(Change change, Range range) {
    if (change == Change::written) told.add(range);
    if (change == Change::listed) listed.add(range);
    if (change == Change::inventory) told = std::exchange(listed, {});
    if (change != Change::dropped) return;
    dropped_unread += range.end - log->retained_from();
    log->read_back(range, [&](Position first, std::span<const Entry> entries) {
      if (told.covers({first, first + entries.size()})) dropped_unread -= entries.size();
    });
  }
};

TEST(PassingErrors, NothingIsDroppedThatWasNotReadBack) {
  for (int before = 3 * kSyncsPerSegment; before < 4 * kSyncsPerSegment; ++before) {
    for (const int length : {1, 2 * kSyncsPerSegment}) {
      for (const bool fetched : {false, true}) {
        Watched disk;
        for (int sync = 0; sync < before; ++sync) disk.append();
        disk.medium->all_bad = true;
        Entry entry;
        if (fetched) {
          ASSERT_EQ(disk.log->read(disk.log->retained_from(), {&entry, 1}), 0);
        }
        for (int sync = 0; sync < length; ++sync) disk.append();
        disk.medium->all_bad = false;
        const Position spell_ended = disk.end;
        for (int sync = 0; sync < 3 * kSyncsPerSegment; ++sync) disk.append();
        EXPECT_GE(disk.log->retained_from(), spell_ended);
        EXPECT_EQ(disk.dropped_unread, 0) << before << ' ' << length << ' ' << fetched;
      }
    }
  }
}

TEST(PassingErrors, AllIsBackWithTheFirstSyncThatWorks) {
  for (int before = 3 * kSyncsPerSegment; before < 4 * kSyncsPerSegment; ++before) {
    Watched disk;
    for (int sync = 0; sync < before; ++sync) disk.append();
    disk.medium->all_bad = true;
    disk.log->scrub();
    ASSERT_FALSE(disk.append());
    ASSERT_FALSE(disk.told.covers({disk.log->retained_from(), disk.end}));
    disk.medium->all_bad = false;
    ASSERT_TRUE(disk.append());
    EXPECT_TRUE(disk.told.covers({disk.log->retained_from(), disk.end})) << before;
    EXPECT_EQ(disk.log->synced_below(disk.end).value_or(Range{}).first, disk.log->retained_from()) << before;
  }
}

}  // namespace
}  // namespace kestrel::disk
