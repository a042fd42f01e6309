// Which stretches of a run are within the bound, and which streams have their Timeliness.
#include "story.hpp"

namespace kestrel::verify {
namespace {

using Bound = StoryTest;
using Rate = StoryTest;

TEST_F(Bound, OneGoodBusIsEnough) {
  omissions(1, 50);
  omissions(2, 2);
  EXPECT_EQ(judge().share_within_bound, 1);
}

TEST_F(Bound, EndsAtOmissionKPlusOneAndReturnsWhenTheFirstLeavesTheWindow) {
  fault(FaultKind::bus_down, kNoNode, 2);
  omissions(1, 6, 5ms);
  wait(20ms);
  EXPECT_THAT(judge().beyond_bound, IsEmpty());
  const Nanos start = now;
  omissions(1, 3, 4ms);
  const Verdict verdict = judge();
  ASSERT_EQ(verdict.beyond_bound.size(), 1);
  EXPECT_EQ(verdict.beyond_bound[0].from, start + 8ms);
  EXPECT_EQ(verdict.beyond_bound[0].to, start + 10ms);
  EXPECT_NEAR(verdict.share_within_bound, 1 - 2.0 / 162, 1e-4);
}

TEST_F(Bound, NeedsOneBusThatJoinsAllCorrectNodes) {
  fault(FaultKind::link_down, kImu, 1);
  wait(20ms);
  EXPECT_EQ(judge().share_within_bound, 1);
  fault(FaultKind::bus_off, kSun, 2);
  wait(20ms);
  EXPECT_LT(judge().share_within_bound, 1);
}

TEST_F(Bound, ASideWithoutAMajorityIsNotCorrectSoTheRestAreJoined) {
  fault(FaultKind::split, kNoNode, kBothBuses).side = only(kSun);
  wait(10ms);
  EXPECT_EQ(judge().share_within_bound, 1);
}

TEST_F(Bound, CountsFailedNodesOnlyWhileTheyAreInTheView) {
  crash(kSun);
  wait(5ms);
  view(members);
  crash(kFcA);
  wait(5ms);
  EXPECT_EQ(judge().share_within_bound, 1);
  crash(kImu);
  wait(5ms);
  EXPECT_LT(judge().share_within_bound, 1);
}

TEST_F(Bound, ClocksMustKeepTheErrorThatTheyClaim) {
  traffic(10ms);
  counters = {{"clock_bound_ns", 30'000}, {"clock_spread_ns", 30'000}};
  EXPECT_THAT(breaches(), IsEmpty());
  ++counters["clock_spread_ns"];
  EXPECT_THAT(breaches(), testing::ElementsAre("no_silent_failure/clock-error"));
}

TEST_F(Bound, ResumingARunEndsItsEarlierFaults) {
  fault(FaultKind::link_down, kSun, kBothBuses);
  fault(FaultKind::resume);
  power_cycle();
  traffic(100ms);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Bound, CountsComputersOutsideTheView) {
  crash(kFcA);
  view(members);
  restart(kFcA);
  crash(kFcB);
  wait(5ms);
  EXPECT_THAT(judge().beyond_bound,
              ElementsAre(testing::Field(&Stretch::cause, "more than f computers out")));
}

TEST_F(Bound, ARestartedComputerIsOutsideTheViewUntilItRejoins) {
  crash(kFcA);
  wait(1ms);
  restart(kFcA);
  wait(1ms);
  EXPECT_THAT(judge().beyond_bound, IsEmpty());
  crash(kFcB);
  wait(5ms);
  EXPECT_THAT(judge().beyond_bound,
              ElementsAre(testing::Field(&Stretch::cause, "more than f computers out")));
}

TEST_F(Bound, ASenderThatCanCallsFaultySpoilsItsBus) {
  fault(FaultKind::bus_down, kNoNode, 2);
  for (int failures = 1; failures <= 16; ++failures) {
    EXPECT_EQ(judge().share_within_bound, 1);
    attempts.push_back(
        {.start = now, .end = now + 100us, .senders = only(kImu), .error = record::WireError::bit});
    omissions(1, 1, 6ms);
  }
  EXPECT_LT(judge().share_within_bound, 1);
}

TEST_F(Bound, FramesThatNobodyHeardAcrossACutDoNotSpoilTheBusAfterIt) {
  fault(FaultKind::bus_down, kNoNode, 2);
  for (int failures = 1; failures <= 20; ++failures, wait(6ms)) {
    attempts.push_back({.start = now,
                        .end = now + 100us,
                        .senders = only(kImu),
                        .error = record::WireError::acknowledgement});
  }
  EXPECT_EQ(judge().share_within_bound, 1);
}

TEST_F(Bound, ABurstThatLeavesASenderErrorPassiveEndsWithItsLastWindow) {
  fault(FaultKind::bus_down, kNoNode, 2);
  for (int failures = 1; failures <= 20; ++failures) {
    attempts.push_back(
        {.start = now, .end = now + 100us, .senders = only(kImu), .error = record::WireError::bit});
    omissions(1, 1);
  }
  wait(1s);
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), testing::Contains("timeliness/deadline"));
}

TEST_F(Bound, DeadlinesMustHoldAgainAfterHalfASecond) {
  omissions(kBothBuses, 3, 0ns);
  traffic(510ms);
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), IsEmpty());
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), ElementsAre("recovery/deadline", "timeliness/deadline"));
}

TEST_F(Bound, ABabblerCountsOnlyWithoutAGuardian) {
  fault(FaultKind::babble, kSun, 1, 10ms);
  wait(20ms);
  EXPECT_THAT(judge().beyond_bound, IsEmpty());
  vehicle().hardware.guardian = false;
  EXPECT_THAT(judge().beyond_bound,
              ElementsAre(testing::Field(&Stretch::cause, "a node babbles without a guardian")));
}

TEST_F(Bound, FullDisksAreNoPartOfIt) {
  fault(FaultKind::disk_full, kFcA);
  fault(FaultKind::sync_fail, kFcB);
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Bound, ANodeThatNeedsARelayToReachAMajorityIsCutOff) {
  fault(FaultKind::link_down, kSun, 2);
  fault(FaultKind::split, kNoNode, 1).side = only(kFcA) | only(kSun);
  wait(21ms);
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Rate, AStreamOverItsRateLosesItsOwnTimelinessAndNoOther) {
  wait(-200us);
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().share_within_bound, 1);
  EXPECT_DOUBLE_EQ(judge().share_judged(), 10.0 / 11);
  delivery(kFcA, send(kAngle)).entry.late = true;
  EXPECT_THAT(breaches(), ElementsAre("timeliness/flagged-late"));
}

TEST_F(Rate, AReleaseThatIsUnderAFrameEarlyIsPutDownToTheClock) {
  wait(-180us);
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Rate, JitterAndBurstsThatAreDeclaredAreNoExcess) {
  vehicle().streams[kRate].jitter = 1ms;
  wait(-1ms);
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));

  Story story;
  story.vehicle().streams[kRate].burst = 2;
  story.outcome(story.submit(kRate), EventKind::refuse);
  story.outcome(story.submit(kRate), EventKind::refuse);
  story.wait(1ms);
  EXPECT_EQ(story.judge().violations(), 2);
  story.outcome(story.submit(kRate), EventKind::refuse);
  story.wait(1ms);
  EXPECT_EQ(story.judge().violations(), 2);
}

TEST_F(Rate, TimelinessIsBackHalfASecondAfterTheLastExcess) {
  wait(-1ms);
  traffic(500ms);
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), IsEmpty());
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Rate, DeclaredJitterAfterAnExcessIsNoFurtherExcess) {
  vehicle().streams[kRate].jitter = 1ms;
  wait(-2ms);
  traffic(600ms);
  wait(-500us);
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Rate, AStreamThatKeepsItsRateInASurgeKeepsItsDeadline) {
  record::Fault& surge = fault(FaultKind::surge);
  surge.factor = 2;
  surge.class_index = 0;
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Rate, ASurgeExcusesOnlyItsClassAndOnlyTimeliness) {
  wait(-10us);
  record::Fault& surge = fault(FaultKind::surge);
  surge.factor = 1.01;
  surge.class_index = 0;
  const Position position = send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), IsEmpty());
  surge.class_index = 1;
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
  surge.class_index = 0;
  delivery(kSun, position).entry.late = false;
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/late-flag"));
}

}  // namespace
}  // namespace kestrel::verify
