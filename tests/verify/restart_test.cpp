// Misled nodes, computers that are behind, crosswise buses, and which restarts of the group these excuse.
#include "story.hpp"

namespace kestrel::verify {
namespace {

using testing::Contains;
using testing::Not;

constexpr const char* kNeedless = "order/needless-restart";
constexpr BusSet kBusA = 1, kBusB = 2;

// A story whose wire is known, so that only the frames that it names are missed.
Story begun() {
  Story story;
  story.frames(kImu, 1);
  story.traffic(100ms);
  return story;
}

void cut(Story& story, NodeId node, Nanos length, int frames) {
  const Nanos end = story.now + length;
  story.fault(FaultKind::link_down, node, kBothBuses, length);
  story.frames(kImu, frames);
  story.now = end + 1us;
}

bool restart_is_excused(Story story, NodeSet back = kAll) {
  story.restart_group(back);
  story.wait(60ms);
  return !story.breaches().contains(kNeedless);
}

TEST(Misled, ANodeMayBeRemovedForTwentyMillisecondsAndNoOther) {
  for (const auto& [node, after, excused] :
       {std::tuple{kSun, 20ms, true}, {kSun, 21ms, false}, {kImu, 1ms, false}}) {
    Story story = begun();
    story.fault(FaultKind::misled, kSun);
    story.wait(after);
    story.excluded(node);
    EXPECT_EQ(story.breaches().empty(), excused);
    EXPECT_EQ(story.judge().tally.misled, 1);
    EXPECT_EQ(story.judge().tally.exclusions, 1);
  }
}

TEST(Misled, MoreThanFAtOnceAreBeyondTheBound) {
  Story story = begun();
  story.fault(FaultKind::misled, kSun);
  story.wait(10ms);
  EXPECT_THAT(story.judge().beyond_bound, IsEmpty());
  story.faults.push_back(story.faults.back());
  story.faults.back().node = kImu;
  EXPECT_THAT(story.judge().beyond_bound, Not(IsEmpty()));
}

TEST(Behind, CountsAgainstFUntilALaterMessageARejoinOrAHundredMilliseconds) {
  const auto within_bound = [](auto between) {
    Story story = begun();
    cut(story, kFcA, 1ms, 1);
    between(story);
    story.crash(kSun);
    story.wait(1ms);
    return story.judge().beyond_bound.empty();
  };
  EXPECT_FALSE(within_bound([](Story& story) { story.wait(99ms); }));
  EXPECT_TRUE(within_bound([](Story& story) { story.wait(100ms); }));
  EXPECT_TRUE(within_bound([](Story& story) { story.send(kRate); }));
  EXPECT_TRUE(within_bound([](Story& story) {
    story.excluded(kFcA);
    story.view(kAll);
  }));
}

TEST(Behind, NeedsAMissedFrameOrAnOverflow) {
  const auto is_behind = [](FaultKind kind, int frames) {
    Story story = begun();
    story.fault(kind, kFcA, kBothBuses, 10ms);
    story.frames(kImu, frames);
    story.wait(11ms);
    story.crash(kSun);
    story.wait(1ms);
    return !story.judge().beyond_bound.empty();
  };
  EXPECT_FALSE(is_behind(FaultKind::link_down, 0));
  EXPECT_TRUE(is_behind(FaultKind::link_down, 1));
  EXPECT_FALSE(is_behind(FaultKind::pause, 64));
  EXPECT_TRUE(is_behind(FaultKind::pause, 65));
}

TEST(Behind, AMajorityExcusesARestartOnlyIfOneFailedForOverThreeMilliseconds) {
  for (const Nanos length : {3000us, 3001us}) {
    Story story = begun();
    cut(story, kFcA, length, 1);
    EXPECT_FALSE(restart_is_excused(story));
    cut(story, kFcB, 1ms, 1);
    EXPECT_EQ(restart_is_excused(story), length > 3ms);
  }
}

TEST(Behind, ACrashCountsOnlyFromThirtyMillisecondsBeforeAnotherFellBehind) {
  for (const auto& [gap, excused] : {std::pair{30ms, true}, {31ms, false}}) {
    Story story = begun();
    const Nanos crashed = story.now;
    story.crash(kFcA);
    story.view(story.members);
    story.now = crashed + gap;
    story.fault(FaultKind::misled, kFcB);
    story.wait(1ms);
    EXPECT_EQ(restart_is_excused(story, story.members), excused);
  }
  Story story = begun();
  story.fault(FaultKind::misled, kFcB);
  story.wait(90ms);
  story.crash(kFcA);
  EXPECT_TRUE(restart_is_excused(story, story.members));
}

TEST(Restart, DeadBusesAloneExcuseNoneNorItsUnknowns) {
  Story story = begun();
  const record::Event message = story.submit(kRate);
  story.fault(FaultKind::bus_down, kNoNode, kBothBuses, 1s);
  story.wait(990ms);
  story.restart_group(kAll);
  story.outcome(message, EventKind::unknown);
  story.wait(1s);
  EXPECT_THAT(story.breaches(), ElementsAre("no_silent_failure/needless-unknown", kNeedless));
  EXPECT_EQ(story.judge().tally.group_restarts, 1);
  EXPECT_EQ(story.judge().tally.exclusions, 5);
}

TEST(Restart, AHoleThatNoViewEndsIsNoRestart) {
  Story story = begun();
  ++story.next;
  story.traffic(100ms);
  EXPECT_THAT(story.breaches(), ElementsAre("agreement/gap", "order/hole"));
  EXPECT_EQ(story.judge().tally.group_restarts, 0);
}

TEST(Restart, WithoutAMonitorNeedsNoExcuseAndThreePromisesAreNotJudged) {
  Story story = begun();
  story.vehicle().hardware.monitor = false;
  story.send(kRate, 5ms, true);
  const record::Event message = story.submit(kRate);
  story.restart_group(kAll & ~only(kSun));
  story.outcome(message, EventKind::unknown);
  story.wait(1s);
  EXPECT_THAT(story.breaches(), IsEmpty());
  EXPECT_EQ(story.judge().tally.judged, 0);
  story.send(kRate, 5ms, false);
  EXPECT_THAT(story.breaches(), ElementsAre("no_silent_failure/late-flag"));
}

// The imu has only bus b, and the sun sensor only bus a.
Story crosswise(Nanos length = kNever) {
  Story story = begun();
  story.fault(FaultKind::link_down, kImu, kBusA, length);
  story.fault(FaultKind::link_down, kSun, kBusB, length);
  return story;
}

Story keeping(NodeSet members) {
  Story story = crosswise();
  story.wait(15ms);
  for_each_node(kAll & ~members, [&](NodeId node) { story.excluded(node); });
  story.view(members);
  story.traffic(2s);
  return story;
}

TEST(Crosswise, EitherSegmentMayBeKeptButNotBothOrNeither) {
  EXPECT_THAT(keeping(kAll & ~only(kImu)).breaches(), IsEmpty());
  EXPECT_THAT(keeping(kAll & ~only(kSun)).breaches(), IsEmpty());
  EXPECT_THAT(keeping(kAll).breaches(), ElementsAre("membership/removal-time"));
  Story neither = crosswise();
  neither.view(kAll & ~only(kSun) & ~only(kImu));
  neither.wait(300ms);
  EXPECT_THAT(neither.breaches(), ElementsAre("recovery/rejoin-time"));
}

TEST(Crosswise, TheKeptSegmentIsHeldToItsDeadlines) {
  Story story = keeping(kAll & ~only(kSun));
  story.send(kRate, 3ms, true);
  EXPECT_THAT(story.breaches(), ElementsAre("timeliness/deadline"));
}

TEST(Crosswise, TheSegmentMayChangeOnlyWithTheCuts) {
  for (const bool cuts_change : {false, true}) {
    Story story = keeping(kAll & ~only(kSun));
    if (cuts_change) story.fault(FaultKind::link_down, kFcC, kBusB);
    story.wait(5ms);
    story.excluded(kImu);
    story.view(kAll & ~only(kImu));
    story.traffic(300ms);
    EXPECT_EQ(story.breaches().empty(), cuts_change);
  }
}

TEST(Crosswise, EachTimeHasItsOwnChoice) {
  Story story = begun();
  for (int time = 0; time < 12; ++time) {
    story.fault(FaultKind::link_down, kImu, kBusA, 60ms);
    story.fault(FaultKind::link_down, kSun, kBusB, 60ms);
    story.wait(10ms);
    story.excluded(time % 3 == 0 ? kImu : kSun);
    story.view(story.members);
    story.traffic(60ms);
    story.view(kAll);
  }
  EXPECT_THAT(story.breaches(), IsEmpty());
}

// The imu's message is late, which only a short choice of the other segment excuses.
Story excused_among(int earlier_choices, int later_choices, bool in_flight = true) {
  Story story = begun();
  story.fault(FaultKind::link_down, kImu, kBusB);
  story.fault(FaultKind::link_down, kSun, kBusA);
  story.wait(21ms);
  const auto change_the_cuts_twice = [&] {
    story.fault(FaultKind::link_down, kFcC, kBusB, 100us);
    story.wait(200us);
  };
  for (int choice = 0; choice < earlier_choices; choice += 2) change_the_cuts_twice();
  story.send(kRate, 500us, false);
  const Nanos submitted = story.now;
  if (in_flight) change_the_cuts_twice();
  story.now = submitted + 4ms;
  for (int choice = 0; choice < later_choices; choice += 2) change_the_cuts_twice();
  story.now = submitted;
  story.send(kRate, 3ms, true);
  story.excluded(kSun);
  story.view(kAll & ~only(kSun));
  story.traffic(300ms);
  return story;
}

TEST(Crosswise, ManyChoicesGiveNoFalseAlarm) {
  for (const int earlier : {0, 2, 10, 40}) {
    for (const int later : {0, 2, 10, 40})
      EXPECT_THAT(excused_among(earlier, later).breaches(), IsEmpty()) << earlier << ", " << later;
  }
  EXPECT_THAT(excused_among(10, 0, false).breaches(), Not(IsEmpty()));
}

TEST(Crosswise, ANodeOfTheKeptSegmentMayLoseItsMembershipOnlyAtFirst) {
  for (const auto& [after, excused] : {std::pair{19ms, true}, {31ms, false}}) {
    Story story = crosswise();
    story.view(kAll & ~only(kSun));
    story.wait(after);
    story.excluded(kFcA);
    story.wait(5ms);
    story.view(kAll & ~only(kSun));
    story.traffic(100ms);
    EXPECT_EQ(story.breaches().empty(), excused);
  }
}

// A computer crashes 11 ms before the cuts. All but the imu install the view without it in time.
Story removal_during_cuts(Nanos length) {
  Story story = begun();
  story.crash(kFcC);
  story.wait(11ms);
  story.fault(FaultKind::link_down, kImu, kBusA, length);
  story.fault(FaultKind::link_down, kSun, kBusB, length);
  story.wait(2ms);
  story.deliver(story.members & ~only(kImu), story.next, HistoryEntry::view(story.members));
  story.log[story.next++] = HistoryEntry::view(story.members);
  story.wait(length - 2ms);
  return story;
}

bool blames_a_removal(Story story) {
  story.wait(100ms);
  return story.breaches().contains("membership/removal-time");
}

TEST(Crosswise, ANodeThatIsSilentAfterBriefCutsOwesNoViewForTwentyMilliseconds) {
  for (const Nanos after : {Nanos(1ms), 20ms - 1ns, Nanos(20ms + 1us)}) {
    Story story = removal_during_cuts(10ms);
    story.wait(after);
    story.excluded(kImu);
    EXPECT_EQ(blames_a_removal(story), after > 20ms);
  }
}

TEST(Crosswise, BriefCutsGiveTheGroupNoMoreTimeForARemoval) {
  for (const std::optional<StreamId> stream : {std::optional(kRate), {kAngle}, {}}) {
    Story story = begun();
    story.crash(kFcC);
    story.wait(11ms);
    story.fault(FaultKind::link_down, kImu, kBusA, 10ms);
    story.fault(FaultKind::link_down, kSun, kBusB, 10ms);
    story.wait(11ms);
    if (stream) story.send(*stream);
    story.wait(1ms);
    story.view(story.members);
    EXPECT_TRUE(blames_a_removal(story));
  }
}

TEST(Crosswise, LongerCutsAndCutsOfOneBusLeaveNoTimeForARemoval) {
  for (const bool is_crosswise : {true, false}) {
    Story story = begun();
    story.crash(kFcC);
    story.wait(11ms);
    const Nanos length = is_crosswise ? 20ms : 10ms;
    story.fault(FaultKind::link_down, kImu, kBusA, length);
    story.fault(FaultKind::link_down, kSun, is_crosswise ? kBusB : kBusA, length);
    story.wait(length + 2ms);
    story.view(story.members);
    EXPECT_TRUE(blames_a_removal(story)) << is_crosswise;
  }
}

TEST(Crosswise, ExcusesOneRestartThatBeginsWithinFiftyMilliseconds) {
  const NodeSet kept = kAll & ~only(kSun);
  for (const Nanos after : {49ms, 51ms}) {
    Story story = crosswise();
    story.view(kept);
    story.wait(after);
    story.restart_group(kept);
    story.traffic(100ms);
    EXPECT_EQ(story.breaches().empty(), after < 50ms);
    EXPECT_EQ(story.breaches().contains(kNeedless), after > 50ms);
  }
  Story twice = crosswise();
  twice.restart_group(kept);
  twice.restart_group(kept);
  EXPECT_THAT(twice.breaches(), Contains(kNeedless));
}

TEST(Garbled, ExcusesOneRestartAndNoLoss) {
  Story story = begun();
  story.fault(FaultKind::garbled);
  story.wait(1ms);
  Story went_on = story;
  went_on.traffic(10ms);
  went_on.restart_group(kAll);
  EXPECT_THAT(went_on.breaches(), Contains(kNeedless));

  const record::Event message = story.submit(kAngle);
  const Position skipped = story.next;
  story.wait(1ms);
  story.restart_group(kAll);
  Story lossy = story;
  lossy.outcome(message, EventKind::accept, skipped);
  EXPECT_THAT(lossy.breaches(), Contains("durability/accepted-undelivered"));

  story.outcome(message, EventKind::unknown);
  EXPECT_THAT(story.breaches(), IsEmpty());
  story.restart_group(kAll);
  EXPECT_THAT(story.breaches(), Contains(kNeedless));
}

TEST(Crosswise, ExcusesNoRestartThatWasOverBefore) {
  Story story = begun();
  story.restart_group(kAll);
  story.wait(5ms);
  story.fault(FaultKind::link_down, kImu, kBusA);
  story.fault(FaultKind::link_down, kSun, kBusB);
  story.excluded(kSun);
  story.view(kAll & ~only(kSun));
  story.traffic(100ms);
  EXPECT_THAT(story.breaches(), Contains(kNeedless));
}

TEST(Crosswise, ASegmentThatHoldsAllOfTheOtherIsKeptWhole) {
  Story story = crosswise();
  story.crash(kSun);
  story.view(story.members);
  story.wait(15ms);
  story.excluded(kImu);
  EXPECT_THAT(story.breaches(), Contains("membership/correct-excluded"));
}

TEST(Omissions, ThoseOfANodeThatIsNeitherCorrectNorInTheViewDoNotCount) {
  for (const bool removed : {false, true}) {
    Story story = begun();
    story.fault(FaultKind::bus_off, kSun, kBothBuses);
    if (removed) story.view(kAll & ~only(kSun));
    for (int attempt = 0; attempt < 16; ++attempt, story.wait(100us)) {
      for (const BusSet bus : {kBusA, kBusB}) story.fault(FaultKind::omission, kSun, bus);
    }
    EXPECT_EQ(story.judge().beyond_bound.empty(), removed);
  }
}

TEST(Limits, AComputerThatStartsWithinFiftyMillisecondsOfAMajorityIsNotMissing) {
  for (const Nanos late : {50ms, 51ms}) {
    Story story = begun();
    record::Fault& cycle = story.fault(FaultKind::power_cycle);
    cycle.side = only(kFcA);
    cycle.disk = vehicle::DiskFate::old;
    const Nanos started = story.now;
    for (const NodeId node : {kFcA, kFcB}) story.restart(node);
    story.wait(10ms);
    story.next += 1000;
    story.view(only(kFcA) | only(kFcB));
    story.now = started + late;
    story.restart(kFcC);
    EXPECT_EQ(story.judge().passed_limit.has_value(), late > 50ms);
  }
}

}  // namespace
}  // namespace kestrel::verify
