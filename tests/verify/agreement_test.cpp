#include "story.hpp"

namespace kestrel::verify {
namespace {

using Agreement = StoryTest;
using Order = StoryTest;
using Durability = StoryTest;
using EqualPayloads = StoryTest;
using testing::Contains;
using testing::HasSubstr;

TEST_F(Agreement, AFaultlessRunPassesAndIsCounted) {
  const Verdict verdict = judge();
  EXPECT_EQ(verdict.violations(), 0);
  EXPECT_EQ(verdict.tally.submitted, 10);
  EXPECT_EQ(verdict.tally.accepted, 10);
  EXPECT_EQ(verdict.tally.delivered, 10);
  EXPECT_EQ(verdict.latency[0].worst, 1ms);
  EXPECT_EQ(verdict.share_within_bound, 1);
}

TEST_F(Agreement, CatchesDifferentDataAndShowsTheLine) {
  delivery(kSun, 3).entry.data[0] = 0xAB;
  EXPECT_THAT(breaches(), Contains("agreement/same-position"));
  EXPECT_EQ(
      judge()[Promise::agreement].first.front().event,
      R"({"ev":"deliver","t":21001,"node":"sun","life":1,"pos":3,"stream":"imu.rate","data":"ab00","late":false})");
}

TEST_F(Agreement, CatchesDifferentViews) {
  delivery(kSun, 0).entry = HistoryEntry::view(kAll & ~only(kFcA));
  EXPECT_THAT(breaches(), Contains("agreement/same-position"));
}

TEST_F(Agreement, CatchesAPausedNodeThatWakesLongAfterWithOtherData) {
  fault(FaultKind::pause, kSun, 0, 90s);
  const Position missed = next;
  view(kAll & ~only(kSun));
  traffic(90s);
  deliver(only(kSun), missed, HistoryEntry::view(kAll));
  wait(1us);
  excluded(kSun);
  EXPECT_THAT(breaches(), ElementsAre("agreement/same-position"));
  delivery(kSun, missed).entry = log[missed];
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Agreement, ANodePausedAsTheGroupRestartsMayDeliverItsJoiningViewLongAfter) {
  wait(1ms);
  power_cycle();
  Delivered& joining = delivery(kSun, next - 1);
  joining.by.at += 60s;
  fault(FaultKind::pause, kSun, 0, 60s - 1ms).at -= 1ms;
  view(kAll & ~only(kSun));
  traffic(60s);
  excluded(kSun);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Agreement, CatchesAPositionFromLongAgo) {
  crash(kSun);
  view(members);
  const Position position = next + 20'000;
  traffic(300s);
  restart(kSun);
  deliver(only(kSun), position, HistoryEntry::view(kAll));
  EXPECT_THAT(breaches(), ElementsAre("agreement/stale-position"));
}

TEST_F(Agreement, CatchesASkippedPosition) {
  drop_delivery(kSun, 3);
  EXPECT_THAT(breaches(), Contains("agreement/gap"));
}

TEST_F(Agreement, CatchesAMessageThatNobodySubmitted) {
  deliver(kAll, next++, {{9, 9}, kRate, 2});
  EXPECT_THAT(breaches(), ElementsAre("agreement/not-submitted"));
}

TEST_F(Agreement, CatchesAMessageAtTwoPositions) {
  deliver(kAll, next, log[next - 1]);
  EXPECT_THAT(breaches(), ElementsAre("agreement/twice"));
}

TEST_F(Agreement, CatchesOneAllZeroMessageTooMany) {
  send(kAngle);
  send(kAngle);
  deliver(kAll, next, log[next - 1]);
  EXPECT_THAT(breaches(), ElementsAre("agreement/twice"));
}

TEST_F(Agreement, CatchesADeliveryAfterExcludedWithoutAView) {
  fault(FaultKind::pause, kSun, 0, 5ms);
  wait(5ms);
  excluded(kSun);
  members = kAll;
  send(kRate);
  EXPECT_THAT(breaches(), ElementsAre("agreement/joining-view"));
}

TEST_F(Agreement, AllZeroMessagesAreMatchedPastRefusedAndLostOnes) {
  submit(kAngle);  // lost with its sender
  wait(1ms);
  crash(kSun);
  wait(10ms);
  view(members);
  traffic(100ms);
  restart(kSun);
  wait(1ms);
  outcome(submit(kAngle), EventKind::refuse);
  wait(10ms);
  view(kAll);
  send(kAngle, 3ms);
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().latency[1].worst, 3ms);
}

TEST_F(Agreement, AnAllZeroMessageThatIsRefusedOnlyAfterTheRejoinIsPassedOver) {
  const record::Event stuck = submit(kAngle);
  fault(FaultKind::link_down, kSun, kBothBuses, 60ms);
  wait(10ms);
  excluded(kSun);
  view(members);
  traffic(60ms);
  view(kAll);
  send(kAngle);
  outcome(stuck, EventKind::refuse);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Order, CatchesAPositionDeliveredAgain) {
  deliver(only(kSun), next - 1, log[next - 1]);
  EXPECT_THAT(breaches(), Contains("order/position-repeats"));
}

TEST_F(Order, CatchesTwoPositionsSwappedAtOneNode) {
  std::swap(delivery(kSun, 3).by.at, delivery(kSun, 4).by.at);
  EXPECT_THAT(breaches(), Contains("order/position-repeats"));
}

TEST_F(Order, CatchesAStreamOutOfSubmitOrder) {
  const record::Event first = submit(kRate);
  const record::Event second = submit(kRate);
  outcome(second, EventKind::accept, order(second), 5ms);
  outcome(first, EventKind::accept, order(first), 5ms);
  wait(10ms);
  EXPECT_THAT(breaches(), ElementsAre("order/stream-order"));
}

TEST_F(Order, CatchesSubmitsThatSkipANumber) {
  events.erase(events.begin() + 2, events.begin() + 4);
  EXPECT_THAT(breaches(), Contains("order/submit-number"));
}

TEST_F(Order, CatchesAHoleWithoutARestartOfTheGroup) {
  next += 5;
  view(kAll);
  traffic(20ms);
  EXPECT_THAT(breaches(), ElementsAre("agreement/gap", "order/needless-restart"));
}

TEST_F(Agreement, CatchesASkipByWhicheverMemberIsAheadOfTheOthers) {
  const Position skipped = order(submit(kRate), 1500us);
  drop_delivery(kSun, skipped);
  const record::Event later = submit(kAngle);
  const Position position = order(later, 1600us);
  drop_delivery(kSun, position);
  deliver(only(kSun), position, log.at(position));
  EXPECT_THAT(breaches(), Contains("agreement/gap"));
}

TEST_F(Order, APowerCycleMayLeaveAHoleAndOpenMessages) {
  submit(kRate);
  wait(1ms);
  power_cycle();
  traffic(1s);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Order, WhatWasAgreedAsTheQuorumWasLostMayReachOnlyAStalledNodeOrNobody) {
  const record::Event message = submit(kRate);
  const Position missed = next++;
  log[missed] = {message.data, kRate, 2, true};
  wait(1ms);
  fault(FaultKind::pause, kSun, 0, 3s);
  fault(FaultKind::bus_down, kNoNode, kBothBuses, 100ms);
  wait(50ms);
  for (const NodeId node : {kFcA, kFcB, kFcC, kImu}) excluded(node);
  wait(60ms);
  view(kAll & ~only(kSun));
  outcome(message, EventKind::accept, missed, 0ns, true);
  traffic(2900ms);
  EXPECT_THAT(breaches(), IsEmpty());
  deliver(only(kSun), missed, log[missed]);
  EXPECT_THAT(breaches(), IsEmpty());
  deliveries.back().entry.data[1] = 9;
  EXPECT_THAT(breaches(), Contains("agreement/not-submitted"));
}

TEST_F(Order, CatchesPositionsUsedAgainAfterAPowerCycle) {
  next -= (Position{1} << 40) + next;
  power_cycle();
  EXPECT_THAT(breaches(), Contains("order/position-repeats"));
}

TEST_F(Durability, CatchesAnAcceptedMessageMissingFromTheDisks) {
  log.erase(4);
  EXPECT_THAT(breaches(), ElementsAre("durability/lost"));
  EXPECT_THAT(judge()[Promise::durability].first.front().what,
              testing::EndsWith("at position 4 (the run was inside the stated limits)"));
}

TEST_F(Durability, CatchesAViewMissingFromTheDisks) {
  log.erase(0);
  EXPECT_THAT(breaches(), ElementsAre("durability/hole"));
}

TEST_F(Durability, TheLogMayLackWhatWasNeverAcceptedUnlessAnAcceptedMessageFollows) {
  const Position lacking = order(submit(kRate));
  wait(2ms);
  crash(kImu);
  view(members);
  log.erase(lacking);
  EXPECT_THAT(breaches(), IsEmpty());
  send(kAngle);
  EXPECT_THAT(breaches(), ElementsAre("durability/hole"));
}

TEST_F(Durability, LocatesAChangedEntryInALongLog) {
  traffic(60s);
  log[5000].data[1] ^= 1;
  EXPECT_THAT(breaches(), UnorderedElementsAre("durability/changed", "agreement/log-differs"));
  EXPECT_THAT(judge()[Promise::durability].first.front().what, testing::EndsWith("at position 5000"));
}

TEST_F(Durability, CatchesDisksThatDisagree) {
  disks_differ_at = 4;
  EXPECT_THAT(breaches(), ElementsAre("agreement/disks-differ"));
}

TEST_F(Durability, AnUnacceptedTailAndWhatRetentionDroppedMayBeMissing) {
  const Position tail = order(submit(kRate));
  wait(2ms);
  crash(kImu);
  log.erase(tail);
  log.erase(1);
  retained_from = 2;
  EXPECT_THAT(breaches(), ElementsAre("durability/lost")) << "the user set no limit";
  vehicle().hardware.disk_retention = 50ms;
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Durability, ALossPastFDisksIsStillABreachAndSaysSo) {
  log.erase(4);
  power_cycle();
  faults.front().disk = vehicle::DiskFate::empty;
  faults.front().side = only(kFcA);
  EXPECT_THAT(breaches(), ElementsAre("durability/lost"));
  EXPECT_FALSE(judge().passed_limit);
  faults.front().side |= only(kFcB);
  EXPECT_THAT(breaches(), ElementsAre("durability/lost"));
  EXPECT_THAT(judge()[Promise::durability].first.front().what, HasSubstr("past a stated limit"));
}

TEST_F(Durability, ADiskCountsAsLostUntilTheBusesCouldHaveRefilledIt) {
  for (const auto& [gap, passed] : {std::pair(10ms, true), {200ms, false}}) {
    Story story;
    story.traffic(10s);
    for (const NodeId node : {kFcA, kFcB, kFcC}) {
      story.crash(node);
      story.faults.back().disk = vehicle::DiskFate::empty;
      story.restart(node);
      story.view(kAll);
      story.wait(gap);
    }
    EXPECT_EQ(story.judge().passed_limit.has_value(), passed);
  }
}

TEST_F(Durability, OnlyTransfersAndIdleTimeAreSpareCapacity) {
  using can::Purpose;
  for (const auto& [purpose, gap, passed] : {std::tuple(Purpose::data, 3us, true),
                                             {Purpose::data, 100us, false},
                                             {Purpose::transfer, 0us, false}}) {
    Story story;
    story.traffic(1s);
    for (const NodeId node : {kFcA, kFcB, kFcC}) {
      story.crash(node);
      story.faults.back().disk = vehicle::DiskFate::empty;
      story.restart(node);
      story.view(kAll);
      story.wait(200ms);
    }
    for (Nanos at{}; at < story.now; at += 130us + gap) {
      for (BusId bus = 0; bus < kBusCount; ++bus)
        story.attempts.push_back({.start = at, .end = at + 130us, .bus = bus, .purpose = purpose});
    }
    EXPECT_EQ(story.judge().passed_limit.has_value(), passed);
  }
}

TEST_F(Durability, ARestartThatFindsMoreThanFComputersMissingOrOldIsPastALimit) {
  fault(FaultKind::power_cycle).side = only(kFcA);
  for (const NodeId node : {kFcA, kFcB, kImu, kSun}) restart(node);
  wait(50ms);
  next += 1000;
  view(kAll & ~only(kFcC));
  EXPECT_FALSE(judge().passed_limit);
  faults.front().disk = vehicle::DiskFate::old;
  EXPECT_THAT(judge().passed_limit,
              testing::Optional(testing::Field(&PassedLimit::limit, HasSubstr("restarted"))));
}

TEST_F(Durability, ARestartThatUsesPositionsAgainIsPastThatLimitToo) {
  fault(FaultKind::power_cycle).side = only(kFcA);
  faults.front().disk = vehicle::DiskFate::old;
  for (const NodeId node : {kFcA, kFcB, kImu, kSun}) restart(node);
  wait(50ms);
  next = 0;
  view(kAll & ~only(kFcC));
  EXPECT_THAT(breaches(), Contains("agreement/same-position"));
  EXPECT_TRUE(judge().passed_limit);
}

TEST_F(Durability, CatchesAnAcceptThatNamesTheWrongPosition) {
  events.back().position = 0;
  EXPECT_THAT(breaches(), Contains("durability/accept-position"));
}

TEST_F(Durability, CatchesAnAcceptedMessageThatNobodyDelivers) {
  const record::Event message = submit(kRate);
  outcome(message, EventKind::accept, next, 5ms);
  log[next] = {message.data, kRate, 2};
  wait(100ms);
  EXPECT_THAT(breaches(), Contains("durability/accepted-undelivered"));
}

TEST_F(Durability, CatchesAMemberThatFallsSilentEvenBeyondTheBound) {
  omissions(kBothBuses, 5);
  drop_delivery(kSun, send(kRate));
  EXPECT_THAT(breaches(), ElementsAre("agreement/stopped-short", "durability/member-behind"));
}

TEST_F(Durability, AMemberMayEndBehindOnlyIfItIsFaultyOrCatchingUp) {
  omissions(kBothBuses, 5);
  drop_delivery(kSun, send(kRate));
  fault(FaultKind::noise, kNoNode, kBothBuses).factor = 1;
  fault(FaultKind::babble, kSun, 1, 80ms);
  wait(100ms);
  EXPECT_THAT(breaches(), IsEmpty());
  wait(1ns);
  EXPECT_THAT(breaches(), UnorderedElementsAre("durability/member-behind", "agreement/stopped-short"));
}

TEST_F(Durability, MembersThatAllLeaveMustHaveBeenFaultyForAnAcceptedMessageToReachNobody) {
  omissions(kBothBuses, 3, 0ns);
  const record::Event message = submit(kRate);
  const Position missed = next++;
  log[missed] = {message.data, kRate, 2};
  wait(5ms);
  for_each_node(kAll, [&](NodeId node) { excluded(node); });
  wait(50ms);
  view(kAll);
  outcome(message, EventKind::accept, missed);
  wait(1s);
  EXPECT_THAT(breaches(), ElementsAre("durability/accepted-undelivered", "order/needless-restart"));
  faults.push_back(
      {.at = message.at + 1ms, .until = message.at + 2ms, .kind = FaultKind::split, .buses = kBothBuses});
  faults.back().side = only(kFcA);
  faults.push_back(faults.back());
  faults.back().side = only(kFcB);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Order, ComputersThatExcludeThemselvesWithinTheBoundEarnNoHole) {
  for_each_node(kAll, [&](NodeId node) { excluded(node); });
  wait(50ms);
  next += 1000;
  view(kAll);
  EXPECT_THAT(breaches(), UnorderedElementsAre("membership/correct-excluded", "order/needless-restart"));
}

// Each computer is cut off in turn, so each may report `excluded`.
TEST_F(Order, ARestartExcusesNothingUnlessAMajorityWasApartAtOnce) {
  const record::Event accepted = submit(kRate);
  const record::Event lost = submit(kAngle);
  const Position missed = next++;
  log[missed] = {accepted.data, kRate, 2};
  for (const NodeId node : {kFcA, kFcB, kFcC, kImu, kSun}) {
    wait(2ms);
    fault(FaultKind::link_down, node, kBothBuses, 2ms - 1ns);
  }
  wait(3ms);
  for_each_node(kAll, [&](NodeId node) { excluded(node); });
  wait(50ms);
  next += 1000;
  view(kAll);
  outcome(accepted, EventKind::accept, missed);
  outcome(lost, EventKind::unknown);
  wait(1s);
  EXPECT_THAT(breaches(), ElementsAre("durability/accepted-undelivered", "no_silent_failure/needless-unknown",
                                      "order/needless-restart"));
  faults.front().until += 2ns;
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Order, BusesThatAreJammedDoNotCostTheQuorum) {
  for (const int frames : {50, 51}) {
    Story story;
    story.fault(FaultKind::burst, kNoNode, kBothBuses).frames = frames;
    story.omissions(kBothBuses, frames);
    for_each_node(kAll, [&](NodeId node) { story.excluded(node); });
    story.wait(50ms);
    story.next += 1000;
    story.view(kAll);
    EXPECT_TRUE(story.breaches().contains("order/needless-restart"));
  }
}

TEST_F(Order, AComputerThatWasRemovedNeedlesslyStillCountsForTheQuorum) {
  view(kAll & ~only(kFcA));
  wait(1ms);
  crash(kFcB);
  wait(10ms);
  for (const NodeId node : {kFcA, kFcC, kImu, kSun}) excluded(node);
  wait(50ms);
  next += 1000;
  view(kAll & ~only(kFcB));
  EXPECT_THAT(breaches(), ElementsAre("membership/correct-excluded", "membership/correct-removed",
                                      "order/needless-restart"));
  faults.insert(faults.begin(), {.at = 90ms, .until = 95ms, .kind = FaultKind::pause, .node = kFcA});
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Order, ARestartIsNotExcusedByItsOwnFirstView) {
  fault(FaultKind::noise, kNoNode, kBothBuses).factor = 1;
  omissions(kBothBuses, 60);
  crash(kFcA);
  wait(1ms);
  restart(kFcA);
  for (const NodeId node : {kFcB, kImu, kSun}) excluded(node);
  omissions(kBothBuses, 10, 1ms);
  next += 1000;
  const NodeSet rest = kAll & ~only(kFcC);
  deliver(only(kFcB), next, HistoryEntry::view(rest));
  wait(80us);
  deliver(rest & ~only(kFcB), next++, HistoryEntry::view(rest));
  EXPECT_TRUE(breaches().contains("order/needless-restart"));
}

TEST_F(Durability, TheLogMayDropOnlyWhatIsPastTheRetentionLimit) {
  retained_from = 6;  // position 5 was submitted 60 ms before the end
  log.erase(log.begin(), log.find(retained_from));
  vehicle().hardware.disk_retention = 60ms - 1ns;
  EXPECT_THAT(breaches(), IsEmpty());
  vehicle().hardware.disk_retention = 60ms;
  EXPECT_THAT(breaches(), ElementsAre("durability/lost"));
}

TEST_F(Durability, WhatWasDroppedWithoutAWordIsNotJudged) {
  vehicle().hardware.disk_retention = 1ms;
  EXPECT_FALSE(judge().dropped_unread);
  retained_from = 6;
  log.erase(log.begin(), log.find(retained_from));
  EXPECT_TRUE(judge().dropped_unread);
}

TEST_F(Durability, ADropThatCameTooSoonCountsThoughItIsDueByTheEnd) {
  holdings.push_back({now, 0, 6, kFcA, record::Holding::Kind::dropped});
  traffic(1s);
  vehicle().hardware.disk_retention = 50ms;
  EXPECT_THAT(breaches(), IsEmpty());
  vehicle().hardware.disk_retention = 500ms;
  EXPECT_THAT(breaches(), ElementsAre("durability/lost"));
}

TEST_F(Agreement, CatchesAMemberThatNeverDeliversTheLastPositionAlthoughNobodyAcceptedIt) {
  view(kAll);
  drop_delivery(kSun, next - 1);
  EXPECT_THAT(breaches(), ElementsAre("agreement/stopped-short"));
}

TEST_F(EqualPayloads, AMessageThatIsRefusedLaterIsNotTakenForTheOneThatOvertookIt) {
  omissions(kBothBuses, 3);
  const record::Event stuck = submit(kAngle);
  wait(300ms);
  send(kAngle, 3ms);
  outcome(stuck, EventKind::refuse);
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().latency[1].worst, 3ms);
}

TEST_F(EqualPayloads, ALateMessageDoesNotPassForALaterOne) {
  omissions(kBothBuses, 3);
  const record::Event first = submit(kAngle);
  wait(60ms);
  const record::Event second = submit(kAngle);
  outcome(first, EventKind::accept, order(first), 8ms);
  outcome(second, EventKind::accept, order(second), 8ms);
  wait(10ms);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/late-flag"));
  EXPECT_EQ(judge().latency[1].worst, 61ms);
}

TEST_F(EqualPayloads, AcceptsThatComeManyPositionsLaterStillSettleTheMatch) {
  omissions(kBothBuses, 3);
  const record::Event first = submit(kAngle);
  const record::Event second = submit(kAngle);
  const Position position = order(first);
  order(second);
  for (const Nanos end = now + 1s; now < end; wait(100us)) {
    const record::Event other = submit(kRate);
    outcome(other, EventKind::accept, order(other), 5ms);
  }
  outcome(first, EventKind::accept, position);
  outcome(second, EventKind::accept, position + 1);
  wait(1s);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(EqualPayloads, AStalledNodeMayDeliverAnOldEraAfterTheNextHasBegun) {
  submit(kAngle);
  const Position missed = next++;
  log[missed] = {{}, kAngle, 2, true};
  wait(1ms);
  fault(FaultKind::pause, kImu, 0, 150ms);
  fault(FaultKind::bus_down, kNoNode, kBothBuses, 100ms);
  wait(50ms);
  for (const NodeId node : {kFcA, kFcB, kFcC, kSun}) excluded(node);
  wait(60ms);
  view(kAll & ~only(kImu));
  order(submit(kAngle));
  wait(2ms);
  crash(kSun);  // so no outcome tells the two apart
  wait(10ms);
  view(members);
  wait(30ms);
  deliver(only(kImu), missed, log[missed]);
  wait(1ms);
  excluded(kImu);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(EqualPayloads, AcceptsShowThatTwoWereSwapped) {
  const record::Event first = submit(kAngle);
  const record::Event second = submit(kAngle);
  outcome(second, EventKind::accept, order(second), 5ms);
  outcome(first, EventKind::accept, order(first), 5ms);
  wait(10ms);
  EXPECT_THAT(breaches(), ElementsAre("order/stream-order"));
}

TEST_F(EqualPayloads, WithNoOutcomeALateMessageDoesNotPassForOneThatALaterPositionNeeds) {
  omissions(kBothBuses, 3);
  const record::Event first = submit(kAngle);
  wait(40ms);
  const record::Event second = submit(kAngle);
  wait(1ms);
  crash(kSun);
  view(members);
  order(first, 20ms);
  order(second, 30ms);
  wait(100ms);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/late-flag"));
}

TEST_F(EqualPayloads, WithNoOutcomeADeliveryIsLateOnlyIfItIsLateForEverySubmit) {
  omissions(kBothBuses, 3);
  submit(kAngle);
  wait(40ms);
  const record::Event second = submit(kAngle);
  wait(1ms);
  crash(kSun);
  view(members);
  const Position position = order(second, 48ms);
  wait(100ms);
  EXPECT_THAT(breaches(), IsEmpty());
  delivery(kImu, position).by.at += 2ms;
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/late-flag"));
}

TEST_F(EqualPayloads, AMissingFlagIsNotBlamedOnAMessageFromBeforeARejoin) {
  submit(kAngle);
  fault(FaultKind::link_down, kSun, kBothBuses, 10ms);
  wait(5ms);
  excluded(kSun);
  view(members);
  wait(40ms);
  view(kAll);
  const record::Event second = submit(kAngle);
  wait(1ms);
  crash(kSun);
  view(members);
  order(second, 59ms);
  wait(100ms);
  EXPECT_THAT(breaches(), testing::Contains("no_silent_failure/late-flag"));
  EXPECT_LT(judge().latency[1].worst_anywhere, 61ms) << "the first would have taken 105";
}

TEST_F(EqualPayloads, AMessageFromBeforeARejoinIsPassedOverAlthoughItsSenderRejoinsAgainLater) {
  const auto cut_off = [this] {
    fault(FaultKind::link_down, kSun, kBothBuses, 10ms);
    wait(5ms);
    excluded(kSun);
    view(members);
    wait(40ms);
  };
  submit(kAngle);
  cut_off();
  view(kAll);
  order(submit(kAngle), 3ms);
  wait(10ms);
  cut_off();
  view(kAll);
  crash(kSun);
  view(members);
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(judge().latency[1].worst, 3ms);
}

}  // namespace
}  // namespace kestrel::verify
