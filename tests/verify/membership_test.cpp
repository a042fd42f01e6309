#include "story.hpp"

namespace kestrel::verify {
namespace {

using Membership = StoryTest;
using Recovery = StoryTest;

TEST_F(Membership, TwentyMillisecondsIsInTimeButNotForOneMemberANanosecondLater) {
  crash(kSun);
  wait(20ms);
  view(members);
  wait(10ms);
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().max_removal, 20ms);
  delivery(kImu, next - 1).by.at += 1ns;
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, EveryKindOfFailureNeedsARemoval) {
  for (const FaultKind kind :
       {FaultKind::crash, FaultKind::pause, FaultKind::link_down, FaultKind::bus_off}) {
    Story story;
    story.fault(kind, kSun, kBothBuses);
    story.wait(21ms);
    EXPECT_THAT(story.breaches(), ElementsAre("membership/removal-time")) << static_cast<int>(kind);
  }
}

TEST_F(Membership, ANodeThatRecoversInTimeNeedNotBeRemoved) {
  fault(FaultKind::pause, kSun, 0, 19ms);
  wait(50ms);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Membership, ABurstBesideADeadBusPausesTheClockForAsLongAsItLasts) {
  crash(kSun);
  fault(FaultKind::bus_down, kNoNode, 1, 100ms);
  fault(FaultKind::burst, kNoNode, 2).frames = 50;
  omissions(2, 50);
  wait(19900us);
  view(members);
  wait(10ms);
  EXPECT_THAT(breaches(), IsEmpty());
  delivery(kImu, next - 1).by.at += 1ns;
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, CatchesTheRemovalOfACorrectNode) {
  view(kAll & ~only(kSun));
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-removed"));
}

TEST_F(Membership, ANodeIsProtectedFromTheViewThatAdmitsIt) {
  crash(kSun);
  view(members);
  restart(kSun);
  wait(30ms);
  deliver(members, next++, HistoryEntry::view(kAll));
  wait(1ms);
  view(members);
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-removed"));
}

TEST_F(Membership, ABurstOfFiftyOnBothBusesIsNoExcuseButALongerOneIs) {
  fault(FaultKind::burst, kNoNode, kBothBuses).frames = 50;
  omissions(kBothBuses, 50);
  view(kAll & ~only(kSun));
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-removed"));
  faults.front().frames = 51;
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Membership, LosingOneLinkIsNoExcuse) {
  fault(FaultKind::link_down, kSun, 1);
  wait(15ms);
  excluded(kSun);
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-excluded"));
}

TEST_F(Membership, ARemovalThatWasUnderWayMayFinish) {
  fault(FaultKind::pause, kSun, 0, 15ms);
  wait(17ms);
  view(kAll & ~only(kSun));
  excluded(kSun);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Recovery, CatchesARestartedNodeThatIsNotBackInTwoHundredMilliseconds) {
  crash(kSun);
  view(members);
  restart(kSun);
  wait(200ms);
  view(kAll);
  wait(1ms);
  EXPECT_THAT(breaches(), IsEmpty());
  delivery(kSun, next - 1).by.at += 1us;
  EXPECT_THAT(breaches(), ElementsAre("recovery/rejoin-time"));
}

TEST_F(Recovery, TheClockRunsOnlyWithAQuorum) {
  crash(kFcA);
  crash(kFcB);
  wait(10ms);
  for (const NodeId node : {kFcC, kImu, kSun}) excluded(node);
  wait(1s);
  restart(kFcA);
  wait(190ms);
  next += 1000;
  view(kAll & ~only(kFcB));
  traffic(100ms);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Membership, TheVehicleSetsTheRemovalTime) {
  crash(kSun);
  wait(10ms);
  view(members);
  wait(20ms);
  vehicle().bound.removal = 10ms;
  EXPECT_THAT(breaches(), IsEmpty());
  vehicle().bound.removal = 9999us;
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, ALostQuorumPausesTheClockWithoutStartingItAgain) {
  crash(kSun);
  wait(12ms);
  fault(FaultKind::bus_down, kNoNode, kBothBuses, 7ms);
  wait(15ms);
  view(members);
  wait(30ms);
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().max_removal, 27ms);
  EXPECT_EQ(judge().max_removal_paused, 7ms);
  delivery(kImu, next - 1).by.at += 1ns;
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, OneJammedBusIsAnOutageOnlyIfTheOtherIsJammedDownOrCut) {
  for (const FaultKind other :
       {FaultKind::noise, FaultKind::bus_down, FaultKind::split, FaultKind::link_down, FaultKind::flip}) {
    Story story;
    story.crash(kSun);
    story.fault(FaultKind::noise, kNoNode, 1).factor = 0.6;
    record::Fault& fault = story.fault(other, kImu, 2);
    fault.factor = 0.6;
    fault.side = only(kImu);
    story.wait(50ms);
    const bool outage = other != FaultKind::flip && other != FaultKind::link_down;
    EXPECT_EQ(story.judge().violations(), outage ? 0 : 1) << static_cast<int>(other);
  }
}

TEST_F(Membership, ABurstJamsItsBusForFiveMillisecondsAfterAFrameAndNoLonger) {
  fault(FaultKind::bus_down, kNoNode, 2);
  crash(kSun);
  fault(FaultKind::burst, kNoNode, 1).frames = 2;
  omissions(1, 1, 25ms);
  view(members);
  EXPECT_THAT(breaches(), IsEmpty());
  delivery(kImu, next - 1).by.at += 1ns;
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, ANodeThatLeavesMayGoOnlyOnceItsMessagesHaveTheirOutcomes) {
  for (const bool waits : {true, false}) {
    Story story;
    story.wait(30ms);
    const record::Event message = story.submit(kRate);
    const Position position = story.order(message);
    story.wait(2ms);
    story.fault(FaultKind::leave, kImu);
    if (waits) story.outcome(message, EventKind::accept, position);
    story.wait(1ms);
    story.excluded(kImu);
    story.view(story.members);
    story.fault(FaultKind::left, kImu);
    story.wait(1ms);
    story.crash(kImu);
    story.wait(300ms);
    EXPECT_EQ(story.judge()[Promise::membership].breaches != 0, !waits);
    EXPECT_EQ(story.judge()[Promise::no_silent_failure].breaches != 0, !waits);
  }
}

TEST_F(Membership, ALeaverRefusesNewMessagesAtOnce) {
  fault(FaultKind::leave, kImu);
  wait(1ms);
  outcome(submit(kRate), EventKind::refuse);
  wait(1ms);
  EXPECT_THAT(breaches(), IsEmpty());
  events.back().at += 1ns;
  EXPECT_THAT(breaches(), ElementsAre("membership/leave-refusal", "timeliness/refused"));
  events.back().reason = Refusal::excluded;
  EXPECT_THAT(breaches(), ElementsAre("membership/leave-refusal", "timeliness/refused")) << "it had no fault";
  events.back().at -= 1ns;
  wait(10ms);
  send(kRate);
  EXPECT_THAT(breaches(), ElementsAre("membership/leave-refusal"));
}

TEST_F(Membership, ALeaverReportsExcludedOnceAndStaysOut) {
  fault(FaultKind::leave, kImu);
  excluded(kImu);
  view(members);
  wait(300ms);
  EXPECT_THAT(breaches(), IsEmpty());
  excluded(kImu);
  EXPECT_THAT(breaches(), ElementsAre("membership/leave-excluded"));
  events.pop_back();
  view(kAll);
  EXPECT_THAT(breaches(), ElementsAre("membership/leave-rejoin"));
}

TEST_F(Membership, ALeaverThatIsFreeToGoDoesNotStay) {
  fault(FaultKind::leave, kImu);
  for (const Nanos time : {1ms, 190ms}) {
    wait(time);
    view(members);
  }
  EXPECT_THAT(breaches(), IsEmpty());
  wait(20ms);
  view(members);
  EXPECT_THAT(breaches(), ElementsAre("membership/leave-stayed"));
}

TEST_F(Membership, ALeaverThatAFaultRemovesStillReportsExcludedOnlyAfterItsOutcomes) {
  const record::Event message = submit(kRate);
  wait(1us);
  fault(FaultKind::leave, kImu);
  fault(FaultKind::link_down, kImu, kBothBuses, 10ms);
  view(kAll & ~only(kImu));
  wait(30ms);
  outcome(message, EventKind::refuse);
  excluded(kImu);
  wait(1ms);
  EXPECT_THAT(breaches(), IsEmpty());
  events.back().at -= 1ns;
  EXPECT_THAT(breaches(), ElementsAre("membership/leave-excluded"));
}

TEST_F(Membership, AViewMayNotRemoveALeaverThatHasNotReportedExcluded) {
  fault(FaultKind::leave, kImu);
  wait(3ms);
  view(kAll & ~only(kImu));
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-removed"));
}

TEST_F(Membership, CatchesANodeThatIsSwitchedOffAfterLeavingWithAMessageOpen) {
  submit(kRate);
  wait(1ms);
  fault(FaultKind::left, kImu);
  crash(kImu);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/left-early"));
}

TEST_F(Membership, ARestartWithTheWrongPlanDoesNotStartTheClockAgain) {
  crash(kSun);
  wait(1ms);
  restart(kSun);
  fault(FaultKind::wrong_plan, kSun);
  wait(19ms);
  view(members);
  wait(10ms);
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().max_removal, 20ms);
  delivery(kImu, next - 1).by.at += 1ns;
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, BurstsThatOverlapDestroyTheSameFrames) {
  fault(FaultKind::bus_down, kNoNode, 2);
  for (const int frames : {50, 30}) fault(FaultKind::burst, kNoNode, 1).frames = frames;
  omissions(1, 50);
  excluded(kImu);
  crash(kSun);
  wait(21ms);
  EXPECT_THAT(breaches(), UnorderedElementsAre("membership/correct-excluded", "membership/removal-time"));
}

TEST_F(Membership, ErrorsAimedAtEveryFrameJamABus) {
  for (const auto& [gap, breaches] : {std::pair(180us, 0), {181us, 1}}) {
    Story story;
    story.fault(FaultKind::bus_down, kNoNode, 2);
    story.crash(kSun);
    for (; story.now < 24ms; story.wait(gap)) story.fault(FaultKind::flip, kNoNode, 1);
    EXPECT_EQ(story.judge().violations(), breaches);
  }
}

TEST_F(Membership, AComputerWhoseWakingRestoresTheQuorumHasItsOwnGrace) {
  frames(kImu, 1);
  crash(kFcA);
  wait(10ms);
  fault(FaultKind::pause, kFcB, 0, 5ms);
  wait(10ms);
  view(members);
  delivery(kFcB, next - 1).by.at += 14ms;
  wait(50ms);
  EXPECT_THAT(breaches(), IsEmpty());
  delivery(kFcB, next - 1).by.at += 2ms;
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, ALostQuorumIsNoExcuseForAViewThatHoldsANodeThatFailedLongBefore) {
  crash(kSun);
  view(members);
  wait(50ms);
  fault(FaultKind::bus_down, kNoNode, kBothBuses, 5ms);
  wait(6ms);
  deliver(members, next++, HistoryEntry::view(kAll));
  wait(1ms);
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, ABabblerJamsItsBusesOnlyWithoutAGuardian) {
  crash(kSun);
  fault(FaultKind::babble, kImu, kBothBuses);
  wait(50ms);
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
  vehicle().hardware.guardian = false;
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Membership, TheClockRunsBeyondTheBound) {
  fault(FaultKind::link_down, kFcA, 1);
  fault(FaultKind::link_down, kImu, 2);
  fault(FaultKind::disk_full, kFcB);
  fault(FaultKind::disk_full, kFcC);
  crash(kSun);
  wait(21ms);
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, TheClockRunsForComputersThatAreCorrectButNotYetMembers) {
  for (const NodeId node : {kFcA, kFcB}) {
    crash(node);
    restart(node);
  }
  crash(kSun);
  wait(21ms);
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, AMemberThatHasJustRecoveredOwesTheViewOnlyOnceItsGraceIsOver) {
  crash(kSun);
  wait(5ms);
  fault(FaultKind::pause, kImu, 0, 10ms);
  view(members);
  delivery(kImu, next - 1).by.at += 29ms;
  wait(50ms);
  EXPECT_THAT(breaches(), IsEmpty());
  delivery(kImu, next - 1).by.at += 2ms;
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, CatchesAFailedNodeThatIsLetBackIn) {
  crash(kSun);
  view(members);
  wait(50ms);
  deliver(members, next++, HistoryEntry::view(kAll));
  wait(1ms);
  EXPECT_THAT(breaches(), ElementsAre("membership/removal-time"));
}

TEST_F(Membership, ARecoveredNodeMayBeRemovedForTwentyMillisecondsAndNoLonger) {
  fault(FaultKind::pause, kSun, 0, 5ms);
  wait(25ms);
  view(kAll & ~only(kSun));
  EXPECT_THAT(breaches(), IsEmpty());
  faults.back().until -= 1ns;
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-removed"));
  vehicle().bound.removal = 21ms;
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Membership, BeingBeyondTheBoundExcusesAnExclusionButHavingBeenDoesNot) {
  omissions(kBothBuses, 3, 0ns);
  wait(9ms);
  excluded(kSun);
  wait(10ms);
  EXPECT_THAT(breaches(), IsEmpty());
  events.back().at += 2ms;
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-excluded"));
}

TEST_F(Membership, ABurstOnANodesOnlyBusIsNoExcuse) {
  fault(FaultKind::link_down, kSun, 2);
  wait(20ms);
  fault(FaultKind::burst, kNoNode, 1).frames = 50;
  omissions(1, 50);
  excluded(kSun);
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-excluded"));
}

TEST_F(Membership, ARestartOfTheGroupIsNoExcuseOnceAMajorityHasBeenBackForTwentyMilliseconds) {
  for (const NodeId node : {kFcA, kFcB}) {
    crash(node);
    wait(1ms);
    restart(node);
    wait(1ms);
  }
  wait(30ms);
  view(kAll);
  wait(20ms - 1us);
  excluded(kSun);
  wait(10ms);
  EXPECT_THAT(breaches(), IsEmpty());
  events.back().at += 1ns;
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-excluded"));
}

// The sensor reaches two computers, one of which has restarted and is slow to rejoin.
TEST_F(Membership, AComputerThatAFaultPutOutIsNotCountedUntilItsTimeToRejoinExpires) {
  frames(kImu, 1);
  crash(kFcA);
  view(members);
  restart(kFcA);
  wait(199ms);
  fault(FaultKind::link_down, kFcB, kBothBuses, 500us);
  wait(20500us);
  excluded(kSun);
  wait(1ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/rejoin-time"));
  faults.back().at += 1001us;
  faults.back().until += 1001us;
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-excluded", "recovery/rejoin-time"));
}

TEST_F(Membership, ANeedlessRemovalDoesNotTakeTheRunBeyondTheBound) {
  view(kAll & ~only(kFcA));
  wait(1ms);
  fault(FaultKind::pause, kFcB, 0, 5ms);
  wait(10ms);
  send(kRate, 3ms, true);
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-removed", "timeliness/deadline"));
  faults.insert(faults.begin(), {.at = 90ms, .until = 95ms, .kind = FaultKind::pause, .node = kFcA});
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Membership, TheSlowestRemovalCountsABabblerButKeepsItApartFromThoseThatAreOwed) {
  fault(FaultKind::babble, kSun, kBothBuses);
  wait(30ms);
  view(kAll & ~only(kSun));
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().max_removal, 30ms);
  EXPECT_EQ(judge().max_owed_removal, 0ms);
}

TEST_F(Membership, ANodeThatIsMissingAfterAPowerCycleWasNotRemovedByAnybody) {
  fault(FaultKind::power_cycle);
  for (const NodeId node : {kFcA, kFcB, kFcC, kImu}) restart(node);
  wait(30ms);
  next += 1000;
  view(kAll & ~only(kSun));
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().max_removal, 0ms);
}

TEST_F(Recovery, AnOutageIsNotCountedButDoesNotStartTheClockAgain) {
  crash(kSun);
  view(members);
  restart(kSun);
  wait(100ms);
  fault(FaultKind::noise, kNoNode, kBothBuses, 50ms).factor = 0.9;
  wait(150ms);
  view(kAll);
  wait(1ms);
  EXPECT_THAT(breaches(), IsEmpty());
  delivery(kSun, next - 1).by.at += 1us;
  EXPECT_THAT(breaches(), ElementsAre("recovery/rejoin-time"));
}

TEST_F(Recovery, FullDisksAreNoExcuseWhileMostComputersAreMembers) {
  fault(FaultKind::disk_full, kFcA);
  fault(FaultKind::disk_full, kFcB);
  crash(kSun);
  view(members);
  restart(kSun);
  wait(201ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/rejoin-time"));
}

TEST_F(Recovery, TheClockPausesWhileTheGroupMustRestartWithFewerThanFPlusOneDisks) {
  fault(FaultKind::power_cycle);
  for (const NodeId node : {kFcA, kFcB, kImu, kSun}) restart(node);
  wait(100ms);
  fault(FaultKind::sync_fail, kFcA, 0, 50ms);
  wait(150ms);
  EXPECT_THAT(breaches(), IsEmpty());
  faults.back().until -= 1ns;
  EXPECT_THAT(breaches(), ElementsAre("recovery/rejoin-time"));
}

TEST_F(Recovery, FPlusOneDisksAreEnoughEvenIfTheyAreNoMajority) {
  vehicle().nodes[kImu].role = "computer";
  for (const NodeId node : {kFcA, kFcB}) fault(FaultKind::sync_fail, node);
  fault(FaultKind::power_cycle);
  for_each_node(kAll, [&](NodeId node) { restart(node); });
  wait(201ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/rejoin-time"));
}

TEST_F(Recovery, ANeedlessRestartDoesNotPauseTheClock) {
  for (const NodeId node : {kFcA, kFcB}) fault(FaultKind::sync_fail, node);
  omissions(kBothBuses, 3);
  for_each_node(kAll, [&](NodeId node) { excluded(node); });
  wait(300ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/rejoin-time"));
  faults.push_back({.at = faults.back().at,
                    .until = faults.back().at + 1ms,
                    .kind = FaultKind::bus_down,
                    .buses = kBothBuses});
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Recovery, AnEmptyDiskIsNoPartOfAQuorumWhileAComputerIsMissing) {
  fault(FaultKind::power_cycle).side = only(kFcA);
  for (const NodeId node : {kFcA, kFcB, kImu, kSun}) restart(node);
  wait(300ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/rejoin-time"));
  faults.front().disk = vehicle::DiskFate::empty;
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().quorum_lost_at, faults.front().at);
  restart(kFcC);
  wait(201ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/rejoin-time"));
}

}  // namespace
}  // namespace kestrel::verify
