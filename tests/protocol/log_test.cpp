// What the disks announce, and what a sender is told because of it.
#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

using Accept = LogBench;
using Excluded = LogBench;
using EndedEra = LogBench;
using RecordedEra = LogBench;

TEST_F(Accept, WaitsForTheSecondDiskWhenOneMayBeLost) {
  for (const NodeId id : {1, 2}) node(id).store->inject(disk::DiskFault::failing_sync);
  const Position position = send(7);
  run(500ms);
  EXPECT_EQ(outcome(7), Outcome::open);
  node(1).store->inject(disk::DiskFault::none);
  run(50ms);
  EXPECT_EQ(outcome(7), Outcome::accepted);
  EXPECT_EQ(sensor().accepted_at[7], position);
}

TEST_F(Accept, IsInTimeWhileAComputerIsAwayAndOnlyOnceTwoDisksHaveSynced) {
  set_view(0b110);
  for (Serial serial = 0; serial < 200; ++serial) {
    send(serial);
    run(1ms);
    ASSERT_TRUE(serial < 50 || outcome(serial - 50) == Outcome::accepted) << serial;
    if (sensor().accepted_at.empty()) continue;
    for (const NodeId id : {1, 2})
      ASSERT_GT(node(id).store->synced_below(end)->end, sensor().accepted_at.rbegin()->second);
  }
}

TEST(Rush, BeginsASyncBesideTheOneUnderWayOnlyOnADiskThatCan) {
  for (const bool overlaps : {false, true}) {
    Station station(0, disk::memory_medium(), {.overlaps_syncs = overlaps});
    station.journal.start();
    const Entry entry = Entry::view(1);
    for (const Position position : {0, 1}) {
      station.store->write(position, {&entry, 1});
      station.journal.rush();
      station.journal.poll(2);
    }
    EXPECT_EQ(station.store->syncs_under_way(), overlaps ? 2 : 1);
  }
}

TEST_F(Accept, CostsTheBusAtMostOneAnnouncementAPeriodFromEachDisk) {
  for (Serial serial = 0; serial < 500; ++serial) {
    send(serial);
    run(1ms);
  }
  EXPECT_EQ(outcome(400), Outcome::accepted);
  EXPECT_LE(std::ssize(announcements), 3 * (500ms / plan().timing.announce + 1));
}

TEST_F(Accept, WaitsForWhatWasOrderedBeforeSinceNoDiskAnnouncesBeyondAHole) {
  run(50ms);
  const Position hole = order(kMode, 0b001);
  send(0);
  run(1s);
  EXPECT_EQ(outcome(0), Outcome::open);
  copy({hole, hole + 1}, 0b010);
  run(50ms);
  EXPECT_EQ(outcome(0), Outcome::accepted);
}

TEST_F(Accept, CountsADiskWhoseHolesAreAllSafeAlready) {
  order(kMode, 0b011);
  run(50ms);
  set_view(0b110);
  send(0);
  run(50ms);
  EXPECT_EQ(outcome(0), Outcome::accepted);
}

TEST_F(Accept, ComesForAMessageBelowAHoleThatNoDiskCanFill) {
  send(0);
  order(kMode, 0);
  send(1);
  run(1s);
  EXPECT_EQ(outcome(0), Outcome::accepted);
  EXPECT_EQ(outcome(1), Outcome::open);
}

TEST_F(Accept, IsNotMisledByOldOrDamagedAnnouncements) {
  run(100ms);
  ASSERT_FALSE(announcements.empty());
  const auto babble = [&](Serial serial) {
    send(serial, 0);
    for (const can::Frame& old : announcements) {
      const auto hear = [&](std::uint64_t flips) {
        sensor().frontier.on_announcement(plan().use_of(old).owner,
                                          frame_of(old.id, old.dlc, word_of(old) ^ flips), end);
      };
      hear(0);
      for (int bit = 0; bit < 8 * old.dlc; ++bit) hear(std::uint64_t{1} << bit);
    }
    sensor().fetcher.accept_safe();
    EXPECT_EQ(outcome(serial), Outcome::open);
  };
  babble(0);
  end = Position{1} << (kAnnouncement.value_bits - 1);  // where their positions come round again
  babble(1);
  begin_era();
  babble(2);
}

TEST_F(Excluded, FindsOutEachOfTwoSpells) {
  std::vector<Position> positions;
  for (const Serial first : {0, 2}) {
    launch(first);
    launch(first + 1);
    lose_log();
    positions.push_back(order(message(kSample, first)));
    order(Entry::view(kComputers));
    order(Entry::view(0b1111));
  }
  sensor().removed = true;
  run(200ms);
  for (const Serial first : {0, 2}) {
    EXPECT_EQ(outcome(first), Outcome::accepted);
    EXPECT_EQ(sensor().accepted_at[first], positions[first / 2]);
    EXPECT_EQ(outcome(first + 1), Outcome::refused);
  }
}

TEST_F(Excluded, DoesNotGiveUpWhileTheDisksThatHaveItAreOutOfReach) {
  launch(0);
  lose_log();
  order(message(kSample, 0), 0b110);
  order(Entry::view(kComputers));
  sensor().removed = true;
  set_view(0b001);
  run(2s);
  EXPECT_EQ(outcome(0), Outcome::open);
  set_view(kComputers);
  run(200ms);
  EXPECT_EQ(outcome(0), Outcome::accepted);
}

TEST_F(Excluded, IsRefusedIfOtherBytesTookItsPlace) {
  launch(0);
  lose_log();
  order(message(kSample, 99));
  order(Entry::view(kComputers));
  sensor().removed = true;
  run(200ms);
  EXPECT_EQ(outcome(0), Outcome::refused);
}

// The sensor delivers its first message and misses its second. Its third is never ordered.
TEST_F(EndedEra, GivesItsOutcomesFromTheLog) {
  const Position first = send(0);
  launch(1);
  launch(2);
  lose_log();
  order(message(kSample, 1));
  begin_era();
  run(300ms);
  for (const Serial serial : {0, 1}) {
    EXPECT_EQ(outcome(serial), Outcome::accepted);
    EXPECT_EQ(sensor().accepted_at[serial], first + serial);
  }
  EXPECT_EQ(outcome(2), Outcome::unknown);
}

// As after a replay that began in that gap.
TEST_F(EndedEra, GivesItsOutcomesAlthoughOnlyPartOfTheGapBeforeItIsClosed) {
  begin_era();
  const Position first = end - 1;
  for (const NodeId id : {0, 1, 2}) {
    node(id).store->close({first - 40, first});
    node(id).store->sync();
    ASSERT_TRUE(node(id).store->finish_sync());
  }
  send(0);
  lose_log();
  begin_era();
  misses = [](NodeId id, const Page& /*page*/) { return id != kSensor; };  // so no more is closed
  run(300ms);
  EXPECT_EQ(outcome(0), Outcome::accepted);
}

TEST_F(EndedEra, LeavesUnknownADeliveryThatNoDiskHas) {
  run(50ms);
  send(0, 0);
  begin_era();
  run(150ms);
  EXPECT_EQ(outcome(0), Outcome::unknown);
}

// Nobody who replays the log could get as far as that message without passing over one that was delivered.
TEST_F(EndedEra, AcceptsNothingAboveAHoleHoweverManyErasFollow) {
  send(0);
  order(kMode, 0);
  send(1);
  for (int era = 0; era < 2; ++era) begin_era();
  run(1s);
  EXPECT_EQ(outcome(0), Outcome::accepted);
  EXPECT_EQ(outcome(1), Outcome::unknown);
}

TEST_F(EndedEra, AcceptsAMessageOnOneDiskOnlyOnceItIsCopied) {
  const Position position = send(0, 0b001);
  send(1);
  begin_era();
  run(1s);
  EXPECT_EQ(outcome(0), Outcome::open);
  EXPECT_EQ(outcome(1), Outcome::open);
  copy({position, position + 1}, 0b100);
  run(1s);
  EXPECT_EQ(outcome(0), Outcome::accepted);
  EXPECT_EQ(outcome(1), Outcome::accepted);
}

TEST_F(EndedEra, WaitsForAComputerThatMayBeRejoining) {
  send(0, 0b001);
  run(50ms);
  set_view(0b110);
  begin_era();
  run(150ms);
  EXPECT_EQ(outcome(0), Outcome::open);
  run(1s);
  EXPECT_EQ(outcome(0), Outcome::unknown);
}

TEST_F(RecordedEra, IsAboveAllThatADiskOfTheFirstReleaseMayHaveUsed) {
  {
    disk::DiskLog old(media[0] = disk::memory_medium());
    old.write_era(3);  // of 2^40 positions each
    old.sync();
    ASSERT_TRUE(old.finish_sync());
  }
  restart(0);
  EXPECT_GE(era_base(node(0).journal.era() + 1), Position{3} << 40);
}

TEST_F(RecordedEra, CountsOnlyOnceItIsSyncedAndOutlastsARestart) {
  run(50ms);
  node(0).store->inject(disk::DiskFault::failing_sync);
  node(0).journal.record_era(9);
  run(100ms);
  EXPECT_EQ(node(0).journal.synced_era(), 1);
  node(0).store->inject(disk::DiskFault::none);
  run(20ms);
  EXPECT_EQ(node(0).journal.synced_era(), 9);
  restart(0);
  EXPECT_EQ(node(0).journal.era(), 9);
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
