// A long log is opened from its catalogues. A read-only log ignores them, so it shows what is really there.
#include <gtest/gtest.h>

#include <random>

#include "counting_medium.hpp"
#include "disk/disk_log.hpp"

namespace kestrel::disk {
namespace {

constexpr Position kPerSegment = 10;
const LogOptions kEachSyncSeals{.segment_bytes = 1};

// One of the streams changes every 20 segments, so that some have their latest message far back.
Entry entry_at(Position position) {
  if (position % kPerSegment == 0) return Entry::view(position % 20 == 0 ? 0b01 : 0b11);
  const auto stream = static_cast<StreamId>(position % kPerSegment == 1 ? 1 + position / 200 : 0);
  return {std::bit_cast<can::Bytes>(position), stream, 8};
}

Position end_of(const DiskLog& log) { return log.held_below(~Position{0}).value_or(Range{}).end; }

void begin_segment(DiskLog& log, Position first) {
  for (Position position = first; position < first + kPerSegment; ++position)
    log.write(position, std::array{entry_at(position)});
  log.sync();
}

void add_segments(DiskLog& log, int count) {
  for (; count > 0; --count) {
    begin_segment(log, end_of(log));
    ASSERT_TRUE(log.finish_sync());
  }
}

std::vector<Position> claims_of(const DiskLog& log) {
  std::vector<Position> claims{log.era(), log.retained_from()};
  for (auto range = log.held_from(0); range; range = log.held_from(range->end))
    claims.insert(claims.end(), {range->first, range->end});
  for (StreamId stream = 0; stream < 100; ++stream) claims.push_back(log.latest(stream).value_or(0));
  return claims;
}

void expect_true_claims(const DiskLog& log, const std::shared_ptr<Medium>& medium) {
  EXPECT_EQ(claims_of(log), claims_of(DiskLog(medium, {.read_only = true})));
}

bool can_read(DiskLog& log, Position position) {
  Entry entry;
  return log.read(position, {&entry, 1}) == 1 && entry.data == entry_at(position).data;
}

std::size_t summary_offset(Medium& medium, SegmentId id) {
  const Buffer last = medium.read(id, medium.size(id) - 4, 2);
  return last[0] + 256U * last[1];
}

class LongLog : public testing::Test {
 protected:
  LongLog() {
    DiskLog log(medium, kEachSyncSeals);
    log.write_era(3);
    log.close({1'000'000, 2'000'000});
    add_segments(log, 1000);
  }

  // As 0.5.0 wrote it.
  void remove_catalogues() {
    for (const SegmentId id : medium->segments()) {
      auto summary = read_summary(*medium, id);
      if (!summary) continue;
      summary->catalogue = {};
      const std::size_t offset = summary_offset(*medium, id);
      Buffer bytes;
      append_summary(bytes, offset, *summary);
      medium->truncate(id, offset);
      ASSERT_TRUE(medium->write(id, offset, bytes));
    }
  }

  std::size_t touched_by_a_start() {
    medium->touched.clear();
    const DiskLog log(medium);
    return medium->touched.size();
  }

  std::shared_ptr<CountingMedium> medium = std::make_shared<CountingMedium>();
  // Each segment has nine messages, and every other one admits node 1. So this keeps 900 segments.
  LogOptions retaining{.retain_entries = 7200, .retain_per_start = {0, 2}, .segment_bytes = 1};
};

TEST_F(LongLog, StartsWithoutOpeningMostSegments) {
  EXPECT_LT(touched_by_a_start(), 50);
  DiskLog log(medium);
  expect_true_claims(log, medium);
  EXPECT_EQ(log.closed_from(0).value_or(Range{}).end, 2'000'000);
  for (Position position = 0; position < 10'000; ++position) ASSERT_TRUE(can_read(log, position));
}

TEST_F(LongLog, FindsItsRetentionLimitWithoutReadingThem) {
  medium->scans = 0;
  DiskLog log(medium, retaining);
  log.note_safe({0, protocol::kClosedByAll});
  log.trim();
  EXPECT_LT(medium->scans, 50);
  EXPECT_NEAR(static_cast<double>(log.retained_from()), 1000, kPerSegment);
}

TEST_F(LongLog, KeepsToItsRetentionLimitHoweverShortItsLives) {
  for (int life = 0; life < 300; ++life) {
    DiskLog log(medium, retaining);
    log.note_safe({0, protocol::kClosedByAll});
    add_segments(log, 1);
    ASSERT_NEAR(static_cast<double>(medium->segments().size()), 901, 1);
  }
}

TEST_F(LongLog, OfAnEarlierReleaseIsCataloguedBitByBitAndDropsNothingEarly) {
  remove_catalogues();
  EXPECT_EQ(touched_by_a_start(), 1000);
  for (int life = 0; life < 16; ++life) {
    medium->scans = 0;
    DiskLog log(medium, retaining);
    log.note_safe({0, protocol::kClosedByAll});
    add_segments(log, 1);
    EXPECT_LT(medium->scans, 200);
    EXPECT_GE(end_of(log) - log.held_from(0).value_or(Range{}).first, 9000);
    expect_true_claims(log, medium);
  }
  EXPECT_LT(medium->segments().size(), 903);
  EXPECT_LT(touched_by_a_start(), 150);
}

TEST_F(LongLog, DoesNotCountADeletedSegment) {
  for (const SegmentId id : {19, 64, 500}) medium->remove(id);  // the second has a catalogue
  const DiskLog log(medium);
  EXPECT_EQ(log.held_from(0).value_or(Range{}).end, 190);
  expect_true_claims(log, medium);
}

TEST_F(LongLog, LosesNothingWithACatalogue) {
  const auto before = claims_of(DiskLog(medium));
  ASSERT_EQ(read_summary(*medium, 64).value_or(Summary{}).catalogue.items.size(), 65);
  ASSERT_TRUE(medium->write(64, summary_offset(*medium, 64) + 500, Buffer(8, 0xA5)));
  EXPECT_EQ(claims_of(DiskLog(medium)), before);
}

TEST_F(LongLog, IgnoresTheCataloguesOfRenumberedSegments) {
  for (SegmentId id = 1000; id-- > 0;) {
    medium->remove(id + 1);
    ASSERT_TRUE(medium->write(id + 1, 0, medium->read(id, 0, SIZE_MAX)));
  }
  DiskLog log(medium);
  for (Position position = 0; position < 10'000; ++position) ASSERT_TRUE(can_read(log, position));
  EXPECT_EQ(log.losses(), 0);
}

TEST_F(LongLog, SoonFindsTheSegmentsThatWereCutWhileItWasOff) {
  for (const SegmentId id : {19, 819}) medium->truncate(id, 100);
  DiskLog log(medium);
  log.scrub();  // as before its first list
  EXPECT_EQ(log.synced_below(8200).value_or(Range{}).end, 8190);
  EXPECT_TRUE(log.may_hold_less());
  log.scrub();
  EXPECT_TRUE(log.may_hold_less()) << "the others have yet to count what it now lists";
  EXPECT_EQ(log.synced_below(200).value_or(Range{}).end, 190);
  expect_true_claims(log, medium);
  log.scrub();
  EXPECT_FALSE(log.may_hold_less());
}

TEST_F(LongLog, FindsDamageByReadingAndByScrubbingAndTakesARefill) {
  for (const SegmentId id : {19, 219}) ASSERT_TRUE(medium->write(id, 150, Buffer(8, 0xA5)));
  DiskLog log(medium, kEachSyncSeals);
  EXPECT_FALSE(can_read(log, 191));
  EXPECT_EQ(log.losses(), 1);
  for (int scrubs = 0; scrubs < 1000; ++scrubs) log.scrub();
  EXPECT_EQ(log.losses(), 2);
  EXPECT_EQ(log.synced_below(2200).value_or(Range{}).end, 2190);
  EXPECT_EQ(log.latest(1), 181);
  for (const Position first : {190, 2190}) {
    begin_segment(log, first);
    ASSERT_TRUE(log.finish_sync());
  }
  for (Position position = 0; position < 10'000; ++position) ASSERT_TRUE(can_read(log, position));
}

// The sync that seals a segment also begins the next, and a power cut may leave any part of either.
TEST(Catalogue, TornByAPowerCutCostsNothingThatWasSynced) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const auto medium = memory_medium();
    DiskLog first(medium, kEachSyncSeals);
    add_segments(first, 65);
    const std::size_t synced = medium->size(64);
    begin_segment(first, 650);
    ASSERT_FALSE(read_summary(*medium, 64).value_or(Summary{}).catalogue.items.empty());
    first.lose_power(seed);
    medium->truncate(64, synced + std::mt19937_64(seed)() % (2 * (medium->size(64) - synced)));
    DiskLog second(medium, kEachSyncSeals);
    ASSERT_GE(second.synced_below(1000).value_or(Range{}).end, 650);
    add_segments(second, 10);
    DiskLog third(medium);
    expect_true_claims(third, medium);
    for (Position position = 0; position < 750; ++position) ASSERT_TRUE(can_read(third, position));
  }
}

}  // namespace
}  // namespace kestrel::disk
