#include "disk/disk_log.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <numeric>
#include <random>
#include <set>

#include "disk/agreed_log.hpp"
#include "disk/damage.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace kestrel::disk {
namespace {

using Positions = std::set<Position>;

constexpr Position kSecondEra = Position{1} << 40;
const LogOptions kSmallSegments{.retain_entries = {}, .segment_bytes = 2000};

// What the agreed order holds at each position.
Entry agreed(Position position) {
  const std::uint64_t bits = (position + 1) * 0x9E3779B97F4A7C15;
  if (position % 50 == 0) return Entry::view(bits);
  const auto size = static_cast<std::uint8_t>(position % 9);
  return {std::bit_cast<can::Bytes>(size == 0 ? 0 : bits >> (64 - 8 * size)),
          static_cast<StreamId>(position % 7 * 333), size};
}

bool is_agreed(const Entry& entry, Position position) {
  const Entry expected = agreed(position);
  return entry.data == expected.data && entry.stream == expected.stream && entry.size == expected.size;
}

void write(DiskLog& log, Position first, Position end) {
  std::vector<Entry> entries;
  for (Position position = first; position < end; ++position) entries.push_back(agreed(position));
  log.write(first, entries);
}

bool sync(DiskLog& log) {
  log.sync();
  return log.finish_sync();
}

void fill(DiskLog& log, Position first, Position end, Position step = 20) {
  for (; first < end; first += step) {
    write(log, first, std::min(first + step, end));
    ASSERT_TRUE(sync(log));
  }
}

// Every position that can be read, each checked.
Positions readable(DiskLog& log) {
  Positions found;
  std::array<Entry, 100> entries;
  for (auto range = log.held_from(0); range;) {
    const std::size_t count = log.read(range->first, entries);
    for (std::size_t i = 0; i < count; ++i) {
      EXPECT_TRUE(is_agreed(entries[i], range->first + i)) << range->first + i;
      found.insert(range->first + i);
    }
    range = log.held_from(range->first + count);
  }
  return found;
}

Positions reopened(const std::shared_ptr<Medium>& medium) {
  DiskLog log(medium);
  return readable(log);
}

Positions span_of(Position first, Position end) {
  Positions all;
  for (; first < end; ++first) all.insert(first);
  return all;
}

void invert(Medium& medium, SegmentId segment, std::size_t offset) {
  Buffer byte = medium.read(segment, offset, 1);
  byte.at(0) ^= 0xFF;
  ASSERT_TRUE(medium.write(segment, offset, byte));
}

std::filesystem::path scratch_folder() {
  const auto folder =
      std::filesystem::path(testing::TempDir()) / ("kestrel-disk-" + std::to_string(getpid()));
  std::filesystem::remove_all(folder);
  return folder;
}

TEST(DiskLog, ReadsSeeWritesAtOnceAndAKillLosesTheUnsynced) {
  const auto medium = memory_medium();
  DiskLog log(medium);
  fill(log, 0, 100);
  write(log, 100, 150);
  log.write_era(4);
  EXPECT_EQ(readable(log), span_of(0, 150));
  EXPECT_EQ(log.era(), 4);
  EXPECT_EQ(reopened(medium), span_of(0, 100));
  EXPECT_EQ(DiskLog(medium).era(), 0);
}

TEST(DiskLog, HeldRangesAreCutAtThePointAsked) {
  DiskLog log(memory_medium());
  write(log, kSecondEra, kSecondEra + 5);
  write(log, 10, 20);
  EXPECT_FALSE(log.held_below(10));
  EXPECT_EQ(log.held_below(15)->end, 15);
  EXPECT_EQ(log.held_below(kSecondEra)->end, 20);
  EXPECT_EQ(log.held_from(15)->first, 15);
  EXPECT_EQ(log.held_from(20)->first, kSecondEra);
  EXPECT_FALSE(log.held_from(kSecondEra + 5));
}

TEST(DiskLog, APositionAlreadyHeldKeepsItsEntry) {
  DiskLog log(memory_medium());
  write(log, 5, 6);
  const Entry other = Entry::view(1);
  log.write(5, {&other, 1});
  EXPECT_EQ(readable(log), span_of(5, 6));
}

TEST(DiskLog, ASyncCutByPowerIsLostOrTornOrComplete) {
  std::set<std::size_t> outcomes;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    const auto medium = memory_medium();
    DiskLog log(medium);
    fill(log, 0, 100);
    write(log, 100, 100 + 2 * kBlockEntries);
    log.sync();
    log.lose_power(seed);
    DiskLog next_life(medium);
    const std::size_t kept = readable(next_life).size();
    outcomes.insert(kept);
    fill(next_life, 1000, 1100);
    EXPECT_EQ(reopened(medium).size(), kept + 100);
  }
  EXPECT_EQ(outcomes, (std::set<std::size_t>{100, 100 + kBlockEntries, 100 + 2 * kBlockEntries}));
}

TEST(DiskLog, AFlippedByteAnywhereCostsOneBlockAndNeverTheEra) {
  const auto medium = memory_medium();
  DiskLog log(medium, {.retain_entries = {}, .segment_bytes = 400});
  log.write_era(1);
  fill(log, 0, 200);
  log.write_era(7);
  ASSERT_TRUE(sync(log));
  ASSERT_GT(medium->segments().size(), 4);
  for (const SegmentId segment : medium->segments()) {
    for (std::size_t offset = 0; offset < medium->size(segment); ++offset) {
      invert(*medium, segment, offset);
      DiskLog damaged(medium);
      ASSERT_EQ(damaged.era(), 7);
      ASSERT_GE(readable(damaged).size(), 180) << segment << ' ' << offset;
      invert(*medium, segment, offset);
    }
  }
}

TEST(DiskLog, AWipedDiskStaysBlankUntilAnEraIsWrittenAndANewOneIsNot) {
  const auto medium = memory_medium();
  commission(medium);
  EXPECT_FALSE(DiskLog(medium).blank());
  wipe(*medium);
  DiskLog log(medium);
  ASSERT_TRUE(sync(log));
  EXPECT_TRUE(DiskLog(medium).blank());
  fill(log, 0, 20);
  EXPECT_TRUE(DiskLog(medium).blank());
  log.write_era(3);
  EXPECT_FALSE(log.blank());
  ASSERT_TRUE(sync(log));
  EXPECT_FALSE(DiskLog(medium).blank());
}

TEST(DiskLog, ScrubbingTurnsOldDamageIntoAHoleThatCanBeRefilled) {
  const auto medium = memory_medium();
  DiskLog first_life(medium, kSmallSegments);
  fill(first_life, 0, 2000);
  invert(*medium, 0, 150);
  DiskLog log(medium, kSmallSegments);
  for (int i = 0; i < 2000; ++i) sync(log);
  EXPECT_EQ(log.held_from(0)->first, 20);
  fill(log, 0, 20);
  EXPECT_EQ(reopened(medium), span_of(0, 2000));
}

TEST(DiskLog, AnOldDiskHoldsAPrefixAndAnEmptyOneNothing) {
  const auto medium = memory_medium();
  DiskLog log(medium, kSmallSegments);
  fill(log, 0, 2000);
  roll_back(*medium, 1);
  const Positions old = reopened(medium);
  EXPECT_LT(old.size(), 2000);
  EXPECT_EQ(old, span_of(0, old.size()));
  wipe(*medium);
  EXPECT_TRUE(reopened(medium).empty());
}

TEST(DiskLog, RetentionDropsOnlyTheLowestPositionsAndIsRemembered) {
  const auto medium = memory_medium();
  DiskLog log(medium, {.retain_entries = 500, .segment_bytes = 2000});
  log.note_safe({0, protocol::kClosedByAll});
  fill(log, 0, 5000);
  EXPECT_GT(log.retained_from(), 4000);
  EXPECT_LE(log.retained_from(), 4500);
  EXPECT_LE(medium->segments().size(), 5);
  fill(log, 0, 100);
  EXPECT_EQ(reopened(medium), span_of(log.retained_from(), 5000));
}

TEST(DiskLog, KeepsMessagesOfEverySizeAfterTheWritersBytesAreGone) {
  const auto bytes_at = [](Position position) {
    Buffer bytes(position);
    std::iota(bytes.begin(), bytes.end(), static_cast<std::uint8_t>(position));
    return bytes;
  };
  const auto expect_whole = [&](DiskLog& log) {
    std::array<Entry, kMaxMessageBytes + 1> entries;
    ASSERT_EQ(log.read(0, entries), entries.size());
    for (Position position = 0; position < entries.size(); ++position)
      EXPECT_TRUE(std::ranges::equal(entries[position].bytes(), bytes_at(position))) << position;
  };
  const auto medium = memory_medium();
  DiskLog log(medium, kSmallSegments);
  for (Position position = 0; position <= kMaxMessageBytes; ++position) {
    log.write(position, std::array{Entry::message(7, bytes_at(position))});
    ASSERT_TRUE(position % 10 != 0 || sync(log));
  }
  expect_whole(log);
  ASSERT_TRUE(sync(log));
  DiskLog again(medium);
  expect_whole(again);
}

// So a release that knows only version 1 reads every disk that it could have written, and refuses the rest.
TEST(DiskLog, OnlyABlockWithALongMessageHasVersion2) {
  for (const auto [size, version] : {std::array{8, 1}, {9, 2}}) {
    disk::Run run;
    run.add(Entry::message(7, Buffer(size)));
    Buffer block;
    append_run(block, 0, {}, run);
    EXPECT_EQ(block[16], version);
  }
}

TEST(DiskLog, ALaterFormatIsRefusedAndNotTakenForDamage) {
  const auto medium = memory_medium();
  Buffer block;
  append_run(block, 0, {}, {});
  block[16] = kFormatVersion + 1;
  const auto sum = std::bit_cast<can::Bytes>(XXH3_64bits_withSeed(&block[16], block.size() - 16, 0));
  std::ranges::copy(sum, &block[8]);
  ASSERT_TRUE(medium->write(0, 0, block));
  EXPECT_THROW(DiskLog{medium}, VersionError);
}

TEST(DiskLog, ARealWriteErrorFailsTheSyncAndTheNextCoversItAgain) {
  const auto folder = scratch_folder();
  DiskLog log(file_medium(disk_folder(folder, 3)));
  fill(log, 0, 100, 100);
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{1500, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  write(log, 100, 1000);
  const bool synced = sync(log);
  setrlimit(RLIMIT_FSIZE, &usual);
  static_cast<void>(std::signal(SIGXFSZ, handler));
  EXPECT_FALSE(synced);
  EXPECT_EQ(reopened(disks_of_run(folder).at(0)), span_of(0, 100));
  EXPECT_TRUE(sync(log));
  EXPECT_EQ(reopened(disks_of_run(folder).at(0)), span_of(0, 1000));
  std::filesystem::remove_all(folder);
}

// Random writes, syncs, faults and kills, against a model that knows what must have survived.
void torture(const std::shared_ptr<Medium>& medium, std::uint64_t seed, int steps) {
  std::mt19937_64 random(seed);
  auto log = std::make_unique<DiskLog>(medium, kSmallSegments);
  Positions held;
  Positions in_flight;
  Positions durable;
  for (int step = 0; step < steps; ++step) {
    const auto action = random() % 20;
    if (action < 10) {
      const Position first = random() % 2 * kSecondEra + random() % 3000;
      const Position end = first + random() % 40;
      write(*log, first, end);
      held.merge(span_of(first, end));
    } else if (action < 19 && !log->syncing()) {
      log->inject(random() % 4 == 0 ? static_cast<DiskFault>(1 + random() % 2) : DiskFault::none);
      log->sync();
      in_flight = held;
    } else if (action < 19) {
      if (log->finish_sync()) durable = in_flight;
    } else {
      ASSERT_EQ(readable(*log), held);
      log->lose_power(random());
      log = std::make_unique<DiskLog>(medium, kSmallSegments);
      const Positions found = readable(*log);
      ASSERT_TRUE(std::ranges::includes(found, durable) && std::ranges::includes(held, found));
      held = durable = found;
    }
  }
  std::map<StreamId, Position> latest;
  for (const Position position : held) latest[agreed(position).stream] = position;
  for (const auto& [stream, position] : latest) EXPECT_EQ(log->latest(stream), position);
  EXPECT_FALSE(log->latest(1));
  log->lose_power(0);
}

TEST(DiskLog, KeepsWhatWasSyncedThroughRandomFaults) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) torture(memory_medium(), seed, 600);
}

TEST(DiskLog, FilesAndMemoryEndUpWithTheSameBytes) {
  const auto folder = scratch_folder();
  const auto files = file_medium(disk_folder(folder, 0));
  const auto memory = memory_medium();
  torture(files, 1, 600);
  torture(memory, 1, 600);
  ASSERT_EQ(files->segments(), memory->segments());
  for (const SegmentId id : files->segments())
    EXPECT_EQ(files->read(id, 0, 1 << 20), memory->read(id, 0, 1 << 20));
  std::filesystem::remove_all(folder);
}

TEST(AgreedLog, IsTheUnionOfTheDisksAndNamesAConflict) {
  const std::vector disks{memory_medium(), memory_medium(), memory_medium()};
  DiskLog a(disks[0]);
  DiskLog b(disks[1]);
  fill(a, 0, 600);
  fill(b, 500, 700);
  fill(b, kSecondEra, kSecondEra + 3);
  const Entry other = Entry::view(1);
  b.write(7, {&other, 1});
  sync(b);
  AgreedLog log(disks);
  Positions seen;
  while (const auto logged = log.next()) {
    const Position position = logged->position;
    EXPECT_TRUE(seen.empty() || position > *seen.rbegin());
    seen.insert(position);
    EXPECT_TRUE(is_agreed(logged->entry, position));
    EXPECT_EQ(logged->copies, position >= 500 && position < 600 ? 2 : 1);
    EXPECT_EQ(logged->conflict.has_value(), position == 7);
  }
  EXPECT_EQ(seen.size(), 703);
}

// Overwrites, splices and cuts. Half of the rounds mend the checksum, so that the parser sees the rubbish.
TEST(AgreedLog, FuzzedDisksNeverCrashOrHangTheReader) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 1500; ++round) {
    const auto medium = memory_medium();
    DiskLog log(medium, {.retain_entries = {}, .segment_bytes = 300});
    fill(log, 0, 240);
    const bool mend = round % 2 == 0;
    const auto segment = static_cast<SegmentId>(random() % medium->segments().size());
    Buffer bytes = medium->read(segment, 0, SIZE_MAX);
    std::vector<std::pair<std::size_t, std::size_t>> blocks;
    for (std::size_t at = 0; at < bytes.size(); at += blocks.back().second) {
      blocks.emplace_back(at, parse_block(std::span(bytes).subspan(at), at).value().size);
    }
    for (int hit = 0; hit < 6; ++hit) {
      const auto [at, size] = blocks[random() % blocks.size()];
      bytes[mend ? at + 18 + random() % (size - 18) : at + random() % size] =
          static_cast<std::uint8_t>(random());
      if (!mend) continue;
      const auto sum = std::bit_cast<can::Bytes>(XXH3_64bits_withSeed(&bytes[at + 16], size - 16, at));
      std::ranges::copy(sum, &bytes[at + 8]);
    }
    ASSERT_TRUE(medium->write(segment, 0, bytes));
    ASSERT_TRUE(mend ||
                medium->write(segment, random() % bytes.size(), std::span(bytes).first(random() % 64)));
    if (round % 3 == 0) medium->truncate(segment, random() % bytes.size());
    AgreedLog reader({medium});
    int count = 0;
    while (const auto logged = reader.next()) {
      ASSERT_LE(logged->entry.size, 8);
      ASSERT_TRUE(mend || is_agreed(logged->entry, logged->position));
      ASSERT_LT(++count, 1000);
    }
  }
}

}  // namespace
}  // namespace kestrel::disk
