// A disk says how late it was written, and that is no part of what the stack sees.
#include <gtest/gtest.h>

#include "disk/disk_log.hpp"

namespace kestrel::disk {
namespace {

using namespace std::chrono_literals;

// Position n is written at n times this.
constexpr Nanos kPace = 130ms;

std::shared_ptr<Medium> dated_disk(Position entries, LogOptions options) {
  auto medium = memory_medium();
  Position next = 0;
  options.clock = [&] { return kPace * static_cast<int>(next); };
  DiskLog log(medium, options);
  log.note_safe({0, protocol::kClosedByAll});
  for (const Entry entry = Entry::message(1, Buffer(8, 7)); next < entries; ++next) {
    log.write(next, {&entry, 1});
    log.sync();
    EXPECT_TRUE(log.finish_sync());
  }
  return medium;
}

TEST(Date, ACopyThatIsCutAtAnyByteHasTheDateOfItsLastEntry) {
  const auto medium = dated_disk(60, {.segment_bytes = 150});
  for (auto segments = medium->segments(); !segments.empty(); segments = medium->segments()) {
    const DiskLog copy(medium, {.read_only = true});
    if (const auto held = copy.held_below(1000)) {
      ASSERT_GT(copy.date() + 1s, kPace * static_cast<int>(held->end - 1));
    }
    ASSERT_LE(copy.date(), 7s);
    const std::size_t size = medium->size(segments.back());
    size == 0 ? medium->remove(segments.back()) : medium->truncate(segments.back(), size - 1);
  }
}

TEST(Date, DoesNotCommissionADiskWhoseFirstSyncIsTornAtAnyByte) {
  const auto medium = memory_medium();
  {
    DiskLog log(medium, {.clock = [] { return Nanos{5s}; }});
    const Entry entry = Entry::message(1, Buffer(8, 7));
    log.close({3, 5});
    log.write(9, {&entry, 1});
    log.sync();
    ASSERT_TRUE(log.finish_sync());
  }
  for (std::size_t size = medium->size(0); size-- > 0;) {
    medium->truncate(0, size);
    EXPECT_TRUE(DiskLog(medium).blank()) << size;
  }
}

TEST(Date, IsNeitherHeldNorClosed) {
  const DiskLog log(dated_disk(60, {.segment_bytes = 500}));
  EXPECT_EQ(log.date(), 7s);
  EXPECT_FALSE(log.closed_from(0));
  EXPECT_FALSE(log.held_from(60));
  EXPECT_EQ(log.held_from(0).value().end, 60);
}

TEST(Date, KeepsNoSegmentPastTheRetentionLimit) {
  const auto medium = dated_disk(1000, {.retain_entries = 10, .segment_bytes = 500});
  EXPECT_LE(medium->segments().size(), 4);
  EXPECT_EQ(DiskLog(medium).date(), 129s);
}

}  // namespace
}  // namespace kestrel::disk
