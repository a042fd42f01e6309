#include "story.hpp"

namespace kestrel::verify {
namespace {

using Timeliness = StoryTest;
using NoSilentFailure = StoryTest;
using Grace = StoryTest;
using Unknown = StoryTest;

TEST_F(Timeliness, TheDeadlineItselfIsInTime) {
  send(kRate, 2ms);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Timeliness, CatchesOneMemberANanosecondLate) {
  Delivered& slow = delivery(kSun, send(kRate, 2ms));
  slow.by.at += 1ns;
  slow.entry.late = true;
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Timeliness, ACrashedSendersMessageIsStillDue) {
  const record::Event message = submit(kRate);
  wait(200us);
  crash(kImu);
  order(message, 3ms, true);
  wait(10ms);
  view(members);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Timeliness, APausedSendersMessageMayBeLateAndUnflagged) {
  fault(FaultKind::pause, kImu, 0, 3ms).at += 10us;
  send(kRate, 4ms);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Timeliness, ACutOffSendersMessageMayBeLateButMustBeFlagged) {
  fault(FaultKind::link_down, kImu, kBothBuses, 3ms).at += 10us;
  send(kRate, 4ms);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/late-flag"));
}

TEST_F(Timeliness, CatchesARefusalOfACorrectMember) {
  outcome(submit(kRate), EventKind::refuse);
  wait(1ms);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/refused"));
}

TEST_F(Timeliness, CatchesAnAcceptAfterFiftyMilliseconds) {
  const record::Event message = submit(kRate);
  outcome(message, EventKind::accept, order(message), 51ms);
  wait(100ms);
  EXPECT_THAT(breaches(), IsEmpty());
  events.back().at += 1us;
  EXPECT_THAT(breaches(), ElementsAre("timeliness/accept-time"));
}

TEST_F(Timeliness, CatchesALateFlagBetweenCorrectMembers) {
  delivery(kSun, 3).entry.late = true;
  EXPECT_THAT(breaches(), ElementsAre("timeliness/flagged-late"));
}

TEST_F(NoSilentFailure, CatchesASubmitWithNoOutcomeUnlessItsSenderCrashes) {
  submit(kRate);
  wait(2s);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/no-outcome"));
  crash(kImu);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(NoSilentFailure, ASubmitAtTheInstantOfTheCrashNeedsNoOutcome) {
  submit(kRate);
  crash(kImu);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(NoSilentFailure, CatchesASecondOutcome) {
  outcome(events.back(), EventKind::unknown);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/one-outcome"));
}

TEST_F(NoSilentFailure, CatchesAnOutcomeAtAnotherNode) {
  events.back().node = kSun;
  EXPECT_THAT(breaches(), testing::Contains("no_silent_failure/one-outcome"));
}

TEST_F(NoSilentFailure, CatchesARefusedMessageDeliveredBeforeOrAfter) {
  omissions(kBothBuses, 3);
  const record::Event message = submit(kRate);
  order(message, 1ms);
  outcome(message, EventKind::refuse, 0, 500us);
  wait(10ms);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/refused-delivered"));
  events.back().at += 5ms;
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/refused-delivered"));
}

TEST_F(NoSilentFailure, CatchesAnUnflaggedLateDeliveryEvenBeyondTheBound) {
  omissions(kBothBuses, 3);
  const Position position = send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), IsEmpty());
  delivery(kSun, position).entry.late = false;
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/late-flag"));
}

TEST_F(NoSilentFailure, CatchesAnAcceptWhoseFlagIsNotTheSendersOwn) {
  events.back().late = true;
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/accept-flag"));
}

TEST_F(NoSilentFailure, APauseThatEndedBeforeTheSubmitDoesNotExcuseAMissingFlag) {
  fault(FaultKind::pause, kImu, 0, 1ms);
  wait(1ms);
  send(kRate, 4ms);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/late-flag"));
}

TEST_F(NoSilentFailure, ASenderThatIsStillPausedAtTheEndIsOwedItsOutcomes) {
  submit(kRate);
  wait(1ms);
  fault(FaultKind::pause, kImu);
  wait(10ms);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/no-outcome"));
}

TEST_F(Timeliness, ARefusalIsNotExcusedByWhatHappensAfterTheDeadline) {
  outcome(submit(kRate), EventKind::refuse, 0, 5ms);
  wait(1900us);
  omissions(kBothBuses, 3, 0ns);
  wait(10ms);
  EXPECT_THAT(breaches(), IsEmpty());
  for (record::Fault& omission : faults) omission.at += 200us;
  EXPECT_THAT(breaches(), ElementsAre("timeliness/refused"));
}

TEST_F(Timeliness, AnAcceptWaitsOnlyIfFewerThanFPlusOneDisksCanBeWritten) {
  fault(FaultKind::disk_full, kFcA, 0, 60ms);
  const record::Event message = submit(kRate);
  outcome(message, EventKind::accept, order(message), 70ms);
  wait(200ms);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/accept-time"));
  faults.push_back(faults.back());
  faults.back().node = kFcB;
  EXPECT_THAT(breaches(), IsEmpty());
  vehicle().nodes[kSun].role = "computer";
  EXPECT_THAT(breaches(), ElementsAre("timeliness/accept-time")) << "two disks of four are enough";
}

TEST_F(Timeliness, ThreeSyncsAtEitherEndOfTheFiftyMillisecondsAreEnoughForAnAccept) {
  for (const auto& [from, until] : {std::pair(16ms, 60ms), {0ms, 36ms}}) {
    for (const Nanos less : {0ns, 1ns}) {
      Story story;
      story.wait(10ms);
      const record::Event message = story.submit(kRate);
      story.outcome(message, EventKind::accept, story.order(message), 70ms);
      story.fault(FaultKind::sync_fail, kFcA);
      story.fault(FaultKind::sync_fail, kFcB, 0, until + less).at += std::max(from - less, 0ns);
      story.wait(200ms);
      EXPECT_EQ(story.breaches().contains("timeliness/accept-time"), less == 0ns);
    }
  }
}

TEST_F(Timeliness, AnAcceptThatWasPutOffFollowsWithinFiftyMillisecondsOfTheNextThreeSyncs) {
  const record::Event message = submit(kRate);
  outcome(message, EventKind::accept, order(message), 1050ms);
  fault(FaultKind::sync_fail, kFcA);
  fault(FaultKind::sync_fail, kFcB, 0, 700ms);
  wait(715ms - 1ns);
  fault(FaultKind::sync_fail, kFcB, 0, 285ms + 1ns);
  wait(1s);
  EXPECT_THAT(breaches(), IsEmpty());
  events.back().at += 1ns;
  EXPECT_THAT(breaches(), ElementsAre("timeliness/accept-time"));
  events.back().at -= 1ns;
  faults.back().at += 1ns;
  EXPECT_THAT(breaches(), ElementsAre("timeliness/accept-time"));
}

TEST_F(Timeliness, DisksThatAreSlowByThemselvesDoNotPutOffAnAccept) {
  vehicle().hardware.disk_sync = 30ms;
  const record::Event message = submit(kRate);
  outcome(message, EventKind::accept, order(message), 52ms);
  wait(200ms);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/accept-time"));
}

TEST_F(Grace, DoesNotPutOffAnAccept) {
  fault(FaultKind::pause, kImu, 0, 1ms);
  wait(2ms);
  const record::Event message = submit(kRate);
  outcome(message, EventKind::accept, order(message), 52ms);
  wait(100ms);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/accept-time"));
}

TEST_F(Timeliness, ABabblersMessageIsDueUnlessItComesInTheGraceAfterwardsAndAlwaysCountsInTheLatency) {
  fault(FaultKind::babble, kImu, 1, 5ms).at += 10us;
  send(kRate, 4ms, true);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
  faults.back().until -= 2ms;
  const Verdict verdict = judge();
  EXPECT_EQ(verdict.violations(), 0);
  EXPECT_EQ(verdict.latency[0].worst, 4ms);
  EXPECT_EQ(verdict.latency[0].worst_within_bound, 1ms);
}

TEST_F(Timeliness, ADeliveryAtANodeThatWasPausedHasAFigureOfItsOwn) {
  fault(FaultKind::pause, kSun, 0, 7ms);
  Delivered& slow = delivery(kSun, send(kRate));
  slow.by.at += 6ms;
  slow.entry.late = true;
  const Verdict verdict = judge();
  EXPECT_EQ(verdict.violations(), 0);
  EXPECT_EQ(verdict.latency[0].worst, 1ms);
  EXPECT_EQ(verdict.latency[0].worst_anywhere, 7ms);
}

TEST_F(Timeliness, ANodeThatIsCutOffJustAfterTheOthersDeliveredMayFlagItsOwnDelivery) {
  fault(FaultKind::link_down, kSun, kBothBuses, 3ms).at += 1100us;
  Delivered& slow = delivery(kSun, send(kRate));
  slow.by.at += 3ms;
  slow.entry.late = true;
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().tally.late_between_correct, 0);
}

TEST_F(Timeliness, ADeliveryLongAfterItsDeadlineStillCountsAsWithinTheBound) {
  Delivered& slow = delivery(kSun, send(kRate));
  slow.by.at += 399ms;
  slow.entry.late = true;
  wait(500ms);
  EXPECT_EQ(judge().latency[0].worst_within_bound, 400ms);
}

TEST_F(Grace, ARecoveredSendersMessagesHaveNoDeadlineForTwentyMilliseconds) {
  fault(FaultKind::link_down, kImu, kBothBuses, 1ms);
  wait(21ms);
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
  faults.back().until += 1ns;
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Grace, EndsWithTheFirstNewUrgentMessageOnTime) {
  fault(FaultKind::pause, kSun, 0, 1ms);
  wait(2ms);
  send(kRate);
  Delivered& slow = delivery(kSun, send(kRate));
  slow.by.at += 2ms;
  slow.entry.late = true;
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
  faults.back().until += 1500us;  // now the first of the two was submitted during the pause
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Grace, EndsBeforeTheAcceptsHaveToldEqualPayloadsApart) {
  vehicle().streams[kRate].burst = 2;
  fault(FaultKind::pause, kSun, 0, 1ms);
  wait(2ms);
  for (int twin = 0; twin < 2; ++twin) {
    submit(kRate);
    events.back().data = {};
    const record::Event message = events.back();
    outcome(message, EventKind::accept, order(message), 30ms);
  }
  wait(10ms);
  Delivered& slow = delivery(kSun, send(kRate));
  slow.by.at += 2ms;
  slow.entry.late = true;
  wait(30ms);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
  faults.back().until += 1500us;  // now the twins were submitted during the pause
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Grace, IsNotEndedByALessUrgentMessage) {
  fault(FaultKind::pause, kImu, 0, 1ms);
  wait(2ms);
  send(kAngle);
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Grace, ExcusesNobodyElse) {
  fault(FaultKind::pause, kSun, 0, 1ms);
  wait(2ms);
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Grace, AfterARestartDoesNotCoverTheLifeBefore) {
  const record::Event message = submit(kRate);
  wait(100us);
  crash(kImu);
  wait(100us);
  restart(kImu);
  order(message, 3ms, true);
  wait(10ms);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Grace, ExcusesARefusalOnlyOnceTheSenderIsRemoved) {
  fault(FaultKind::pause, kImu, 0, 1ms);
  wait(2ms);
  outcome(submit(kRate), EventKind::refuse, 0, 5ms);
  wait(5ms);
  excluded(kImu);
  wait(20ms);
  EXPECT_THAT(breaches(), IsEmpty());
  events.back().at += 1ns;
  EXPECT_THAT(breaches(), ElementsAre("timeliness/refused"));
}

TEST_F(Grace, DoesNotCoverAMessageThatWasLateBeforeTheFault) {
  fault(FaultKind::pause, kImu, 0, 4ms).at += 2ms;
  send(kRate, 5ms, true);
  EXPECT_THAT(breaches(), IsEmpty());
  faults.back().at += 1ns;
  EXPECT_THAT(breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Timeliness, AFaultBetweenTwoDeliveriesHidesNeitherTheFirstOnesFlagNorItsTime) {
  const Position position = send(kRate, 1500us);
  delivery(kFcA, position).entry.late = true;
  delivery(kSun, position).by.at += 400us;
  wait(-8300us);
  omissions(kBothBuses, 3, 0ns);
  wait(10ms);
  EXPECT_THAT(breaches(), ElementsAre("timeliness/flagged-late"));
  EXPECT_EQ(judge().latency[0].worst_within_bound, 1500us);
}

TEST_F(Timeliness, ANodeThatJoinsAtTheInstantOfASubmitIsOwedTheMessage) {
  Story story;
  story.now = 0ns;
  story.send(kRate, 5ms, true);
  EXPECT_THAT(story.breaches(), ElementsAre("timeliness/deadline"));
}

TEST_F(Unknown, IsABreachForASenderThatStayedAMemberEvenAtShutdownAndBeyondTheBound) {
  const record::Event message = submit(kRate);
  omissions(kBothBuses, 3);
  wait(1s);
  outcome(message, EventKind::unknown);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
}

TEST_F(Unknown, IsAllowedWhileMostDisksCannotBeWritten) {
  const record::Event message = submit(kRate);
  fault(FaultKind::disk_full, kFcA);
  wait(1s);
  outcome(message, EventKind::unknown);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
  crash(kFcB);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Unknown, IsNotAllowedAtShutdownForWhatEndedJustBefore) {
  const record::Event message = submit(kRate);
  for (const NodeId node : {kFcA, kFcB}) fault(FaultKind::disk_full, node, 0, 1s);
  wait(1s);
  outcome(message, EventKind::unknown);
  EXPECT_THAT(breaches(), IsEmpty());
  faults.back().until -= 1ns;
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
}

TEST_F(Unknown, IsNotAllowedForABabblerThatIsStillAMember) {
  const record::Event message = submit(kRate);
  fault(FaultKind::babble, kImu, 1);
  wait(1s);
  outcome(message, EventKind::unknown);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
}

TEST_F(Unknown, IsAllowedForAPausedMemberOnlyIfMostComputersArePaused) {
  const record::Event message = submit(kRate);
  for (const NodeId node : {kImu, kFcA, kFcB}) fault(FaultKind::pause, node);
  wait(10ms);
  outcome(message, EventKind::unknown);
  EXPECT_THAT(breaches(), IsEmpty());
  faults.pop_back();
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
}

TEST_F(Unknown, IsNotAllowedInAnOutageThatLeavesMostDisksInReach) {
  const record::Event message = submit(kRate);
  fault(FaultKind::noise, kNoNode, 1).factor = 0.9;
  fault(FaultKind::split, kNoNode, 2).side = only(kImu) | only(kFcA);
  wait(1s);
  outcome(message, EventKind::unknown);
  EXPECT_THAT(breaches(), IsEmpty());
  faults.back().side |= only(kFcB);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
}

TEST_F(Unknown, IsAllowedAfterARestartOfTheGroupOnlyUntilTheSenderKnowsThatItIsOut) {
  fault(FaultKind::link_down, kImu, kBothBuses, 120ms);
  for (const NodeId node : {kFcA, kFcB}) fault(FaultKind::link_down, node, kBothBuses, 50ms);
  wait(15ms);
  for_each_node(kAll & ~only(kImu), [&](NodeId node) { excluded(node); });
  wait(20ms);
  next += 1000;
  view(kAll & ~only(kImu));
  wait(1ms);
  const record::Event message = submit(kRate);
  wait(1ms);
  excluded(kImu);
  const std::size_t exclusion = events.size() - 1;
  wait(100ms);
  view(kAll);
  outcome(message, EventKind::unknown);
  wait(1s);
  EXPECT_THAT(breaches(), IsEmpty());
  events[exclusion].at = message.at - 1ns;
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
}

TEST_F(Unknown, IsNotAllowedBecauseAJoinerDeliveredBeforeTheOthers) {
  const record::Event message = submit(kRate);
  fault(FaultKind::link_down, kImu, kBothBuses, 10ms);
  wait(5ms);
  excluded(kImu);
  view(members);
  wait(10ms);
  const record::Event angle = submit(kAngle);
  outcome(angle, EventKind::accept, order(angle), 8ms);
  wait(1ms);
  view(kAll);
  delivery(kImu, next - 1).by.at -= 10us;
  wait(1s);
  outcome(message, EventKind::unknown);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
}

TEST_F(Unknown, IsAllowedInAnOutage) {
  const record::Event message = submit(kRate);
  fault(FaultKind::noise, kNoNode, kBothBuses).factor = 0.51;
  wait(1s);
  outcome(message, EventKind::unknown);
  EXPECT_THAT(breaches(), IsEmpty());
  faults.back().factor = 0.5;
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
}

TEST_F(Unknown, ASenderThatWasMerelyExcludedMustAskWhenItIsBack) {
  const record::Event message = submit(kRate);
  fault(FaultKind::pause, kImu, 0, 30ms);
  view(kAll & ~only(kImu));
  wait(31ms);
  excluded(kImu);
  outcome(message, EventKind::unknown);
  EXPECT_THAT(breaches(), IsEmpty()) << "the run ends before it is back";
  wait(50ms);
  view(kAll);
  wait(300ms);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
  events.back().at = now;
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"));
  vehicle().hardware.disk_retention = 100ms;
  EXPECT_THAT(breaches(), IsEmpty()) << "the log may have dropped the answer";
}

TEST_F(Unknown, IsNotAllowedForASenderThatWasRemovedNeedlessly) {
  const record::Event message = submit(kRate);
  wait(1ms);
  excluded(kImu);
  view(members);
  outcome(message, EventKind::unknown);
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-excluded", "no_silent_failure/needless-unknown"));
  faults.push_back({.at = message.at, .until = message.at + 1us, .kind = FaultKind::pause, .node = kImu});
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Unknown, IsAllowedAfterARestartOfTheGroup) {
  const record::Event message = submit(kRate);
  for (const NodeId node : {kFcA, kFcB}) fault(FaultKind::link_down, node, kBothBuses, 50ms);
  wait(15ms);
  for_each_node(kAll, [&](NodeId node) { excluded(node); });
  wait(85ms);
  next += 1000;
  view(kAll);
  outcome(message, EventKind::unknown);
  wait(1s);
  EXPECT_THAT(breaches(), IsEmpty());
  for_each_node(kAll, [&](NodeId node) { delivery(node, next - 1).by.first -= 1000; });
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/needless-unknown"))
      << "the group went on where it was";
}

TEST(FirstView, AReleaseThatWaitedForItIsNoExcess) {
  for (const Nanos early : {290us, 500us}) {
    Story story;
    story.now = 0ns;
    story.deliveries_first = true;
    story.send(kRate);
    story.now -= early;
    story.send(kRate, 3ms, true);
    EXPECT_EQ(story.breaches().contains("timeliness/deadline"), early <= 300us);
  }
}

}  // namespace
}  // namespace kestrel::verify
