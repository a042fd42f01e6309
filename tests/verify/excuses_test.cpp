// An excuse lasts no longer than the promises say, and a figure hides no breach.
#include "story.hpp"

namespace kestrel::verify {
namespace {

// Until the stuck message is refused, nothing says whether the next delivery is of it or of a new one.
class TwinsInAGrace : public StoryTest {
 protected:
  TwinsInAGrace() {
    vehicle().streams[kRate].burst = 3;
    stuck = submit(kRate);
    fault(FaultKind::pause, kImu, 0, 3ms);
    wait(4ms);
    second = submit(kRate);
    events.back().data = second.data = stuck.data;
    position = order(second);
    wait(2ms);
  }

  void settle_for(const record::Event& delivered, const record::Event& refused) {
    outcome(delivered, EventKind::accept, position, 5ms);
    outcome(refused, EventKind::refuse, 0, 5ms);
    wait(100ms);
  }

  record::Event stuck;
  record::Event second;
  Position position = 0;
};

TEST_F(TwinsInAGrace, HideNoLateMessage) {
  send(kRate, 3ms, true);
  settle_for(second, stuck);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
  EXPECT_EQ(judge().latency[0].worst_within_bound, 3ms);
}

TEST_F(TwinsInAGrace, HideNoNeedlessFlag) {
  delivery(kImu, send(kAngle)).entry.late = true;
  settle_for(second, stuck);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/flagged-late"));
}

TEST_F(TwinsInAGrace, EndNoGraceIfTheOldMessageWasDelivered) {
  send(kRate, 3ms, true);
  outcome(stuck, EventKind::accept, position, 5ms);
  outcome(second, EventKind::unknown, 0, 5ms);
  wait(100ms);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
}

TEST_F(TwinsInAGrace, LeaveALaterGraceAlone) {
  fault(FaultKind::pause, kImu, 0, 1ms);
  wait(2ms);
  send(kRate, 3ms, true);
  settle_for(second, stuck);
  EXPECT_THAT(breaches(), IsEmpty());
}

using Excuse = StoryTest;

TEST_F(Excuse, OfAnExcessDoesNotReturnWithDeclaredJitter) {
  vehicle().streams[kRate].jitter = 5ms;
  wait(-6ms);
  send(kRate);
  wait(-4ms);  // which uses up the room for jitter
  traffic(600ms);
  wait(-3ms);
  send(kRate, 3ms, true);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Excuse, OfAnExcessDoesNotReturnAtASenderWhoseClockIsFast) {
  vehicle().streams[kRate].jitter = 0ms;
  send(kRate);
  wait(-6ms);
  send(kRate);
  wait(-170us);  // which uses up the room for a clock that is set
  for (int i = 0; i < 60; ++i, wait(-1us)) send(kRate);
  wait(-100us);
  send(kRate, 3ms, true);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Excuse, OfAnExcessReturnsIfTheNextSubmitIsTooCloseHoweverLongThatIs) {
  vehicle().streams[kAngle].period = 1s;
  send(kAngle);
  send(kAngle);
  wait(900ms);
  send(kAngle, 60ms, true);
  wait(100ms);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Excuse, OfARestartDoesNotCoverALeaversEarlierUnknown) {
  const record::Event open = submit(kRate);
  wait(100us);
  fault(FaultKind::leave, kImu);
  wait(1ms);
  outcome(open, EventKind::unknown);
  excluded(kImu);
  wait(1ms);
  crash(kImu);
  wait(1ms);
  view(members);
  wait(100ms);
  power_cycle();
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
}

TEST_F(Excuse, OfAStatedLimitIsNotEarnedByALateRejoin) {
  const auto replace_disk = [&](NodeId node) {
    crash(node);
    faults.back().disk = vehicle::DiskFate::empty;
    view(members);
    restart(node);
  };
  replace_disk(kFcA);
  wait(300ms);
  replace_disk(kFcB);
  EXPECT_FALSE(judge().passed_limit.has_value());
}

using Removal = StoryTest;

TEST_F(Removal, ThatNeverComesHasItsTimeInTheVerdict) {
  crash(kSun);
  wait(70ms);
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
  EXPECT_EQ(judge().max_removal, 70ms);
  restart(kSun);
  wait(10ms);
  view(kAll);
  wait(50ms);
  EXPECT_EQ(judge().max_removal, 70ms);
}

TEST_F(Removal, IsNotOwedOfNodesThatCannotSendOnOppositeBuses) {
  fault(FaultKind::bus_off, kFcA, 1);
  fault(FaultKind::bus_off, kSun, 2);
  traffic(100ms);
  EXPECT_THAT(breaches(), IsEmpty());
  faults.back().kind = FaultKind::link_down;  // now it cannot hear fc-a
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Excuse, OfCrosswiseBusesIsNotForNodesThatCannotSendOnOppositeOnes) {
  fault(FaultKind::bus_off, kFcA, 1);
  fault(FaultKind::bus_off, kSun, 2);
  wait(5ms);
  restart_group(kAll);
  EXPECT_THAT(breaches(), testing::Contains("order/needless-restart"));
}

using Life = StoryTest;

TEST_F(Life, ThatCrashesInTheInstantOfItsFirstLinesIsOver) {
  crash(kImu);
  wait(10ms);
  view(members);
  restart(kImu);
  wait(10ms);
  submit(kRate);
  crash(kImu);
  traffic(300ms);
  EXPECT_THAT(breaches(), IsEmpty());
}

}  // namespace
}  // namespace kestrel::verify
