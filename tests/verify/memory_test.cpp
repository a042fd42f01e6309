// The checker forgets as it goes, and a record may be cut short. Neither may change a verdict.
#include "story.hpp"

namespace kestrel::verify {
namespace {

class LongDeadline : public StoryTest {
 protected:
  LongDeadline() {
    vehicle().classes[1].deadline = 120s;
    send(kAngle);
  }
  // The timeline is trimmed only when something happens.
  void go_on_for_a_minute() {
    for (int second = 0; second < 65; ++second) {
      wait(1s);
      send(kRate);
    }
    omissions(kBothBuses, 1);
    wait(1s);
  }
};

TEST_F(LongDeadline, HidesNoBreachOfAnotherClass) {
  send(kRate, 3ms, true);
  wait(1s);
  omissions(kBothBuses, 5);
  go_on_for_a_minute();
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(LongDeadline, BlamesNoNodeThatWasDead) {
  crash(kFcC);
  view(members);
  traffic(100ms);
  restart(kFcC);
  view(kAll);
  go_on_for_a_minute();
  EXPECT_THAT(breaches(), IsEmpty());
}

// One node is paused nearly all the time, and so might yet deliver the messages that the others have lost.
class ManyRestarts : public StoryTest {
 protected:
  void go_on(int restarts) {
    for (; restarts > 0; --restarts) {
      const Position first = next;
      faults.push_back({.at = now, .until = now + 400ms, .kind = vehicle::FaultKind::pause, .node = kSun});
      view(kAll & ~only(kSun));
      send(kRate);
      wait(300ms);
      for (const NodeId node : {kFcA, kFcB, kFcC})
        holdings.push_back({now, 0, first, node, record::Holding::Kind::dropped});
      submit(kRate);
      wait(1us);
      power_cycle();
    }
  }
};

TEST_F(ManyRestarts, LeaveNothingBehindUnderARetentionLimit) {
  vehicle().hardware.disk_retention = 100ms;
  go_on(1000);
  const std::size_t earlier = saved_bytes();
  go_on(3000);
  EXPECT_LT(saved_bytes(), earlier + 3000);
  EXPECT_THAT(breaches(), IsEmpty());
}

using LongStall = StoryTest;

TEST_F(LongStall, MayEndWithAMessageThatTheOthersLostHoursAgo) {
  wait(1000s);
  const record::Event lost = submit(kRate);
  const Position position = next;
  faults.push_back({.at = now, .until = now + 2h, .kind = vehicle::FaultKind::pause, .node = kSun});
  deliver(only(kSun), position, {lost.data, lost.stream, lost.size, true}, 2h);
  members = 0;
  wait(1us);
  for_each_node(kAll & ~only(kSun), [&](NodeId node) { crash(node); });
  wait(1ms);
  for_each_node(kAll & ~only(kSun), [&](NodeId node) { restart(node); });
  restart_group(kAll & ~only(kSun));
  traffic(200s);
  now = lost.at + 2h + 1ms;
  EXPECT_THAT(breaches(), IsEmpty());
}

using MessageNumber = StoryTest;

// The only breach is the jump that takes the stream there.
TEST_F(MessageNumber, MayPass32BitsWhileAnEarlierMessageIsOpen) {
  const record::Event open = submit(kRate);
  const Position position = order(open);
  wait(10ms);
  traffic(2s);
  outcome(open, EventKind::accept, position);
  const auto without_the_jump = breaches();
  for (record::Event& event : events) event.n += (std::uint64_t{1} << 32) - 5;
  auto found = breaches();
  EXPECT_EQ(found.erase("order/submit-number"), 1);
  EXPECT_EQ(found, without_the_jump);
  EXPECT_EQ(judge()[Promise::order].breaches, 1);
}

using Disks = StoryTest;

TEST_F(Disks, ThatHoldOnlyPartOfABlockAreStillCompared) {
  vehicle().hardware.disk_retention = 10ms;
  retained_from = 3;
  log.erase(log.begin(), log.find(retained_from));
  EXPECT_THAT(breaches(), IsEmpty());
  log[5].data[0] ^= 1;
  EXPECT_THAT(breaches(), ElementsAre("agreement/log-differs", "durability/changed"));
}

TEST_F(Disks, AreComparedInTheBlockInWhichAnEraEnds) {
  view(kAll);
  view(kAll);
  log.erase(next - 1);
  log[next - 2] = HistoryEntry::view(1);
  power_cycle();
  traffic(50s);
  EXPECT_THAT(breaches(), ElementsAre("agreement/log-differs"));
}

TEST_F(Disks, AreComparedInFoldedBlocks) {
  traffic(130s);
  log[5000].data[0] ^= 1;
  EXPECT_THAT(judge()[Promise::durability].first.at(0).what, testing::HasSubstr("at position 5000"));
}

TEST_F(Disks, MayBeHalfASecondAheadOfARecordThatIsCutShort) {
  traffic(900ms);
  vehicle().hardware.disk_retention = 700ms;
  const auto breaches_from = [&](Position first) {
    retained_from = first;
    log.erase(log.begin(), log.find(first));
    return breaches();
  };
  EXPECT_THAT(breaches_from(80), ElementsAre("durability/lost"));
  parts = {{.version = "0.5.0", .to = now, .finished = false}};
  EXPECT_THAT(breaches_from(80), IsEmpty());
  EXPECT_THAT(breaches_from(83), ElementsAre("durability/lost"));
  retained_earlier = 80;  // the run is still going
  EXPECT_THAT(breaches_from(95), IsEmpty());
}

TEST_F(Disks, OfARunThatIsStillGoingMayDropMoreWhileTheyAreRead) {
  traffic(900ms);
  vehicle().hardware.disk_retention = 700ms;
  retained_earlier = 0;
  log.erase(log.find(10), log.find(50));
  EXPECT_THAT(breaches(), ElementsAre("durability/lost"));
  retained_later = 49;
  EXPECT_THAT(breaches(), ElementsAre("durability/lost"));
  retained_later = 50;
  EXPECT_THAT(breaches(), IsEmpty());
}

using NeedlessRemoval = StoryTest;

TEST_F(NeedlessRemoval, ExcusesNoRefusal) {
  const record::Event open = submit(kRate);
  wait(1ms);
  view(kAll & ~only(kImu));
  excluded(kImu);
  outcome(open, EventKind::refuse, 0, 1us);
  wait(10ms);
  EXPECT_THAT(breaches(), testing::Contains("timeliness/refused"));
  EXPECT_EQ(judge().tally.refused_from_correct, 1);
}

TEST_F(NeedlessRemoval, ExcusesNoLateAccept) {
  const record::Event open = submit(kRate);
  const Position position = order(open, 1ms, false);
  wait(2ms);
  view(kAll & ~only(kImu));
  excluded(kImu);
  outcome(open, EventKind::accept, position, 70ms);
  wait(80ms);
  EXPECT_THAT(breaches(), testing::Contains("timeliness/accept-time"));
}

using EarlierRelease = StoryTest;

TEST_F(EarlierRelease, IsNotHeldToTodaysTimesButWhatFollowsItIs) {
  send(kRate, 3ms, true);
  parts = {{.version = "0.3.0", .to = now, .finished = true}};
  traffic(50ms);
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_FALSE(judge()[Promise::timeliness].judged());
  send(kRate, 3ms, true);
  log.erase(3);
  EXPECT_THAT(breaches(), ElementsAre("durability/lost", "timeliness/deadline"));
}

}  // namespace
}  // namespace kestrel::verify
