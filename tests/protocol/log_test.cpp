#include <gtest/gtest.h>

#include <random>

#include "log_bench.hpp"
#include "protocol/core/services/founder.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr NodeId kSensor = 3;  // beside three computers
constexpr NodeSet kEveryone = 0b1111;
constexpr NodeSet kComputers = 0b0111;

Outcome outcome(LogNode& node, Serial serial) {
  EXPECT_EQ(node.outcomes.count(serial), 1) << "message " << serial;
  return node.outcomes.contains(serial) ? node.outcomes.find(serial)->second : Outcome{Outcome::unknown};
}

void expect_the_log(const std::vector<std::pair<Position, Entry>>& got,
                    const std::map<Position, Entry>& log) {
  ASSERT_EQ(got.size(), log.size());
  auto logged = log.begin();
  for (const auto& [position, entry] : got) {
    ASSERT_EQ(position, logged->first);
    ASSERT_EQ(entry.data, logged->second.data);
    ASSERT_EQ(entry.stream, logged++->second.stream);
  }
}

// The sensor sends a message every millisecond for 200 ms. Returns the longest wait for an accept.
Nanos longest_accept(LogBench& bench, const std::function<void(Serial)>& meanwhile) {
  std::vector<Nanos> delivered;
  for (Serial serial = 0; serial < 200; ++serial) {
    meanwhile(serial);
    bench[kSensor].log.on_launched(kSensor, serial);
    bench.order(kSensor);
    delivered.push_back(bench.now);
    bench.run(1ms);
  }
  bench.run(100ms);
  Nanos longest{};
  for (Serial serial = 0; serial < delivered.size(); ++serial) {
    const Outcome told = outcome(bench[kSensor], serial);
    longest = std::max(longest, told.word == Outcome::accepted ? told.at - delivered[serial] : kNever);
  }
  return longest;
}

TEST(Accept, WaitsForTheSecondDiskWhenOneMayBeLost) {
  LogBench bench(3, 1);
  for (const NodeId node : {1, 2}) bench[node].store->inject(disk::DiskFault::failing_sync);
  bench[kSensor].log.on_launched(kSensor, 7);
  const Position position = bench.order(kSensor);
  bench.run(500ms);
  EXPECT_TRUE(bench[kSensor].outcomes.empty());
  EXPECT_TRUE(bench[1].keeper->failing());

  bench[1].store->inject(disk::DiskFault::none);
  bench.run(50ms);
  EXPECT_EQ(outcome(bench[kSensor], 7).word, Outcome::accepted);
  EXPECT_EQ(outcome(bench[kSensor], 7).position, position);
  EXPECT_TRUE(bench[kSensor].log.settled());
}

TEST(Accept, IsInTimeWhenAComputerCrashesAndAnyOneAnnouncementIsMissed) {
  for (Serial crash = 60; crash < 93; crash += 4) {
    for (int missed = 0; missed < 6; ++missed) {
      LogBench bench(3, 1);
      bench[0].buses = bench[1].buses = bench[2].buses = 1;
      bench.run(100ms);
      const Nanos longest = longest_accept(bench, [&](Serial serial) {
        if (serial == crash - 20) {
          bench.fault = [&, heard = 0](NodeId node, const can::Frame& frame) mutable {
            return node == kSensor && bench.kind_of(frame) == Kind::disk && heard++ == missed ? 0 : 1;
          };
        }
        if (serial == crash) bench.crash(2);
      });
      EXPECT_LE(longest, 50ms) << "crash at " << crash << ", missed " << missed;
    }
  }
}

TEST(Accept, IsInTimeWhileComputersRestartInTurn) {
  for (Serial gap = 16; gap < 60; gap += 3) {
    LogBench bench(3, 1);
    bench.run(100ms);
    const Nanos longest = longest_accept(bench, [&](Serial serial) {
      const auto node = static_cast<NodeId>(serial / gap % 3);
      if (serial >= 200 / gap * gap) return;
      if (serial % gap == 0) bench.crash(node);
      if (serial % gap == 10) bench.restart(node);
    });
    EXPECT_LE(longest, 50ms) << "a crash every " << gap << " ms";
  }
}

TEST(Accept, IsInTimeOnAFullBusWhenOnlyOneOfTheDisksThatAreLeftHasTheMessage) {
  LogBench bench(3, 1);
  bench.full_of_data = true;
  bench.run(100ms);
  const Nanos longest = longest_accept(bench, [&](Serial serial) {
    if (serial == 50) bench.crash(0);
    if (serial == 60) bench.restart(0);
    if (serial == 61) bench.crash(1);
    if (serial == 76) bench.set_view(kEveryone & ~only(1));
  });
  EXPECT_LE(longest, 50ms);
}

// The computer that is left cannot accept alone, so the failing disk must have had the message in time.
TEST(Accept, IsInTimeIfTheDisksLastThreeSyncs) {
  for (Serial at = 60; at < 93; at += 3) {
    for (const bool fails_first : {false, true}) {
      LogBench bench(3, 1);
      bench.run(100ms);
      if (fails_first) bench[1].store->inject(disk::DiskFault::failing_sync);
      bench.run(at * 1ms);
      bench[kSensor].log.on_launched(kSensor, 0);
      bench.order(kSensor);
      bench.run(15ms);
      bench[1].store->inject(disk::DiskFault::failing_sync);
      bench.crash(2);
      bench.run(35ms);
      EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::accepted) << "at " << at << ", " << fails_first;
    }
  }
}

TEST(Accept, CostsTheBusOneAnnouncementAPeriodFromEachDisk) {
  LogBench bench(3, 1);
  bench.run(200ms);
  bench.carried.clear();
  bench.run(10 * bench.plan.timing.sync_period);
  const auto announces = [&](const can::Event& event) { return bench.kind_of(event.frame) == Kind::disk; };
  EXPECT_EQ(std::ranges::count_if(bench.carried, announces), 10 * 3 * kBusCount);
}

TEST(Accept, IsInTimeWhenADiskThatIsNeededMissesRoundsTwice) {
  for (Serial first = 50; first < 150; first += 10) {
    LogBench bench(3, 1);
    bench[1].log.on_excluded();  // or it would fetch its gap
    bench.run(100ms);
    bench.crash(0);
    bench.run(100ms);
    const Nanos longest = longest_accept(bench, [&](Serial serial) {
      if (serial == first || serial == first + 4) bench[1].follows = false;
      if (serial == first + 1 || serial == first + 5) bench.skip(1);
    });
    EXPECT_LE(longest, 30ms) << "from " << first;
  }
}

// Each waits for all before it, so the oldest must be copied first.
TEST(Accept, IsInTimeWhenADiskThatIsNeededComesBackFromAShortAbsence) {
  LogBench bench(3, 1);
  bench[1].log.on_excluded();  // or it would fetch its gap
  bench.run(100ms);
  bench.crash(0);
  bench.run(100ms);
  bench[1].buses = bench[2].buses = 1;
  const Nanos longest = longest_accept(bench, [&](Serial serial) {
    if (serial == 50) bench[1].follows = false;
    if (serial == 86) bench.skip(1);
  });
  EXPECT_LE(longest, 50ms);
}

// The sensor's message is ordered just after an entry that only one disk will have.
void order_above_a_hole(LogBench& bench) {
  bench.run(100ms);
  bench.fault = [&](NodeId, const can::Frame& frame) { return is_parcel_kind(bench.kind_of(frame)) ? 0 : 1; };
  bench[0].store->inject(disk::DiskFault::failing_sync);
  bench[1].follows = false;
  bench.order(0);
  bench.skip(1);
  bench[kSensor].log.on_launched(kSensor, 0);
  bench.order(kSensor);
}

TEST(Accept, WaitsForWhatWasOrderedBeforeButIsInTimeOnceThatCanBeMended) {
  for (Nanos blocked = 0ms; blocked <= 100ms; blocked += 10ms) {
    LogBench bench(3, 1);
    order_above_a_hole(bench);
    bench.run(blocked);
    EXPECT_TRUE(bench[kSensor].outcomes.empty());
    bench.fault = [](NodeId, const can::Frame&) { return 1; };
    bench.run(43ms);
    EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::accepted) << blocked / 1ms;
  }
}

TEST(Accept, WaitsForWhatWasOrderedBeforeEvenIfItsLastHolderIsGone) {
  LogBench bench(5, 1);
  constexpr NodeId kSender = 5;
  bench.run(100ms);
  bench.fault = [&](NodeId, const can::Frame& frame) { return is_parcel_kind(bench.kind_of(frame)) ? 0 : 1; };
  for (const NodeId node : {2, 3, 4}) bench[node].follows = false;
  bench.order(0);
  for (const NodeId node : {2, 3, 4}) bench.skip(node);
  bench[kSender].log.on_launched(kSender, 0);
  bench.order(kSender);
  bench.run(70ms);
  bench.crash(0);
  bench.crash(1);
  bench.run(150ms);
  EXPECT_TRUE(bench[kSender].outcomes.empty());
}

TEST(Refill, OfAnEntryThatWasNeverSafeStaysAheadOfDataWhenADiskIsSlowToTellOfItsHole) {
  LogBench bench(3, 1);
  bench[1].log.on_excluded();  // or it would fetch its gap
  bench.full_of_data = true;
  bench.run(100ms);
  bench.crash(2);
  bench.fault = [&](NodeId, const can::Frame& frame) { return is_parcel_kind(bench.kind_of(frame)) ? 0 : 1; };
  bench[1].follows = false;
  bench.order(0);
  bench.skip(1);
  bench.run(400ms);
  bench.fault = [](NodeId, const can::Frame&) { return 1; };
  bench.skip(1);
  bench.run(60ms);
  EXPECT_TRUE(bench.whole(1));
}

TEST(Accept, IsNotMadeLateByEarlierEntriesThatOnlyTheSenderHasNotHeardOf) {
  LogBench bench(3, 1);
  bench.fault = [&](NodeId node, const can::Frame& frame) {
    return is_parcel_kind(bench.kind_of(frame)) || node == kSensor ? 0 : 1;
  };
  bench.run(200ms);
  for (const NodeId node : {1, 2}) {
    bench.replace_disk(node);
    bench.run(400ms);
  }
  bench.fault = [&](NodeId, const can::Frame& frame) { return is_parcel_kind(bench.kind_of(frame)) ? 0 : 1; };
  bench[kSensor].log.on_launched(kSensor, 0);
  bench.order(kSensor);
  bench.run(39ms);  // a period and a sync
  EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::accepted);
}

// Nobody knows that the hole has been overtaken until the very announcement that does it.
TEST(Accept, WaitsWhenADiskComesBackWithOnlyWhatIsAboveAHole) {
  for (Nanos away = 45ms; away < 60ms; away += 1ms) {
    LogBench bench(3, 1);
    order_above_a_hole(bench);
    bench[1].buses = 0;
    bench.run(away, 1s);
    bench[1].buses = kBothBuses;
    bench.run(100ms, 1s);
    EXPECT_TRUE(bench[kSensor].outcomes.empty());
  }
}

// Two other disks have entries above a hole, and this one has nothing.
bool tells_of_a_hole(Position first_end, Position second_end) {
  LogBench bench(3, 1);
  const Position base = era_base(5);
  const Tip tip{.id = {5, 1}, .position = base + second_end};
  Census census(bench[0].context, tip, bench[0].arena);
  census.on_announcement(1, 0, {.range = {base + 1, base + first_end}});
  census.on_announcement(2, 0, {.range = {base + 1, base + second_end}});
  return census.mending();
}

TEST(Hole, IsToldOfByADiskThatCannotFillIt) { EXPECT_TRUE(tells_of_a_hole(2, 2)); }

TEST(Hole, IsToldOfWhenOnlyAnEarlierAnnouncementEndsInASafeEntry) { EXPECT_TRUE(tells_of_a_hole(2, 3)); }

TEST(Accept, OfANewcomerDoesNotWaitForAHoleAboveIt) {
  LogBench bench(3, 1);
  bench.fault = [&](NodeId node, const can::Frame& frame) {
    return is_parcel_kind(bench.kind_of(frame)) || node == kSensor ? 0 : 1;
  };
  for (const NodeId node : {1, 2}) {
    bench.run(400ms);
    bench.replace_disk(node);
  }
  bench.run(400ms);
  bench.fault = [&](NodeId, const can::Frame& frame) { return is_parcel_kind(bench.kind_of(frame)) ? 0 : 1; };
  bench.run(40ms);
  bench[kSensor].log.on_launched(kSensor, 0);
  bench.order(kSensor);
  for (const NodeId node : {1, 2}) bench[node].follows = false;
  bench.order(0);
  for (const NodeId node : {1, 2}) bench.skip(node);
  bench.run(50ms);
  EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::accepted);
}

TEST(Accept, WaitsAsLongAsItTakesForWhatWasOrderedBeforeOnceTheSenderIsExcluded) {
  LogBench bench(3, 1);
  order_above_a_hole(bench);
  bench[kSensor].log.on_excluded();
  bench.run(1s);
  EXPECT_TRUE(bench[kSensor].outcomes.empty());
  bench.fault = [](NodeId, const can::Frame&) { return 1; };
  bench.run(1s);
  EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::accepted);
}

TEST(Accept, DoesNotComeAboveAnEntryThatOneDiskHadWhenTheEraEndedHoweverManyErasFollow) {
  for (const int eras : {1, 2}) {
    LogBench bench(3, 1);
    order_above_a_hole(bench);
    for (int era = 0; era < eras; ++era) {
      bench.begin_era();
      bench.run(20ms);
    }
    bench.run(2s);
    EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::unknown) << eras;
  }
}

// The first of the sensor's two messages is on one disk only, and cannot be copied.
void order_above_an_own_hole(LogBench& bench) {
  bench.run(100ms);
  bench.fault = [&](NodeId, const can::Frame& frame) { return is_parcel_kind(bench.kind_of(frame)) ? 0 : 1; };
  for (const NodeId node : {1, 2}) bench[node].follows = false;
  bench[kSensor].log.on_launched(kSensor, 0);
  bench.order(kSensor);
  for (const NodeId node : {1, 2}) bench.skip(node);
  bench[kSensor].log.on_launched(kSensor, 1);
  bench.order(kSensor);
}

TEST(Accept, OfAMessageOnOneDiskAndOfTheNextIsInTimeOnceItCanBeCopied) {
  for (Nanos blocked = 0ms; blocked <= 250ms; blocked += 25ms) {
    LogBench bench(3, 1);
    order_above_an_own_hole(bench);
    bench.run(blocked);
    bench.fault = [](NodeId, const can::Frame&) { return 1; };
    bench.run(50ms);
    for (const Serial serial : {0, 1})
      EXPECT_EQ(outcome(bench[kSensor], serial).word, Outcome::accepted) << blocked / 1ms;
  }
}

TEST(Accept, DoesNotComeForAMessageOnOneDiskWhenLaterOnesAreSafe) {
  LogBench bench(3, 1);
  order_above_an_own_hole(bench);
  bench.run(300ms);
  EXPECT_TRUE(bench[kSensor].outcomes.empty()) << "the later one waits while the hole may yet be mended";
  bench.run(40ms);
  EXPECT_EQ(outcome(bench[kSensor], 1).word, Outcome::accepted);
  EXPECT_FALSE(bench[kSensor].outcomes.contains(0));
}

// Announcements have passed its messages by. A hole above each keeps one answer from covering the next.
TEST(Accept, OfSeveralMessagesInDoubtWaitsOnlyOnceBeforeItAsks) {
  constexpr Serial kMessages = 4;
  LogBench bench(3, 1);
  bench.run(100ms);
  bench.fault = [&](NodeId node, const can::Frame&) { return node == kSensor ? 0 : 1; };
  for (Serial serial = 0; serial < kMessages; ++serial) {
    bench[kSensor].log.on_launched(kSensor, serial);
    bench.order(kSensor);
    for (const NodeId node : {0, 1, 2}) bench[node].follows = false;
    bench.order(0);
    for (const NodeId node : {0, 1, 2}) bench.skip(node);
  }
  bench.run(500ms);
  bench.fault = [](NodeId, const can::Frame&) { return 1; };
  bench.run(50ms);
  for (Serial serial = 0; serial < kMessages; ++serial)
    EXPECT_EQ(outcome(bench[kSensor], serial).word, Outcome::accepted);
}

TEST(Accept, IsNotMisledByOldOrDamagedAnnouncements) {
  LogBench bench(3, 1);
  bench.run(100ms);
  const std::vector<can::Event> old = bench.carried;
  for (const NodeId node : {0, 1, 2}) bench.crash(node);
  const auto babble = [&](Serial serial) {
    bench[kSensor].log.on_launched(kSensor, serial);
    bench.order(kSensor);
    for (const can::Event& event : old) {
      bench[kSensor].on_frame(event);
      for (int first = 0; bench.kind_of(event.frame) == Kind::disk && first < 8 * event.frame.dlc; ++first) {
        for (int second = 0; second < first; ++second) {
          can::Event damaged = event;
          damaged.frame.data = bytes_of(word_of(event.frame.data) ^ Word{1} << first ^ Word{1} << second);
          bench[kSensor].on_frame(damaged);
        }
      }
    }
    EXPECT_FALSE(bench[kSensor].outcomes.contains(serial));
  };
  babble(0);
  while (bench.tip.position < (Position{1} << Announcement::kEndBits) + 10) bench.order(0);
  babble(1);
  bench.begin_era();
  bench[kSensor].log.on_admitted(bench.tip.position);
  babble(2);
  EXPECT_TRUE(bench[kSensor].outcomes.empty());
}

TEST(Accept, ComesForAMessageBelowAHoleThatNoDiskCanFill) {
  LogBench bench(3, 1);
  bench.fault = [](NodeId node, const can::Frame&) { return node == kSensor ? 0 : 1; };
  bench[kSensor].log.on_launched(kSensor, 0);
  bench.order(kSensor);
  bench.run(50ms);
  for (const NodeId node : {0, 1, 2}) bench[node].follows = false;
  bench.run(5ms);
  for (const NodeId node : {0, 1, 2}) bench.skip(node);
  bench.run(1s);
  bench.fault = [](NodeId, const can::Frame&) { return 1; };
  bench.run(500ms);
  EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::accepted);
}

TEST(Outcome, AnExcludedSenderFindsOutEachOfTwoSpells) {
  LogBench bench(3, 1);
  LogNode& sensor = bench[kSensor];
  sensor.buses = 0;
  std::vector<Position> positions;
  for (const Serial first : {0, 2}) {
    sensor.log.on_launched(kSensor, first);
    sensor.log.on_launched(kSensor, first + 1);
    sensor.follows = false;
    if (first == 0) bench.run(400ms);
    // The second time it gives up but still follows, and so settles these before the older ones.
    sensor.follows = first != 0;
    if (sensor.follows) sensor.log.on_excluded();
    positions.push_back(bench.order(kSensor));
    bench.set_view(kComputers);
    sensor.log.on_excluded();
    bench.skip(kSensor);
    sensor.log.on_admitted(bench.tip.position);
    bench.set_view(kEveryone);
  }
  sensor.log.on_launched(kSensor, 4);
  positions.push_back(bench.order(kSensor));
  sensor.buses = kBothBuses;
  bench.run(200ms);

  for (const Serial serial : {0, 2, 4}) {
    EXPECT_EQ(outcome(sensor, serial).word, Outcome::accepted);
    EXPECT_EQ(outcome(sensor, serial).position, positions[serial / 2]);
    EXPECT_EQ(outcome(sensor, serial).late, serial != 4);
  }
  for (const Serial serial : {1, 3}) EXPECT_EQ(outcome(sensor, serial).word, Outcome::refused);
}

TEST(Outcome, ASenderThatSeesItsRemovalRefusesAtOnceAndDeliversNoMore) {
  LogBench bench(3, 1);
  bench[kSensor].log.on_launched(kSensor, 0);
  bench.set_view(kComputers);
  bench.order(0);
  EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::refused);
  EXPECT_EQ(bench[kSensor].delivered.size(), 1);
}

TEST(Outcome, IsUnknownIfNoDiskHoldsWhatTheSenderMissed) {
  LogBench bench(3, 1);
  bench[kSensor].log.on_launched(kSensor, 0);
  for (const NodeId node : {0, 1, 2, 3}) bench[node].follows = false;
  bench.order(kSensor);
  bench[kSensor].log.on_excluded();
  for (const NodeId node : {0, 1, 2, 3}) bench.skip(node);
  bench.set_view(kComputers);
  bench.run(1s);
  EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::unknown);
}

TEST(Outcome, IsNotGivenUpWhileTheOnlyDiskThatHasItIsOutOfReach) {
  LogBench bench(3, 1);
  bench.run(50ms);
  bench[kSensor].log.on_launched(kSensor, 0);
  for (const NodeId node : {NodeId{1}, NodeId{2}, kSensor}) bench[node].follows = false;
  bench.order(kSensor);
  bench.run(50ms);
  bench.crash(0);
  bench[kSensor].log.on_excluded();
  for (const NodeId node : {NodeId{1}, NodeId{2}, kSensor}) bench.skip(node);
  bench.set_view(only(1) | only(2));
  bench.run(2s);
  EXPECT_TRUE(bench[kSensor].outcomes.empty());
  bench.restart(0);
  bench.set_view(kComputers);
  bench.run(1s);
  EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::accepted);
}

TEST(Outcome, IsNotGivenUpOnTheWordOfAMinorityOfDisks) {
  LogBench bench(3, 1);
  bench.fault = [&](NodeId node, const can::Frame& frame) {
    return node == 0 && is_parcel_kind(bench.kind_of(frame)) ? 0 : 1;
  };
  bench[kSensor].log.on_launched(kSensor, 0);
  for (const NodeId node : {NodeId{0}, kSensor}) bench[node].follows = false;
  bench.order(kSensor);
  bench[kSensor].log.on_excluded();
  for (const NodeId node : {NodeId{0}, kSensor}) bench.skip(node);
  bench.set_view(only(0));
  bench.run(2s);
  EXPECT_TRUE(bench[kSensor].outcomes.empty());
  bench.set_view(kComputers);
  bench.run(2s);
  EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::accepted);
}

// The sensor delivers its first message, misses the round of its second, and its third is never ordered.
void expect_outcomes_across_an_era(LogBench& bench, Nanos within) {
  LogNode& sensor = bench[kSensor];
  for (const Serial serial : {0, 1, 2}) sensor.log.on_launched(kSensor, serial);
  const Position first = bench.order(kSensor);
  sensor.follows = false;
  bench.order(kSensor);
  sensor.log.on_excluded();
  bench.begin_era();
  bench.run(within);
  for (const Serial serial : {0, 1}) {
    EXPECT_EQ(outcome(sensor, serial).word, Outcome::accepted);
    EXPECT_EQ(outcome(sensor, serial).position, first + serial);
  }
  EXPECT_EQ(outcome(sensor, 2).word, Outcome::unknown);
}

TEST(Outcome, ComesFromTheLogOfAnEraThatHasEnded) {
  LogBench bench(3, 1);
  expect_outcomes_across_an_era(bench, 150ms);
}

TEST(Outcome, IsSearchedForIfTheSenderMissedWhereTheEraEnded) {
  LogBench bench(3, 1);
  bench.fault = [&](NodeId node, const can::Frame&) { return node == kSensor && bench.now < 300ms ? 0 : 1; };
  expect_outcomes_across_an_era(bench, 2s);
}

TEST(Outcome, IsUnknownIfAnEraEndedBeforeAnyDiskHadTheDelivery) {
  for (const Nanos deaf_until : {0ms, 300ms}) {
    LogBench bench(3, 1);
    bench.fault = [&](NodeId node, const can::Frame&) {
      return node == kSensor && bench.now < deaf_until ? 0 : 1;
    };
    bench.run(50ms);
    bench[kSensor].log.on_launched(kSensor, 0);
    for (const NodeId node : {0, 1, 2}) bench[node].follows = false;
    bench.order(kSensor);
    bench.begin_era();
    bench.run(deaf_until == 0ms ? 150ms : 2s);
    EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::unknown);
  }
}

// Nobody who replays the log could get as far as that message without passing over one that was delivered.
TEST(Outcome, IsUnknownAboveAHoleInAnEraThatHasEnded) {
  LogBench bench(3, 1);
  bench.run(50ms);
  for (const Serial serial : {0, 1}) bench[kSensor].log.on_launched(kSensor, serial);
  bench.order(kSensor);
  bench.run(50ms);
  for (const NodeId node : {0, 1, 2}) bench[node].follows = false;
  bench.order(0);
  for (const NodeId node : {0, 1, 2}) bench.skip(node);
  bench.order(kSensor);
  bench.begin_era();
  bench.run(2s);
  EXPECT_EQ(outcome(bench[kSensor], 0).word, Outcome::accepted);
  EXPECT_EQ(outcome(bench[kSensor], 1).word, Outcome::unknown);
}

TEST(Outcome, OfARunIsNotAcceptedAboveAHoleInAnEraThatHasEnded) {
  LogBench bench(3, 1);
  LogNode& sensor = bench[kSensor];
  Receipts receipts(sensor.context, sensor.arena);
  receipts.begin_era(1);
  const Entry entry{{}, kSensor, 8};
  // More than it has receipts for, from position 1 on.
  for (Serial serial = 0; serial < 1000; ++serial) {
    receipts.add(kSensor, serial);
    receipts.on_delivered(serial + 1, {&entry, 1});
  }
  receipts.begin_era(2);
  Page page{.from = 1, .next = 2, .synced = {}, .count = 1};
  page.positions[0] = 1;
  page.entries[0] = entry;
  for (const Position first : {1, 0}) {
    page.synced = {first, 2};
    for (const Seat seat : {0, 1}) receipts.on_outcomes(seat, page);
    EXPECT_EQ(sensor.outcomes.size(), first == 0 ? 1 : 0);
  }
}

TEST(Outcome, OfThePresentEraIsSearchedForBeforeThatOfOneThatHasEnded) {
  LogBench bench(3, 1);
  LogNode& sensor = bench[kSensor];
  Receipts receipts(sensor.context, sensor.arena);
  receipts.add(kSensor, 0);
  receipts.orphan(7);
  receipts.begin_era(2);
  sensor.context.now += 1s;
  ASSERT_EQ(receipts.search_from(), 7);
  receipts.add(kSensor, 1);
  receipts.orphan(era_base(2) + 3);
  EXPECT_EQ(receipts.search_from(), era_base(2) + 3);
}

TEST(Outcome, WaitsForFailingDisksWithoutRunningOutOfRoom) {
  LogBench bench(3, 1);
  LogNode& sensor = bench[kSensor];
  bench.crash(0);
  bench[1].store->inject(disk::DiskFault::failing_sync);
  std::map<Serial, Position> positions;
  for (Serial serial = 0; serial < 1000; serial += serial % 100 == 0 ? 2 : 1) {
    ASSERT_TRUE(sensor.log.has_room(kSensor));
    sensor.log.on_launched(kSensor, serial);
    positions[serial] = bench.order(kSensor);
    bench.run(1ms);
  }
  EXPECT_TRUE(sensor.outcomes.empty());
  bench[1].store->inject(disk::DiskFault::none);
  bench.run(1s);
  EXPECT_EQ(sensor.outcomes.size(), positions.size());
  for (const auto& [serial, position] : positions) {
    EXPECT_EQ(outcome(sensor, serial).word, Outcome::accepted);
    EXPECT_EQ(outcome(sensor, serial).position, position);
  }
}

TEST(Outcome, OfARunIsFoundWithoutFetchingItsBytes) {
  LogBench bench(3, 1);
  bench.crash(0);
  bench[1].store->inject(disk::DiskFault::failing_sync);
  for (Serial serial = 0; serial < 1000; ++serial) {
    bench[kSensor].log.on_launched(kSensor, serial);
    bench.order(kSensor);
    bench.run(1ms);
  }
  bench[1].store->inject(disk::DiskFault::none);
  bench.run(120ms);  // the bytes alone would take 125
  EXPECT_EQ(bench[kSensor].outcomes.size(), 1000);
}

// A disk that has been away announces later entries, which sets off the search before it has the earlier
// ones.
TEST(Outcome, OfARunIsSearchedForAsSoonAsTheDisksHaveIt) {
  LogBench bench(3, 1);
  bench[1].log.on_excluded();  // or it would fetch its gap
  bench.run(50ms);
  bench.crash(2);
  bench[1].follows = false;
  for (Serial serial = 0; serial < 130; ++serial) {
    bench[kSensor].log.on_launched(kSensor, serial);
    bench.order(kSensor);
    bench.run(1ms, 1s);
  }
  bench[1].tip = bench.tip;
  bench[1].follows = true;
  bench.set_view(kEveryone & ~only(2));
  bench.fault = [&](NodeId node, const can::Frame& frame) {
    return node == 1 && is_parcel_kind(bench.kind_of(frame)) ? 0 : 1;
  };
  bench.run(35ms);
  bench.fault = [](NodeId, const can::Frame&) { return 1; };
  bench.skip(1);
  bench.run(40ms);
  EXPECT_EQ(bench[kSensor].outcomes.size(), 130);
}

TEST(Parcel, ThatWasBrokenOffIsTakenWhenItComesAgain) {
  LogBench bench(3, 1);
  bench.run(50ms);
  const auto head = std::ranges::find_if(
      bench.carried, [&](const can::Event& event) { return is_parcel_kind(bench.kind_of(event.frame)); });
  ASSERT_NE(head, bench.carried.end());
  const Header header = header_of(bench.plan.ids[head->frame.base_id()], head->frame);
  ParcelReceiver receiver;
  EXPECT_TRUE(receiver.add(bench.plan, header, head->frame));
  EXPECT_FALSE(receiver.add(bench.plan, header, head->frame));
  receiver.reset();
  EXPECT_TRUE(receiver.add(bench.plan, header, head->frame));
}

TEST(Outcome, OfALaterOrphanIsNotTakenFromOneThatMadeRoom) {
  LogBench bench(3, 1);
  LogNode& sensor = bench[kSensor];
  for (const Serial serial : {0, 1}) sensor.log.on_launched(kSensor, serial);
  sensor.follows = false;
  bench.order(kSensor);
  sensor.log.on_excluded();
  bench.begin_era();
  for (Serial serial = 2; sensor.outcomes.empty(); ++serial) sensor.log.on_launched(kSensor, serial);
  bench.run(1s);
  for (const Serial serial : {0, 1}) EXPECT_EQ(outcome(sensor, serial).word, Outcome::unknown);
}

// The position at which the first era after a restart of that computer could begin.
Position next_era_begins(LogBench& bench, NodeId node) {
  bench.run(20ms);
  bench.restart(node);
  return era_base(bench[node].keeper->synced_era() + 1);
}

TEST(Era, BeginsAboveAllThatADiskOfTheFirstReleaseMayHaveUsed) {
  LogBench bench(3, 0);
  bench[0].store->write_era(6);
  EXPECT_EQ(next_era_begins(bench, 0), Position{6} << 40);
  bench[0].keeper->record_era(bench[0].keeper->synced_era() + 1);
  EXPECT_EQ(next_era_begins(bench, 0), (Position{6} << 40) + era_base(2));
}

TEST(Era, BeginsAboveALongOneThatOutgrewItsOwnPositions) {
  LogBench bench(3, 0);
  const Position reached = era_base(4) - 1000;
  {
    LogNode& node = bench[0];
    Voter voter(3, 0);
    Eras eras(3, 0, voter);
    const Presence presence(node.context, node.tip, node.lines, node.arena);
    Founder(node.context, node.tip, voter, eras, *node.keeper, node.lines, presence, node.transmitter)
        .spend_up_to(reached);
  }
  EXPECT_EQ(next_era_begins(bench, 0), era_base(5));
}

TEST(Gap, IsFilledAndDeliveredInOrderAndLateEvenIfTheFirstServerIsSilent) {
  LogBench bench(3, 1);
  LogNode& sensor = bench[kSensor];
  bench.crash(0);
  const Nanos start = bench.now;
  for (int gap = 0; gap < 2; ++gap) {
    sensor.follows = false;
    for (int i = 0; i < 60; ++i) bench.order(1);
    bench.skip(kSensor);
    bench.run(1ms);
  }
  EXPECT_EQ(sensor.log.gap_since(), start);
  bench.run(25ms);
  EXPECT_EQ(sensor.log.gap_since(), kNever);
  expect_the_log(sensor.delivered, bench.agreed);
  EXPECT_TRUE(sensor.delivered[1].second.late);
  EXPECT_TRUE(sensor.delivered[122].second.late);
  EXPECT_FALSE(sensor.delivered.back().second.late);
}

TEST(Gap, ThatOutgrowsTheQueueIsFetchedInFull) {
  LogBench bench(3, 1);
  bench[kSensor].follows = false;
  bench.order(0);
  bench.skip(kSensor);
  bench.fault = [](NodeId node, const can::Frame&) { return node == kSensor ? 0 : 1; };
  bench.run(1ms * (gap_capacity(bench.plan) + 50));
  bench.fault = [](NodeId, const can::Frame&) { return 1; };
  bench.run(100ms);
  EXPECT_EQ(bench[kSensor].log.gap_since(), kNever);
  expect_the_log(bench[kSensor].delivered, bench.agreed);
}

TEST(Gap, CountsAsHopelessOnceNoComputerWouldFillIt) {
  LogBench bench(3, 1);
  const Nanos start = bench.now;
  bench[kSensor].follows = false;
  const Position first = bench.order(0);
  bench.skip(kSensor);
  while (bench.tip.position < first + kOldestGap * gap_capacity(bench.plan)) bench.order(0);
  EXPECT_EQ(bench[kSensor].log.gap_since(), start);
  bench.order(0);
  EXPECT_EQ(bench[kSensor].log.gap_since(), kLongAgo);
  bench.run(100ms);
  EXPECT_EQ(bench[kSensor].delivered.size(), 1) << "only its view, since the computers ignore it";
}

TEST(Fetch, ReplayReadsTheUnionOfTheDisksAcrossEras) {
  LogBench bench(3, 1);
  bench.fault = [&](NodeId node, const can::Frame&) { return node == kSensor ? 1 : 0; };
  for (const NodeId away : {0, 1}) {
    bench[away].follows = bench[2].follows = false;
    bench.run(70ms);
    bench.begin_era();
  }
  bench.fault = [&](NodeId node, const can::Frame& frame) {
    return node == kSensor || bench.kind_of(frame) == Kind::fetch ? 1 : 0;
  };
  bench.run(10ms);
  const auto log = bench.agreed;
  ASSERT_TRUE(bench[kSensor].log.replay({0, bench.tip.position}));
  EXPECT_FALSE(bench[kSensor].log.fetch_latest());
  bench.run(200ms);
  expect_the_log(bench[kSensor].fetched, log);
  EXPECT_EQ(bench[kSensor].fetches_done, 1);
}

TEST(Fetch, ANodeIsWokenForEveryFrameUntilItsRequestIsAnswered) {
  LogBench bench(3, 1);
  const auto interest = [&] {
    Interest wanted{.sent = bench[kSensor].transmitter.acts_when_sent()};
    bench[kSensor].log.add_interest(wanted, false);
    return std::pair(wanted.sent, BusSet{wanted.buses});
  };
  bench.run(10ms);
  bench.full_of_data = true;
  ASSERT_TRUE(bench[kSensor].log.replay({0, bench.tip.position}));
  bench.run(1ms);
  EXPECT_EQ(interest(), std::pair(true, kBothBuses));
  bench.full_of_data = false;
  bench.run(200ms);
  EXPECT_EQ(interest(), std::pair(false, BusSet{0}));
}

TEST(Transmitter, ANodeIsWokenForAMessageThatALifeSignMayHaveOverlapped) {
  LogBench bench(3, 1);
  Transmitter& transmitter = bench[kSensor].transmitter;
  transmitter.want({Kind::data}, {.id = 2}, {});
  EXPECT_FALSE(transmitter.acts_when_sent());
  transmitter.want({Kind::life_sign}, {.id = 1}, {});
  EXPECT_TRUE(transmitter.acts_when_sent());
}

TEST(Fetch, TheLatestEntriesDoNotComeFromADiskThatIsBeingRefilled) {
  LogBench bench(3, 1);
  bench.order(2);
  bench.run(2s);
  const Position latest = bench.order(2);
  bench.run(2s);
  bench.replace_disk(0);
  bench.run(20ms);
  for (const NodeId node : {NodeId{0}, kSensor}) ASSERT_TRUE(bench[node].log.fetch_latest());
  bench.run(20ms);
  ASSERT_FALSE(bench.whole(0));
  for (const NodeId node : {NodeId{0}, kSensor}) {
    ASSERT_EQ(bench[node].fetched.size(), 2);
    EXPECT_EQ(bench[node].fetched[1].first, latest);
    EXPECT_EQ(bench[node].fetches_done, 1);
  }
}

TEST(Fetch, ALoneComputerReadsItsOwnDisk) {
  LogBench bench(1, 0);
  bench.run(100ms);
  const auto log = bench.agreed;
  ASSERT_TRUE(bench[0].log.replay({0, bench.tip.position}));
  bench.run(5ms);
  expect_the_log(bench[0].fetched, log);
}

TEST(Probation, LastsUntilWhatTheComputerLostIsOnTwoDisksOrIsPastHope) {
  for (const bool copied : {true, false}) {
    LogBench bench(3, 0);
    bench.run(100ms);
    bench[2].follows = false;
    bench.order(0);
    bench.skip(2);
    bench.crash(1);
    bench.restart(1);
    bench.fault = [&](NodeId, const can::Frame& frame) {
      return is_parcel_kind(bench.kind_of(frame)) ? 0 : 1;
    };
    bench.run(20ms);
    EXPECT_TRUE(bench[1].keeper->on_probation());
    if (copied) bench.fault = [](NodeId, const can::Frame&) { return 1; };
    bench.restart(2);
    bench.run(70ms);
    EXPECT_EQ(bench[1].keeper->on_probation(), !copied);
    bench.run(10ms);
    EXPECT_FALSE(bench[1].keeper->on_probation());
  }
}

TEST(Probation, LastsLongerWhileWhatTheComputerLostIsBeingCopied) {
  LogBench bench(3, 0);
  bench.run(100ms);
  bench[2].follows = false;
  for (int i = 0; i < 500; ++i) bench.order(0);
  bench.skip(2);
  bench.crash(1);
  bench.restart(1);
  for (int turn = 0; turn < 7; ++turn) {
    for (const NodeId node : {0, 1, 2}) bench[node].buses = kBothBuses;
    bench.run(6ms, 1s);
    for (const NodeId node : {0, 1, 2}) bench[node].buses = 0;
    bench.run(12ms, 1s);
  }
  ASSERT_FALSE(bench.whole(1) || bench.whole(2));
  EXPECT_TRUE(bench[1].keeper->on_probation());
}

TEST(Refill, FillsBothBusesAndServesTwoDisksAtOnce) {
  LogBench bench(5, 0);
  bench.run(1s, 125us);
  for (const NodeId node : {0, 3}) bench.replace_disk(node);
  bench.run(10ms);
  EXPECT_GT(bench[1].keeper->shortfall().to_refill, 7800);
  EXPECT_EQ(bench[1].keeper->shortfall().short_of_copies, 0);
  // 8,000 entries of 67 bits are 523 ms of the two buses.
  bench.run(590ms);
  EXPECT_TRUE(bench.whole(0));
  EXPECT_TRUE(bench.whole(3));
  EXPECT_EQ(bench[1].keeper->shortfall().to_refill, 0);
}

TEST(Refill, CopiesWhatHasFewestCopiesFirst) {
  LogBench bench(3, 0);
  bench.run(2s);
  const Position first = bench.tip.position;
  bench.crash(1);
  bench.run(1s);
  const Position end = bench.tip.position;
  bench.restart(1);
  bench[1].buses = 0;
  bench.run(2s);
  bench.replace_disk(0);
  bench[1].buses = kBothBuses;
  bench.run(50ms);
  EXPECT_GT(bench[2].keeper->shortfall().short_of_copies, 0);
  for (int ms = 0; ms < 100 && bench[2].keeper->shortfall().short_of_copies > 0; ++ms) bench.run(1ms);
  EXPECT_EQ(bench[2].keeper->shortfall().short_of_copies, 0);
  EXPECT_GT(bench[2].keeper->shortfall().to_refill, 3500);
  EXPECT_GE(bench[0].store->held_from(first)->end, end);
  EXPECT_EQ(bench[0].store->held_from(first)->first, first);
}

TEST(Refill, AsksAgainForAnInventoryThatItHasMissed) {
  LogBench bench(3, 0);
  bench.run(200ms);
  bench.run(40ms, 1s);
  bench.crash(0);
  bench.restart(0);
  for (const NodeId node : {1, 2}) bench.replace_disk(node);
  bench.fault = [&](NodeId node, const can::Frame& frame) {
    const IdUse use = bench.plan.ids[frame.base_id()];
    return node == 0 && is_parcel_kind(use.kind) && use.owner == 2 ? 0 : 1;
  };
  bench.run(500ms);
  bench.fault = [](NodeId, const can::Frame&) { return 1; };
  bench.run(400ms);
  EXPECT_TRUE(bench.whole(1));
  EXPECT_TRUE(bench.whole(2));
}

// Lets `frames` of low priority through on each bus, every `period`.
void trickle(LogBench& bench, int frames, Nanos period, Nanos time) {
  for (const Nanos end = bench.now + time; bench.now < end;) {
    bench.full_of_data = true;
    bench.run(period - frames * LogBench::kSlot, 10ms);
    bench.full_of_data = false;
    bench.run(frames * LogBench::kSlot, 10ms);
  }
}

TEST(Refill, UsesSpareTimeThatComesRarelyAndInLessThanAPage) {
  LogBench bench(3, 0);
  bench.run(200ms);
  bench.replace_disk(2);
  trickle(bench, 24, 150ms, 3s);
  EXPECT_TRUE(bench.whole(2));
}

TEST(Refill, IsNotStarvedByTheQuestionsOfComputersThatLackAnInventory) {
  LogBench bench(9, 0);
  bench.run(50ms);
  for (NodeId node = 0; node < 8; ++node) {
    bench.crash(node);
    bench.restart(node);
  }
  bench.replace_disk(1);
  bench.fault = [&](NodeId, const can::Frame& frame) {
    const IdUse use = bench.plan.ids[frame.base_id()];
    return is_parcel_kind(use.kind) && use.owner == 8 ? 0 : 1;
  };
  bench.run(300ms, 10ms);
  bench.fault = [](NodeId, const can::Frame&) { return 1; };
  trickle(bench, 1, 10ms, 2s);
  EXPECT_TRUE(bench.whole(1));
}

TEST(Refill, APageThatIsWaitingGoesAheadOnceItsEntriesAreScarce) {
  LogBench bench(3, 0);
  bench.run(500ms);
  bench.full_of_data = true;
  bench.replace_disk(2);
  bench.run(200ms);
  bench.replace_disk(1);
  bench.run(200ms);
  bench.full_of_data = false;
  bench.carried.clear();
  bench.run(10ms);
  const auto carried = [&](Kind kind) {
    return std::ranges::count(bench.carried, kind,
                              [&](const can::Event& one) { return bench.kind_of(one.frame); });
  };
  EXPECT_GT(carried(Kind::rescue), 0);
  EXPECT_EQ(carried(Kind::refill), 0);
}

TEST(Refill, ReachesAComputerOnOneBusWithMoreHolesThanAnInventoryLists) {
  LogBench bench(3, 0);
  bench[2].buses = 0;
  for (std::size_t hole = 0; hole < 3 * Inventory::kMostRanges; ++hole) {
    bench[2].follows = false;
    bench.run(2ms);
    bench.skip(2);
    bench.run(2ms);
  }
  bench[0].buses = 1;
  bench[2].buses = 2;
  bench.run(1s);
  EXPECT_TRUE(bench.whole(2));
}

TEST(Refill, OfMoreHolesThanASenderKeepsInMindGoesOnWithoutLongPauses) {
  constexpr int kLists = 5;
  LogBench bench(3, 0);
  bench[2].log.on_excluded();  // or it would fetch them as a member's gaps
  bench[2].buses = 0;
  for (std::size_t hole = 0; hole < kLists * Census::kMostDebts; ++hole) {
    bench[2].follows = false;
    bench.run(2ms);
    bench.skip(2);
    bench.run(2ms);
  }
  bench.run(500ms);
  bench[2].buses = kBothBuses;
  bench.run(kLists * 3 * bench.plan.timing.sync_period);
  EXPECT_TRUE(bench.whole(2));
}

TEST(Refill, ReachesAHoleBelowMoreErasThanAnInventoryLists) {
  LogBench bench(3, 0);
  bench[2].buses = 0;
  bench[2].follows = false;
  for (std::size_t era = 0; era < 2 * Inventory::kMostRanges; ++era) {
    bench.run(2ms);
    bench.begin_era();
  }
  bench[2].buses = kBothBuses;
  bench.run(500ms);
  EXPECT_TRUE(bench.whole(2));
}

TEST(Refill, AComputerThatKeepsSkippingDoesNotFloodTheBusWithInventories) {
  LogBench bench(3, 0);
  bench.run(100ms);
  bench.carried.clear();
  for (int round = 0; round < 300; ++round) {
    bench.skip(2);
    bench.run(1ms);
  }
  EXPECT_LT(bench.carried.size() / kBusCount, 100);
}

TEST(Refill, PassesToAnotherComputerAsSoonAsItsSenderIsRemoved) {
  LogBench bench(3, 0);
  bench.run(2s);
  bench.replace_disk(2);
  bench.run(20ms);
  const auto sender = bench.plan.ids[bench.carried.back().frame.base_id()].owner;
  bench.crash(sender);
  bench.set_view(kComputers & ~only(sender));
  bench.carried.clear();
  bench.run(2ms);
  EXPECT_GT(bench.carried.size(), 20);
}

TEST(Refill, OnOneBusDoesNotMakeTheOtherLookDead) {
  LogBench bench(5, 0);
  bench.run(1s);
  bench.replace_disk(4);
  bench[4].buses = 1;
  bench.run(200ms);
  EXPECT_TRUE(bench.whole(4));
  EXPECT_EQ(bench[0].buses_given_up, 0);
}

TEST(Refill, WritesNothingWrongThroughLostRepeatedAndDamagedFrames) {
  LogBench bench(3, 0);
  bench.run(2s);
  bench.replace_disk(1);
  bench.fault = [&, random = std::mt19937(1)](NodeId, can::Frame& frame) mutable {
    const auto draw = random() % 400;
    if (draw == 0) frame.data[random() % frame.dlc] ^= 0x11;
    if (draw == 1) frame = bench.carried[random() % bench.carried.size()].frame;
    return draw == 2 ? 0 : draw < 20 ? 2 : 1;
  };
  bench.run(2s);
  EXPECT_TRUE(bench.whole(1));
}

TEST(Refill, LeavesTheBusAloneOnceEveryDiskIsWhole) {
  LogBench bench(kMaxSeats, 0);
  bench.run(1s);
  bench.carried.clear();
  bench.run(4s);
  const auto announcements = 4s / bench.plan.timing.sync_period * kMaxSeats;
  EXPECT_LT(bench.carried.size() / kBusCount, announcements * 11 / 10);
}

}  // namespace
}  // namespace kestrel::protocol::core
