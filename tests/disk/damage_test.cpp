// Damage that the log must find by itself, and reads that fail.
#include <gmock/gmock.h>

#include <fstream>

#include "bad_sectors.hpp"
#include "disk/disk_log.hpp"

namespace kestrel::disk {
namespace {

const LogOptions kSmall{.segment_bytes = 2000};

bool sync_now(DiskLog& log) {
  log.sync();
  return log.finish_sync();
}

// In blocks of 20 entries and 240 bytes.
void grow(DiskLog& log, Position first, Position end) {
  for (; first < end; first += 20) {
    log.write(first, std::vector(20, Entry::message(1, Buffer(8, 7))));
    ASSERT_TRUE(sync_now(log));
  }
}

Position count_held(const DiskLog& log) {
  Position count = 0;
  for (auto held = log.held_from(0); held; held = log.held_from(held->end)) count += held->end - held->first;
  return count;
}

Position count_reopened(const std::shared_ptr<Medium>& medium) {
  return count_held(DiskLog(medium, {.read_only = true}));
}

void spoil(Medium& medium, SegmentId segment, std::size_t offset) {
  ASSERT_TRUE(medium.write(segment, offset, Buffer(4, 0xAA)));
}

TEST(Scrub, FindsDamageInTheNewestSegment) {
  const auto medium = memory_medium();
  DiskLog log(medium);
  grow(log, 0, 100);
  spoil(*medium, 0, 300);
  for (int i = 0; i < 128; ++i) sync_now(log);
  EXPECT_EQ(count_held(log), 80);
  spoil(*medium, 0, 900);
  log.scrub();
  EXPECT_EQ(count_held(log), 60);
}

TEST(Scrub, NoticesASoundSegmentOfTheSameSizeInPlaceOfItsOwn) {
  const auto medium = memory_medium();
  const auto other_medium = memory_medium();
  DiskLog log(medium);
  DiskLog other(other_medium);
  grow(log, 1000, 1100);
  grow(other, 2000, 2100);
  ASSERT_EQ(medium->size(0), other_medium->size(0));
  ASSERT_TRUE(medium->write(0, 0, other_medium->read(0, 0, medium->size(0))));
  log.scrub();
  EXPECT_EQ(log.held_from(0).value().first, 2000);
}

TEST(Scrub, ChecksAShortLogAfterEverySync) {
  const auto medium = memory_medium();
  DiskLog log(medium);
  grow(log, 0, 100);
  spoil(*medium, 0, 300);
  sync_now(log);
  EXPECT_EQ(count_held(log), 80);
}

// A new segment for every five scrubs.
TEST(Scrub, ComesBackToEverySegmentOfALogThatKeepsGrowing) {
  const auto medium = memory_medium();
  DiskLog log(medium, kSmall);
  Position end = 0;
  const auto grow_to = [&](std::size_t segments) {
    for (; medium->segments().size() < segments; end += 20) {
      grow(log, end, end + 20);
      for (int i = 0; i < 70; ++i) sync_now(log);
    }
  };
  grow_to(41);
  for (SegmentId segment = 0; segment < 40; ++segment) spoil(*medium, segment, 300);
  grow_to(61);
  EXPECT_EQ(count_held(log), end - 40 * Position{20});
}

TEST(Scrub, GoesOnWhileTheDiskIsFull) {
  const auto medium = memory_medium();
  DiskLog log(medium, kSmall);
  grow(log, 0, 400);
  spoil(*medium, 0, 300);
  log.inject(DiskFault::full);
  for (int i = 0; i < 3 * 128; ++i) ASSERT_FALSE(sync_now(log));
  EXPECT_EQ(count_held(log), 380);
}

struct Files : testing::Test {
  ~Files() override { std::filesystem::remove_all(run); }

  std::filesystem::path run =
      std::filesystem::path(testing::TempDir()) / ("kestrel-damage-" + std::to_string(getpid()));
  std::filesystem::path folder = disk_folder(run, 0);
  std::filesystem::path first = folder / "00000000.klog";
};

TEST_F(Files, OneThatIsDeletedReplacedOrCutFailsTheSyncAndIsWrittenAgain) {
  const std::array<std::function<void()>, 4> mishaps{[&] { std::filesystem::remove(first); },
                                                     [&] { std::filesystem::remove_all(folder); },
                                                     [&] { std::filesystem::resize_file(first, 0); },
                                                     [&] {
                                                       std::filesystem::rename(first, run / "moved");
                                                       std::ofstream{first} << std::string(1U << 16, 'x');
                                                     }};
  for (const auto& mishap : mishaps) {
    std::filesystem::remove_all(run);
    DiskLog log(file_medium(folder));
    log.write_era(5);
    grow(log, 0, 100);
    mishap();
    log.write(100, std::array{Entry::view(1)});
    EXPECT_FALSE(sync_now(log));
    EXPECT_FALSE(log.synced_below(101));
    EXPECT_TRUE(sync_now(log));
    grow(log, 0, 100);
    EXPECT_EQ(count_reopened(file_medium(folder)), 101);
    EXPECT_EQ(DiskLog(file_medium(folder), {.read_only = true}).era(), 5);
  }
}

TEST_F(Files, EverySealedOneThatIsDeletedIsMissedAtOnce) {
  DiskLog log(file_medium(folder), kSmall);
  grow(log, 0, 1000);
  for (const char* name : {"00000000.klog", "00000002.klog", "00000003.klog"})
    std::filesystem::remove(folder / name);
  log.scrub();
  EXPECT_EQ(count_held(log), count_reopened(file_medium(folder)));
  EXPECT_LT(count_held(log), 500);
}

TEST_F(Files, AMessageThatEndsLikeTheEndMarkIsKept) {
  constexpr std::uint64_t kFileBytes = 1U << 16;
  for (const std::size_t zeros : {0, 5}) {
    Buffer bytes(16 + zeros);
    std::ranges::copy(std::bit_cast<can::Bytes>(kFileBytes - bytes.size()), bytes.begin());
    std::ranges::copy(std::string_view("KLOG END"), &bytes[8]);
    disk::Run last;
    last.add(Entry::message(1, bytes));
    Buffer file(kFileBytes - 43 - bytes.size());
    append_run(file, file.size(), {}, last);
    ASSERT_EQ(file.size(), kFileBytes);
    std::filesystem::create_directories(folder);
    std::ofstream(first) << std::string(file.begin(), file.end());
    {
      DiskLog log(file_medium(folder));
      grow(log, 20, 40);
    }
    EXPECT_EQ(count_reopened(file_medium(folder)), 21);
  }
}

TEST(SegmentNumbers, AStrayFileWithTheLastIsPassedOver) {
  const auto medium = memory_medium();
  DiskLog before(medium, kSmall);
  grow(before, 0, 100);
  ASSERT_TRUE(medium->write(0xFFFF'FFFF, 0, Buffer(3000, 1)));
  DiskLog log(medium, kSmall);
  grow(log, 100, 600);
  EXPECT_EQ(count_reopened(medium), 600);
}

TEST(SegmentNumbers, ALogThatHasUsedTheLastIsFull) {
  const auto medium = memory_medium();
  DiskLog before(medium, kSmall);
  grow(before, 0, 100);
  Buffer stamps;
  while (stamps.size() < 3000) append_run(stamps, stamps.size(), {.era = 1}, {});
  ASSERT_TRUE(medium->write(0xFFFF'FFFF, 0, stamps));
  DiskLog log(medium, kSmall);
  log.write(100, std::array{Entry::view(1)});
  EXPECT_FALSE(sync_now(log));
  EXPECT_EQ(count_reopened(medium), 100);
}

struct ReadErrors : testing::Test {
  void write_log(Position end, const LogOptions& options = {}) {
    DiskLog log(medium, options);
    log.write_era(5);
    grow(log, 0, end);
  }

  std::shared_ptr<BadSectors> medium = std::make_shared<BadSectors>();
};

TEST_F(ReadErrors, ABadSectorCostsOnlyItsBlocksAndOnlyWhileItLasts) {
  write_log(2000);
  medium->bad = {5000, 5001};
  DiskLog log(medium);
  EXPECT_FALSE(log.blank());
  EXPECT_TRUE(log.may_hold_more());
  EXPECT_THAT(count_held(log), testing::AllOf(testing::Ge(1620), testing::Lt(2000)));
  grow(log, 2000, 2020);
  medium->bad = {};
  log.scrub();
  EXPECT_EQ(count_held(log), 2020);
  EXPECT_FALSE(log.may_hold_more());
}

TEST_F(ReadErrors, ADiskWhoseEndCannotBeReadIsNotWrittenUntilAGroupExistsWithoutIt) {
  write_log(100);
  const Buffer before = medium->sound->read(0, 0, SIZE_MAX);
  medium->bad = {0, 1};
  DiskLog log(medium);
  log.write_era(1);
  for (const Range bad : {medium->bad, Range{}}) {
    medium->bad = bad;
    for (int i = 0; i < 40; ++i) ASSERT_FALSE(sync_now(log));
    EXPECT_TRUE(log.blank());
    EXPECT_EQ(medium->sound->read(0, 0, SIZE_MAX), before);
  }
  log.write(100, std::array{Entry::view(1)});
  for (int i = 0; i < 16; ++i) sync_now(log);
  EXPECT_TRUE(sync_now(log));
  EXPECT_EQ(log.era(), 5);
  EXPECT_EQ(count_reopened(medium), 101);
}

TEST_F(ReadErrors, RetentionKeepsASegmentThatItCannotRead) {
  write_log(1000, kSmall);
  medium->bad_segment = 4;
  medium->bad = {0, 4000};
  DiskLog log(medium, {.retain_entries = 900, .segment_bytes = 2000});
  log.note_safe({0, protocol::kClosedByAll});
  grow(log, 1000, 1400);
  ASSERT_GT(log.retained_from(), 0);
  EXPECT_EQ(count_reopened(medium->sound), 1400 - log.retained_from());
}

TEST(Scrub, ADiskThatGivesNothingBackFailsItsSyncs) {
  const auto medium = std::make_shared<BadSectors>();
  DiskLog log(medium);
  grow(log, 0, 100);
  medium->bad = {0, 1U << 20};
  log.scrub();
  log.write(100, std::vector(20, Entry::message(1, Buffer(8, 7))));
  EXPECT_FALSE(sync_now(log));
  EXPECT_FALSE(log.synced_below(120));
  medium->bad = {};
  EXPECT_TRUE(sync_now(log));
  EXPECT_EQ(count_reopened(medium), 120);
}

}  // namespace
}  // namespace kestrel::disk
