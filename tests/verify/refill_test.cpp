// Scarce messages, the pace of a refill, and for how long a disk counts as lost.
#include <random>

#include "story.hpp"
#include "verify/copies.hpp"

namespace kestrel::verify {
namespace {

using Held = record::Holding::Kind;
using testing::AllOf;
using testing::Ge;
using testing::Le;

// Ten seconds of log, which is 1,001 entries and takes 65 ms as plain frames.
class Refilling : public testing::Test, protected Story {
 protected:
  Refilling() {
    for (const NodeId node : {kFcA, kFcB, kFcC}) hold(node, Held::inventory);
    traffic(10s);
  }

  void hold(NodeId node, Held kind, Position first = 0, Position end = 0) {
    holdings.push_back({now < 1ms ? 0ns : now, first, end, node, kind});
  }

  void swap(NodeId node) {
    crash(node);
    faults.back().disk = vehicle::DiskFate::empty;
    wait(1us);
    restart(node);
    hold(node, Held::inventory);
    view(kAll);
    lost_end = next - 1;
  }

  void copy_to(NodeId node, Position first = 0) {
    hold(node, Held::written, first, lost_end);
    hold(node, Held::synced, first, lost_end);
  }

  // Frames of that purpose take so many tenths of the channel from now on.
  void load(can::Purpose purpose, int tenths, Nanos length) {
    for (Nanos at = now; at < now + length; at += 1ms)
      attempts.push_back({.start = at, .end = at + tenths * 100us, .purpose = purpose});
  }

  Position lost_end = 0;
};

TEST_F(Refilling, AMessageIsScarceUntilItIsCopiedOrCouldHaveBeen) {
  swap(kFcA);
  traffic(20ms);
  EXPECT_EQ(judge().refills.scarce, 0ns) << "f+1 computers still hold it";
  swap(kFcB);
  traffic(20ms);
  copy_to(kFcB);
  traffic(200ms);
  EXPECT_THAT(judge().refills.scarce, AllOf(Ge(20ms), Le(21ms)));
  holdings.pop_back();
  EXPECT_THAT(judge().refills.scarce, AllOf(Ge(20ms), Le(21ms))) << "synced or not";
  holdings.pop_back();
  // What the first 20 ms left of the 65, and an allowance for each rejoin.
  EXPECT_THAT(judge().refills.scarce, AllOf(Ge(51ms), Le(54ms)));
}

// The limit has passed the only message of kAngle.
class LastMessage : public testing::Test, protected Story {
 protected:
  LastMessage() {
    vehicle().hardware.disk_retention = 1s;
    for (const NodeId node : {kFcA, kFcB, kFcC}) holdings.push_back({0ns, 0, 0, node, Held::inventory});
    last = send(kAngle);
  }
  void hold(NodeId node, Held kind, Position first = 0, Position end = 0) {
    holdings.push_back({now, first, end, node, kind});
  }
  void replace(NodeId node) {
    crash(node);
    faults.back().disk = vehicle::DiskFate::empty;
    wait(1us);
    restart(node);
    hold(node, Held::inventory);
    view(kAll);
  }
  void pass_it() {
    const Position limit = send(kRate);
    traffic(2s);
    for (const NodeId node : {kFcA, kFcB, kFcC}) hold(node, Held::dropped, 0, limit);
    log.erase(log.begin(), log.find(retained_from = limit));
    wait(1ms);
  }
  void ask(Position given) {
    hold(kSun, Held::latest_asked);
    for (const auto& [stream, position] : {std::pair(kAngle, given), {kRate, next - 1}}) {
      hold(kSun, Held::latest_given, position, position + 1);
      holdings.back().sum.plain = stream;
    }
    hold(kSun, Held::latest_done);
    wait(1ms);
  }

  Position last = 0;
};

TEST_F(LastMessage, MustComeToANewDiskInTime) {
  pass_it();
  replace(kFcA);
  for (const Held kind : {Held::written, Held::synced}) hold(kFcA, kind, retained_from, next - 1);
  const record::Holding copy{now, last, last + 1, kFcA, Held::synced};
  traffic(2s);
  EXPECT_EQ(judge().refills.whole, 0);
  EXPECT_THAT(breaches(), ElementsAre("recovery/refill-time"));
  holdings.push_back(copy);
  EXPECT_EQ(judge().refills.whole, 1);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(LastMessage, IsNotReplacedByAnEntryThatNoDiskHadWhenTheLimitPassedIt) {
  const record::Event unaccepted = submit(kAngle);
  const Position lone = order(unaccepted);
  wait(2ms);
  power_cycle();
  log.erase(lone);
  for (const NodeId node : {kFcA, kFcB, kFcC}) {
    hold(node, Held::listed, 0, lone);
    hold(node, Held::inventory);
  }
  pass_it();
  ask(last);
  EXPECT_THAT(breaches(), IsEmpty());
  ask(lone);
  EXPECT_THAT(breaches(), ElementsAre("durability/latest-stale"));
}

TEST_F(LastMessage, IsNotReplacedByAnEntryWhoseOnlyDiskHasSinceBeenReplaced) {
  const Position lone = order(submit(kAngle));
  wait(2ms);
  power_cycle();
  log.erase(lone);
  for (const NodeId node : {kFcA, kFcB, kFcC}) {
    hold(node, Held::listed, 0, node == kFcA ? lone + 1 : lone);
    hold(node, Held::inventory);
  }
  pass_it();
  ask(lone);
  EXPECT_THAT(breaches(), IsEmpty());
  hold(kFcA, Held::unlisted, 0, lone + 1);
  replace(kFcA);
  ask(lone);
  EXPECT_THAT(breaches(), IsEmpty());
  traffic(300ms);
  ask(lone);
  EXPECT_THAT(breaches(), ElementsAre("durability/latest-stale"));
}

TEST_F(Refilling, AComputerThatIsOnlyDownStillHoldsItsCopy) {
  crash(kFcB);
  swap(kFcA);
  wait(100ms);
  EXPECT_EQ(judge().refills.scarce, 0ns);
}

TEST_F(Refilling, AFullDiskLacksWhatItRefuses) {
  fault(FaultKind::disk_full, kFcB);
  traffic(5s);
  swap(kFcA);
  wait(200ms);
  EXPECT_THAT(judge().refills.scarce, AllOf(Ge(32ms), Le(38ms))) << "those 500 entries go first";
}

TEST_F(Refilling, AComputerHoldsWhatItCannotSyncUntilItCrashes) {
  fault(FaultKind::sync_fail, kFcB);
  traffic(5s);
  swap(kFcA);
  wait(1ms);
  EXPECT_EQ(judge().refills.scarce, 0ns);
  crash(kFcB);
  wait(200ms);
  EXPECT_THAT(judge().refills.scarce, AllOf(Ge(32ms), Le(38ms))) << "those 500 entries go first";
}

TEST_F(Refilling, OnlyUnprotectedClassesYieldAndOnlyForTwiceTheStretch) {
  load(can::Purpose::data, 9, 2s);
  swap(kFcA);
  traffic(10ms);
  swap(kFcB);
  traffic(100ms);
  copy_to(kFcA);
  copy_to(kFcB);
  traffic(90ms);
  const auto late = [&](StreamId stream, Nanos after) {
    Story story = *this;  // NOLINT(cppcoreguidelines-slicing)
    story.wait(after);
    const record::Event message = story.submit(stream);
    story.wait(60ms);
    story.outcome(message, EventKind::accept, story.order(message, 0ms, true), 1ms, true);
    story.wait(100ms);
    return story;
  };
  EXPECT_THAT(late(kAngle, 5ms).breaches(), IsEmpty());
  EXPECT_EQ(late(kAngle, 5ms).judge().tally.judged, judge().tally.judged);
  EXPECT_THAT(late(kAngle, 15ms).breaches(), ElementsAre("timeliness/deadline"));
  EXPECT_THAT(late(kRate, 5ms).breaches(), ElementsAre("timeliness/deadline"));
  vehicle().bound.protect = "telemetry";
  EXPECT_THAT(late(kAngle, 5ms).breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Refilling, AHistoryOrAnOldRecordIsExcusedOnlyByItsScarceLines) {
  swap(kFcA);
  traffic(10ms);
  swap(kFcB);
  holdings.clear();
  const Nanos from = now;
  outcome(submit(kAngle), EventKind::refuse, 0, 1ms);
  traffic(2s);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/refused"));
  faults.push_back({.at = from, .until = from + 10ms, .kind = FaultKind::scarce});
  EXPECT_THAT(breaches(), IsEmpty());
}

// A tenth of the channel copies the log in 650 ms and the rejoin takes 32, so the disk is due after 1,853.
TEST_F(Refilling, AReplacedDiskIsWholeWithinASecondAndAQuarterMoreThanTheSpareCapacityNeeds) {
  load(can::Purpose::data, 9, 3s);
  swap(kFcA);
  traffic(1800ms);
  copy_to(kFcA, 1);
  hold(kFcA, Held::written, 0, 1);
  hold(kFcA, Held::synced, 0, 1);
  traffic(110ms);
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().refills.whole, 1U);
  holdings.pop_back();
  EXPECT_THAT(breaches(), ElementsAre("recovery/refill-time")) << "one entry is not synced";
  hold(kFcB, Held::dropped, 0, 1);
  holdings.back().at -= 110ms;
  EXPECT_THAT(breaches(), IsEmpty()) << "it is no longer retained";
}

// The log has 4,004 bytes, which take 32 ms at 1 Mbit/s. So the link's time is 1,114 ms, and the buses'
// 1,853.
class RefillingByLink : public Refilling {
 protected:
  RefillingByLink() {
    vehicle().hardware.cross_link_kbit_s = 1000;
    load(can::Purpose::data, 9, 3s);
    swap(kFcA);
  }

  void cut_link(Nanos until) {
    faults.push_back({.at = now, .until = until, .kind = FaultKind::bus_down, .buses = vehicle::kCrossLink});
  }
};

TEST_F(RefillingByLink, ADiskIsWholeWithinASecondTenSyncsAndTwiceWhatTheLinkNeeds) {
  traffic(1100ms);
  EXPECT_THAT(breaches(), IsEmpty());
  traffic(30ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/refill-time"));
  vehicle().hardware.cross_link_kbit_s = 25;
  EXPECT_THAT(breaches(), IsEmpty()) << "that is under four times the log's rate";
}

TEST_F(RefillingByLink, ItsFaultsGiveTheLinkItsTimeAgain) {
  cut_link(now + 300ms);
  traffic(1400ms);
  EXPECT_THAT(breaches(), IsEmpty());
  traffic(50ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/refill-time"));
}

TEST_F(RefillingByLink, ItsFaultsGiveTheBusesNoMoreTime) {
  traffic(1s);
  cut_link(kNever);
  traffic(800ms);
  EXPECT_THAT(breaches(), IsEmpty());
  traffic(110ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/refill-time"));
}

// A kill can take the drop out of the record.
TEST_F(Refilling, ADiskNeedNotBeRefilledBelowTheLimitThatItStartsWith) {
  swap(kFcA);
  holdings.back().end = 300;
  copy_to(kFcA, 300);
  traffic(1200ms);
  EXPECT_THAT(breaches(), IsEmpty());
  holdings.back().first = 301;
  EXPECT_THAT(breaches(), ElementsAre("recovery/refill-time"));
}

TEST_F(Refilling, FetchesAndListsGiveARefillNoMoreTime) {
  load(can::Purpose::transfer, 9, 3s);
  swap(kFcA);
  traffic(1150ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/refill-time"));
}

TEST_F(Refilling, OverheadBeyondThePublishedShareGivesARefillNoMoreTime) {
  swap(kFcA);
  const Nanos swapped_at = now;
  traffic(1200ms);
  for (const can::Purpose purpose : {can::Purpose::vote, can::Purpose::life_sign, can::Purpose::disk}) {
    attempts.clear();
    for (Nanos at = swapped_at; at < now; at += 1ms)
      attempts.push_back({.start = at, .end = at + 900us, .purpose = purpose});
    EXPECT_THAT(breaches(), ElementsAre("recovery/refill-time"));
  }
}

TEST_F(Refilling, OnlyFramesThatAnInjectedFaultDestroysGiveARefillMoreTime) {
  const auto breaches_beside = [&](can::Purpose purpose, record::WireError error, bool passes) {
    attempts.clear();
    for (Nanos at = now - 1150ms; at < now; at += 1ms) {
      record::Attempt attempt{.start = at, .end = at + 900us, .purpose = purpose};
      attempt.sent = attempt.accepted = passes;
      attempts.push_back(attempt);
      attempt.bus = 1;
      attempt.error = error;
      attempts.push_back(attempt);
    }
    return breaches();
  };
  using enum can::Purpose;
  using enum record::WireError;
  const auto too_slow = ElementsAre("recovery/refill-time");
  swap(kFcA);
  traffic(1150ms);
  EXPECT_THAT(breaches_beside(transfer, bit, false), IsEmpty());
  EXPECT_THAT(breaches_beside(transfer, bit, true), too_slow) << "the other bus carried them";
  EXPECT_THAT(breaches_beside(data, none, false), too_slow) << "the product destroyed them";
}

TEST_F(Refilling, FramesThatFailOnAnotherSegmentGiveARefillNoMoreTime) {
  fault(FaultKind::split);
  faults.back().buses = kBothBuses;
  const NodeSet apart = faults.back().side = kAll & ~vehicle().computers();
  load(can::Purpose::membership, 9, 3s);
  for (record::Attempt& attempt : attempts) {
    attempt.senders = std::bit_floor(apart);
    attempt.error = record::WireError::bit;
    attempt.sent = attempt.accepted = false;
  }
  swap(kFcA);
  wait(1150ms);
  EXPECT_THAT(breaches(), testing::Contains("recovery/refill-time"));
}

TEST_F(Refilling, AFurtherFaultStartsTheTimeAgain) {
  swap(kFcA);
  traffic(1s);
  omissions(kBothBuses, 1);
  traffic(1s);
  EXPECT_THAT(breaches(), IsEmpty());
  traffic(150ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/refill-time"));
}

TEST_F(Refilling, ADiskIsLostUntilTheSpareCapacityCouldHaveRefilledIt) {
  swap(kFcA);
  traffic(80ms);
  swap(kFcB);
  traffic(60ms);
  EXPECT_FALSE(judge().passed_limit) << "although nothing was really copied";
  swap(kFcC);
  EXPECT_TRUE(judge().passed_limit);
}

TEST_F(Refilling, TheNextDiskMayGoAtOnce) {
  swap(kFcA);
  wait(69500us);  // with the allowance for a rejoin
  swap(kFcB);
  EXPECT_FALSE(judge().passed_limit);
}

TEST(Copies, AgreeWithAPlainTableAndKeepNoNeedlessBreaks) {
  Copies copies;
  std::array<NodeSet, 64> table{};
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int step = 0; step < 2000; ++step) {
    const auto [first, end] = std::minmax({random() % 64, random() % 64});
    const NodeSet node = only(static_cast<NodeId>(random() % 3));
    if (step % 3 == 0) {
      copies.change_all([&](Holders& holders) { holders.real &= ~node; });
      for (NodeSet& holders : table) holders &= ~node;
    }
    copies.change(first, end, [&](Holders& holders) { holders.real |= node; });
    for (auto position = first; position < end; ++position) table[position] |= node;

    std::map<NodeSet, std::set<Position>> firsts;
    for (Position position = 0; position < table.size(); ++position) {
      if (position == 0 || table[position] != table[position - 1]) firsts[table[position]].insert(position);
    }
    ASSERT_EQ(copies.by_holders().size(), firsts.size());
    for (const auto& [holders, alike] : copies.by_holders()) {
      ASSERT_EQ(alike.firsts, firsts[holders.real]);
      ASSERT_TRUE(holders.real == 0 ||
                  std::cmp_equal(alike.entries, std::ranges::count(table, holders.real)));
    }
  }
}

}  // namespace
}  // namespace kestrel::verify
