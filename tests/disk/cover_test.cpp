// What a disk stands for below its retention limit.
#include <gmock/gmock.h>

#include "bad_sectors.hpp"
#include "disk/damage.hpp"
#include "disk/disk_log.hpp"

namespace kestrel::disk {
namespace {

using testing::Contains;
using testing::ElementsAre;

constexpr StreamId kBusy = 0;
constexpr StreamId kSetting = 1;
const Entry kLater = Entry::message(kSetting, Buffer(8, 9));

// The setting is at position 1.
class Cover : public testing::Test {
 protected:
  Cover() {
    reopen();
    add(kBusy);
    add(kSetting);
  }

  void reopen() { log.emplace(medium, LogOptions{.retain_entries = 20, .segment_bytes = 1000}); }
  void sync() {
    log->sync();
    log->finish_sync();
  }
  Position add(StreamId stream, bool safe = true) {
    log->write(end, std::array{Entry::message(stream, Buffer(8, 7))});
    sync();
    if (safe) log->note_safe({end, end + 1});
    return end++;
  }
  void fly(int entries, bool safe = true) {
    while (entries-- > 0) add(kBusy, safe);
  }
  void close_by_all(Range range) {
    for (const Position base : {Position{0}, protocol::kClosedByAll})
      log->close({base + range.first, base + range.end});
    sync();
  }
  bool covers(Position position) {
    return log->covered_from(position, true).value_or(Range{position + 1}).first == position;
  }
  bool covers_all() {
    const Range covered = log->covered_from(0, true).value_or(Range{});
    return covered.first == 0 && covered.end == log->retained_from();
  }
  bool gives(Position position) {
    Entry entry;
    return log->last_from(position, 2) == position && log->read(position, {&entry, 1}) == 1;
  }

  std::shared_ptr<BadSectors> medium = std::make_shared<BadSectors>();
  std::optional<DiskLog> log;
  Position end = 0;
};

TEST_F(Cover, TheLimitPassesNothingAboveTheFrontier) {
  fly(30);
  const Position frontier = end;
  fly(200, false);
  EXPECT_EQ(log->retained_from(), frontier);
  reopen();
  fly(200, false);
  EXPECT_EQ(log->retained_from(), frontier);
}

TEST_F(Cover, OutlastsRestartsAndTheLogAroundIt) {
  for (int life = 0; life < 20; ++life) {
    fly(37);
    reopen();
    log->note_safe({0, end});
    sync();
    EXPECT_TRUE(covers_all());
  }
  EXPECT_THAT(log->last_messages(), ElementsAre(1));
  EXPECT_TRUE(gives(1));
  EXPECT_LE(medium->segments().size(), 5);
}

TEST_F(Cover, ALimitThatIsTakenOverStandsForNothing) {
  log->retain_from(1000);
  sync();
  reopen();
  EXPECT_FALSE(covers(2));
  log->write_last({0, 501}, &kLater);
  log->write_last({501, 1000}, nullptr);
  EXPECT_FALSE(covers(500));
  sync();
  reopen();
  EXPECT_TRUE(covers_all());
  EXPECT_TRUE(gives(500));
  EXPECT_EQ(log->latest(kSetting), 500);
}

// As on an old disk.
TEST_F(Cover, AnEntryInAClosedHoleIsNoLastMessageAndHidesNone) {
  const Position lone = add(kSetting, false);
  close_by_all({lone, end = 1000});
  for (int entries = 0; entries < 200; ++entries) {
    add(kBusy);
    if (log->retained_from() > 1) ASSERT_TRUE(gives(1));
  }
  reopen();
  EXPECT_TRUE(covers_all());
  EXPECT_EQ(log->latest(kSetting), 1);
  EXPECT_THAT(log->last_messages(), ElementsAre(1));
}

TEST_F(Cover, AnEntryThatWasNeverSafeGivesWayToAnotherDisksWord) {
  const Position lone = add(kSetting, false);
  log->retain_from(end = 1000);
  EXPECT_FALSE(covers(lone));
  EXPECT_TRUE(log->has_unclaimed());
  fly(200);
  log->write_last({lone, 1000}, nullptr);
  sync();
  reopen();
  EXPECT_TRUE(covers_all());
  EXPECT_EQ(log->latest(kSetting), 1);
  EXPECT_TRUE(gives(1));
}

TEST_F(Cover, AClaimTakesNoPlaceAndLapsesAtARestart) {
  const Position lone = add(kSetting, false);
  log->retain_from(end = 1000);
  log->claim({0, 1000});
  log->write_claimed({500, 600}, &kLater);
  fly(200);
  for (const Position position : {Position{1}, lone, Position{599}}) EXPECT_TRUE(gives(position));
  EXPECT_FALSE(covers(lone));
  EXPECT_FALSE(covers(599));
  reopen();
  EXPECT_EQ(log->claimed_from(0, false), std::nullopt);
  log->write_last({lone, 1000}, nullptr);
  EXPECT_THAT(log->last_messages(), ElementsAre(1));
}

TEST_F(Cover, PartOfAClaimKeepsItsOwnLastMessage) {
  const Position shared = add(kSetting, false);
  const Position lone = add(kSetting, false);
  log->retain_from(end = 1000);
  log->claim({0, 1000});
  log->end_claim({0, lone}, true);
  log->write_last({lone, 1000}, nullptr);
  fly(200);
  EXPECT_THAT(log->last_messages(), ElementsAre(shared));
}

TEST_F(Cover, AnEntryThatWasNeverSafeCanBeClaimed) {
  const Position lone = add(kSetting, false);
  log->retain_from(end = 1000);
  fly(200);
  log->claim({0, 1000});
  log->end_claim({0, 1000}, true);
  sync();
  EXPECT_FALSE(log->has_unclaimed());
  EXPECT_TRUE(gives(lone));
  EXPECT_FALSE(covers(lone + 1));
}

TEST_F(Cover, ALaterMessageThatIsNotSafeTakesNoPlace) {
  fly(100);
  add(kSetting, false);
  log->trim();
  EXPECT_TRUE(gives(1));
  log->note_safe({0, end});
  log->trim();
  EXPECT_FALSE(gives(1));
}

TEST_F(Cover, IsGivenUpIfAnEntryThatPassedForSafeIsClosed) {
  const Position lone = add(kSetting);
  fly(100);
  close_by_all({lone, lone + 1});
  EXPECT_FALSE(covers(1));
  EXPECT_NE(log->passes(), 0);
}

// As beside a dead computer, without which no hole is closed.
TEST_F(Cover, ErasThatLeaveNoLastMessageMakeOneGap) {
  Position setting = 0;
  for (int era = 0; era < 50; ++era) {
    end += 1000;
    if (era == 20) setting = add(kSetting);
    fly(5);
  }
  fly(100);
  std::vector<Position> firsts;
  for (auto range = log->covered_from(0, false); range; range = log->covered_from(range->end, false))
    firsts.push_back(range->first);
  EXPECT_THAT(firsts, ElementsAre(0, setting, end - 105));
}

TEST_F(Cover, NoOldOrDamagedDiskCoversALastMessageThatItLacks) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    medium = std::make_shared<BadSectors>();
    end = 0;
    reopen();
    add(kBusy);
    add(kSetting);
    fly(100 + static_cast<int>(seed % 40));
    seed % 2 == 0 ? roll_back(*medium, seed) : flip_byte(*medium, seed);
    reopen();
    const bool has_it = gives(1);
    EXPECT_TRUE(has_it || !covers(1)) << seed;
  }
}

TEST_F(Cover, ASegmentThatCannotBeReadKeepsItsLastMessage) {
  for (int flown = 0; flown < 60; ++flown) {
    medium = std::make_shared<BadSectors>();
    end = 0;
    reopen();
    add(kBusy);
    add(kSetting);
    fly(20 + flown);
    for (const SegmentId segment : medium->segments()) {
      if (!scan(*medium, segment).summary.held.contains(1)) continue;
      medium->bad_segment = segment;
      medium->bad = {0, 500};
    }
    fly(100);
    EXPECT_TRUE(gives(1) || (!covers(1) && log->may_hold_more())) << flown;
    medium->bad = {};
    reopen();
    EXPECT_THAT(log->last_messages(), Contains(1)) << flown;
  }
}

}  // namespace
}  // namespace kestrel::disk
