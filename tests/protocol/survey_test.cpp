// When a replay or fetch_latest is final.
#include <gmock/gmock.h>

#include <ranges>

#include "../disk/bad_sectors.hpp"
#include "disk/damage.hpp"
#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

struct Replay : LogBench {
  // The era's last entry reaches the disk of computer 0 at most, which is then cut off.
  Position end_an_era(bool logged) {
    const Position last = order(kMode, logged ? 0b001 : 0);
    run(50ms);
    set_view(0b110);
    begin_era();
    run(50ms);
    return last;
  }
  void bring_back(NodeId id, std::shared_ptr<disk::Medium> medium) {
    media.at(id) = std::move(medium);
    seats |= seat_bit(id);
    restart(id);
  }
  // With every entry but one.
  void replace_disk(NodeId id, Position lacking) {
    bring_back(id, disk::memory_medium());
    for (const Range range : {Range{0, lacking}, {lacking + 1, end}}) copy(range, seat_bit(id));
  }
};

TEST_F(Replay, IsProvisionalUntilAnAbsentDiskHasShownWhatItAloneHolds) {
  const Position last = end_an_era(true);
  const Answer without = replay();
  EXPECT_EQ(without.provisional, last);
  EXPECT_THAT(without.positions, ElementsAre(0, end - 1));
  bring_back(0, media[0]);
  copy({0, end}, kComputers);
  const Answer with = replay();
  EXPECT_EQ(with.provisional, std::nullopt);
  EXPECT_THAT(with.positions, ElementsAre(0, last, end - 1));
}

TEST_F(Replay, IsFinalWithoutAnEntryThatEveryDiskLacks) {
  const Position last = end_an_era(false);
  EXPECT_EQ(replay().provisional, last);
  bring_back(0, media[0]);
  const Answer answer = replay();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(0, end - 1));
}

TEST_F(Replay, IsFinalThoughAnEarlierSurveyWasGivenUp) {
  begin_era();
  const Position first = end;
  order(kMode);
  begin_era();
  // Nobody answers this one, which begins lower than any that follows.
  for (NodeId id = 0; id < kSensor; ++id) node(id).closer.on_ask({Query::inventory, 0, 0});
  run(200ms);
  const Answer answer = fetch(Query::entries, {first, end});
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(first, end - 1));
}

TEST_F(Replay, IsProvisionalWhileAnEntryIsOnOneDisk) {
  const Position last = end_an_era(true);
  bring_back(0, media[0]);
  const Answer answer = replay();
  EXPECT_EQ(answer.provisional, last);
  EXPECT_THAT(answer.positions, Contains(last));
}

TEST_F(Replay, IsProvisionalWhileAComputerMayStillAddToTheOldEra) {
  const Position last = end_an_era(false);
  set_view(kComputers);
  EXPECT_EQ(replay().provisional, last);
}

TEST_F(Replay, AsksAgainForAPageThatItHasMissedWhileAnothersGoOn) {
  end_an_era(false);
  bring_back(0, media[0]);
  run(100ms);
  for (const Query query : {Query::inventory, Query::entries}) {
    misses = [query, missed = false](NodeId id, const Page& page) mutable {
      return id == kSensor && page.query == query && !std::exchange(missed, true);
    };
    sensor().answer = {};
    ASSERT_TRUE(sensor().fetcher.fetch(Query::entries, {0, 1}));
    for (int page = 0; page < 50; ++page) {
      run(5ms);
      sensor().fetcher.on_part({Kind::reply, 0}, now);
      broadcast(0, page_of(0, 1, {Query::entries, 0, end - 1}));
    }
    ASSERT_THAT(sensor().answer.positions, ElementsAre(0));
  }
}

TEST_F(Replay, AsksAComputerThatHasComeSinceItsSurveyBegan) {
  end_an_era(false);
  misses = [](NodeId id, const Page& /*page*/) { return id == kSensor; };
  ASSERT_TRUE(sensor().fetcher.fetch(Query::entries, {0, 1}));
  run(1ms);
  misses = [](NodeId /*id*/, const Page& /*page*/) { return false; };
  set_view(kComputers);
  run(5ms);
  EXPECT_THAT(sensor().answer.positions, ElementsAre(0));
}

TEST_F(Replay, NeedsNoAbsentComputerWithinAnEraAndWaitsForTheSync) {
  set_view(0b110);
  run(50ms);
  order(kMode);
  EXPECT_EQ(replay().provisional, std::nullopt);
  for (const NodeId id : {1, 2}) EXPECT_EQ(node(id).store->synced_below(end)->end, end);
}

TEST_F(Replay, OfPositionsThatAreYetToComeIsProvisionalFromThere) {
  const Answer answer = fetch(Query::entries, {0, end + 1000});
  EXPECT_EQ(answer.provisional, end);
  EXPECT_THAT(answer.positions, ElementsAre(0));
}

TEST_F(Replay, ReadsTheUnionOfTheDisksAcrossMoreErasThanAnInventoryLists) {
  for (int era = 0; era < 30; ++era) {
    for (const SeatSet writers : {0b011, 0b110, 0b101}) order(kSample, writers);
    begin_era();
  }
  const Answer answer = replay();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_TRUE(std::ranges::equal(answer.positions, log | std::views::keys));
}

TEST_F(Replay, StaysTheSameWhenAnOldDiskReturnsWithMore) {
  const Position last = end_an_era(true);
  const auto old = media[0];
  replace_disk(0, last);
  const Answer first = replay();
  ASSERT_EQ(first.provisional, std::nullopt);
  ASSERT_THAT(first.positions, Not(Contains(last)));
  bring_back(0, old);
  copy({0, end}, kComputers);  // even if it were copied
  const Answer second = replay();
  EXPECT_EQ(second.provisional, std::nullopt);
  EXPECT_EQ(second.positions, first.positions);
  EXPECT_THAT(fetch_latest().positions, Not(Contains(last)));
}

TEST_F(Replay, IsNotFinalUntilTheErasEndIsOnTheDisks) {
  const Position last = end_an_era(false);
  bring_back(0, media[0]);
  run(50ms);
  for (const NodeId id : {0, 1}) node(id).store->inject(disk::DiskFault::full);
  EXPECT_EQ(replay().provisional, last);
}

TEST_F(Replay, IsProvisionalWhileADiskCannotBeReadInFull) {
  const Position last = end_an_era(true);
  const auto medium = std::make_shared<disk::BadSectors>();
  medium->sound = media[0];
  bring_back(0, medium);
  medium->bad = {0, 1};
  node(0).store->scrub();
  EXPECT_EQ(replay().provisional, last);
  medium->bad = {};
  node(0).store->scrub();
  copy({0, end}, kComputers);
  const Answer answer = replay();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, Contains(last));
}

TEST_F(Replay, TakesAnEntryThatTurnsUpBeforeEnoughDisksHaveClosedItsPlace) {
  const Position last = end_an_era(true);
  node(1).store->close({last, end - 1});
  bring_back(0, media[0]);
  copy({0, end}, 0b101);
  const Answer answer = replay();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, Contains(last));
}

TEST_F(Replay, StaysFinalWhenAComputerDiesForGoodEvenAfterEveryDiskWasReplaced) {
  const Position last = end_an_era(false);
  bring_back(0, media[0]);
  for (const NodeId id : {0, 1, 2}) {
    ASSERT_EQ(replay().provisional, std::nullopt);
    replace_disk(id, last);
  }
  ASSERT_EQ(replay().provisional, std::nullopt);
  set_view(0b110);
  for (const NodeId id : {1, 2}) restart(id);
  EXPECT_EQ(replay().provisional, std::nullopt);
}

TEST_F(Replay, OfDroppedPositionsStaysProvisionalAfterEveryDiskWasReplaced) {
  order(kMode);
  begin_era();
  const Position limit = order(kSample);
  for (const NodeId id : {0, 1, 2}) node(id).store->retain_from(limit);
  for (const NodeId id : {0, 1, 2}) {
    bring_back(id, disk::memory_medium());
    copy({limit, end}, seat_bit(id));
    EXPECT_EQ(replay().provisional, 0);
    run(50ms);
  }
  const Answer answer = replay();
  EXPECT_EQ(answer.provisional, 0);
  EXPECT_THAT(answer.positions, ElementsAre(limit));
}

struct Chosen : LogBench {
  Chosen() {
    for (int i = 0; i < 200; ++i) {
      order(kSample);
      if (i % 100 == 50) modes.push_back(order(kMode));
    }
    run(100ms);
  }
  auto words_told() { return std::ranges::count(asks, Query::choice, &Ask::query); }

  std::vector<Position> modes;
};

TEST_F(Chosen, IsToldOnceAndAgainToAComputerThatHasForgottenIt) {
  for (const int told : {1, 1, 2}) {
    if (told == 2) restart(0);
    const Answer answer = fetch(Query::chosen, {0, end});
    EXPECT_EQ(answer.provisional, std::nullopt);
    EXPECT_EQ(answer.positions, modes);
    EXPECT_EQ(words_told(), told);
  }
}

TEST_F(Chosen, TakesNoPageOfAnEarlierChoice) {
  fetch(Query::chosen, {0, end});
  sensor().chosen = kSample;
  EXPECT_EQ(fetch(Query::chosen, {0, end}).positions.size(), 200);
}

TEST_F(Chosen, IsProvisionalFromWhereItIsCalledOff) {
  before_answer = [&](const Ask& /*ask*/) { sensor().fetcher.call_off(); };
  const Answer answer = replay();
  EXPECT_LT(answer.positions.size(), end);
  EXPECT_EQ(answer.provisional, answer.positions.size());
  EXPECT_EQ(sensor().fetcher.unbroken_end(), answer.positions.size());
}

TEST_F(Chosen, IsUnbrokenOverEntriesThatAreOnTooFewDisks) {
  const Position lone = order(kSample, 0b001);
  order(kMode, 0b001);
  const Position hole = end;
  set_view(0b011);
  begin_era();
  EXPECT_EQ(fetch(Query::chosen, {0, end}).provisional, lone);
  EXPECT_EQ(sensor().fetcher.unbroken_end(), hole);
}

struct Latest : LogBench {
  Latest() {
    for (Position* position : {&mode, &sample, &mode, &sample}) {
      *position = order(position == &mode ? kMode : kSample);
      run(50ms);  // so each has a block of its own
    }
  }
  // Once the survey is over, and before the first page is written.
  void meanwhile(const std::function<void(Seat)>& happen) {
    before_answer = [happen, done = false](const Ask& ask) mutable {
      if (ask.query == Query::latest && !std::exchange(done, true)) happen(ask.server);
    };
  }

  Position mode = 0;
  Position sample = 0;
};

TEST_F(Latest, DoesNotComeFromADiskThatIsBeingRefilled) {
  media[0] = disk::memory_medium();
  restart(0);
  copy({sample, end}, 0b001);
  const Answer answer = fetch_latest();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));
}

TEST_F(Latest, WaitsForAShortRefillIfEveryDiskLacksSomething) {
  mode = order(kMode, 0b110);
  const Position missed = order(kSample, 0b101);
  order(kSample, 0b011);
  sample = order(kSample);
  run(50ms);
  before_answer = [&, mended_at = now + 300ms](const Ask& /*ask*/) {
    if (now >= mended_at) copy({missed, missed + 1}, 0b010);
  };
  const Answer answer = fetch_latest();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));
}

TEST_F(Latest, ComesFromAnotherDiskWhicheverByteIsFoundFlipped) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    meanwhile([&](Seat seat) { disk::flip_byte(*media.at(seat), seed); });
    const Answer answer = fetch_latest();
    EXPECT_EQ(answer.provisional, std::nullopt);
    ASSERT_THAT(answer.positions, ElementsAre(mode, sample)) << seed;
    media[0] = disk::memory_medium();
    restart(0);
    for (Position position = 0; position < end; ++position) {
      copy({position, position + 1}, 0b001);
      run(50ms);
    }
  }
}

// One read can lose the second sector, and the next find it again, all within a page.
TEST_F(Latest, IsRightWhicheverReadsFailAsThePageIsWritten) {
  while (media[0]->size(0) < 6000) {
    sample = order(kSample);
    run(50ms);
  }
  const auto medium = std::make_shared<disk::BadSectors>();
  medium->sound = std::exchange(media[0], medium);
  int struck = 0;
  for (const bool begins_in_error : {false, true}) {
    for (unsigned turns = 1; turns < 128; ++turns) {
      restart(0);
      run(50ms);
      meanwhile([&](Seat /*seat*/) {
        if (Entry entry; begins_in_error) {
          medium->bad = {4096, 8192};
          EXPECT_EQ(node(0).store->read(sample, {&entry, 1}), 0);
          medium->bad = {};
        }
        medium->bad_turns = turns;
      });
      const Answer answer = fetch_latest();
      struck += std::popcount(std::exchange(medium->bad_turns, 0U)) < std::popcount(turns) ? 1 : 0;
      EXPECT_EQ(answer.provisional, std::nullopt) << begins_in_error << ' ' << turns;
      EXPECT_THAT(answer.positions, ElementsAre(mode, sample)) << begins_in_error << ' ' << turns;
    }
  }
  EXPECT_GE(struck, 128);
}

TEST_F(Latest, IsWholeAndFinalIfRetentionPassesAStreamMeanwhile) {
  meanwhile([&](Seat /*seat*/) {
    for (const NodeId id : {0, 1, 2}) {
      node(id).store->retain_from(sample);
      node(id).store->note_safe({0, sample});
    }
  });
  const Answer answer = fetch_latest();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));
}

TEST_F(Latest, IsNotTakenFromAPageThatWasWrittenBeforeTheCall) {
  for (const NodeId asker : {NodeId{1}, kSensor}) {
    const disk::Buffer old = page_of(0, asker, {Query::latest});
    mode = order(kMode);
    meanwhile([&](Seat seat) { broadcast(seat, old); });
    const Answer answer = fetch_latest();
    EXPECT_EQ(answer.provisional, std::nullopt);
    EXPECT_THAT(answer.positions, ElementsAre(mode, sample));
  }
}

struct LatestOfManyEras : Latest {
  void restart_often(int times) {
    for (int i = 0; i < times; ++i) {
      begin_era();
      sample = order(kSample);
      run(30ms);
    }
    run(1s);
    asks.clear();
  }
  auto surveys() { return std::ranges::count(asks, Query::inventory, &Ask::query); }
};

TEST_F(LatestOfManyEras, TakesTwoRoundsOfInventories) {
  refills = true;
  restart_often(100);
  const Answer answer = fetch_latest();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));
  EXPECT_EQ(surveys(), 2);
}

TEST_F(LatestOfManyEras, TakesFewMoreWhileADiskIsBeingRefilled) {
  refills = true;
  restart_often(100);
  refills = false;
  media[0] = disk::memory_medium();
  restart(0);
  copy({sample, end}, 0b001);
  const Answer answer = fetch_latest();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));
  EXPECT_LE(surveys(), 6);  // it waits four times for that disk to close a hole
}

TEST_F(LatestOfManyEras, TakesTwoWhileAnAbsentComputerKeepsEveryHoleOpen) {
  set_view(0b011);
  restart_often(100);
  const Answer answer = fetch_latest();
  EXPECT_NE(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));
  EXPECT_EQ(surveys(), 2);
}

TEST_F(LatestOfManyEras, FindsAnOldEntryThatOnlyOneDiskHolds) {
  mode = order(kMode, 0b100);
  order(kSample);
  restart_often(40);
  for (const NodeId id : {0, 1, 2}) {
    for (auto entry = log.begin(); std::next(entry) != log.end(); ++entry)
      record_closing(*node(id).store, {.range = {entry->first + 1, std::next(entry)->first}, .closed = true});
  }
  run(100ms);
  EXPECT_THAT(fetch_latest().positions, ElementsAre(mode, sample));
}

TEST_F(Latest, IsFinalAcrossARestart) {
  begin_era();
  sample = order(kSample);
  const Answer answer = fetch_latest();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
