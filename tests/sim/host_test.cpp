// What the simulator does to a stack, seen from inside one.
#include <gmock/gmock.h>

#include "probe.hpp"

namespace kestrel::sim {
namespace {

using can::EventKind;
using testing::ElementsAre;

struct Lines final : record::Observer {
  void on_fault(const record::Fault& fault) override {
    if (fault.kind != vehicle::FaultKind::omission) faults.emplace_back(fault.at, fault.kind, fault.node);
  }
  void on_event(const record::Event& event) override {
    if (event.kind == record::EventKind::submit) submits.push_back(event.at);
  }
  std::vector<std::tuple<Nanos, vehicle::FaultKind, int>> faults;
  std::vector<Nanos> submits;
};

std::vector<Seen> seen_at(const Notes& notes, Nanos now) {
  std::vector<Seen> seen;
  std::ranges::copy_if(notes.events, std::back_inserter(seen),
                       [&](const Seen& one) { return one.now == now; });
  return seen;
}

TEST(Host, ANodeThatIsHardlyWokenStillSeesEveryFrameAtItsTrueTime) {
  Probe probe;
  const auto counters = probe.run("");
  const std::vector<Seen>& events = probe.notes[1].events;
  ASSERT_GE(events.size(), 100U);
  for (int i = 0; i < 100; ++i) {
    EXPECT_EQ(events[i].frame.data[0], i + 1);
    EXPECT_TRUE(events[i].waited >= 0ns && events[i].waited <= 2us) << "more than the jitter";
    EXPECT_NEAR(static_cast<double>((events[i].now - (i + 1) * 1ms) / 1us), 20 + 55, 4);
  }
  EXPECT_LT(counters.at("wakes"), 170U);
}

// Node b's frames on the wire.
struct Answers final : record::Observer {
  void on_attempts(std::span<const record::Attempt> attempts) override {
    for (const record::Attempt& attempt : attempts) {
      if (attempt.bus == 0) {
        asked = attempt.end;
      } else {
        ++all;
        on_time += attempt.start - asked <= 20us ? 1 : 0;
      }
    }
  }

  Nanos asked{};
  std::uint64_t all = 0;
  std::uint64_t on_time = 0;
};

TEST(Host, CountsEachTurnThatAnInterestLeftTooLate) {
  Probe honest;
  honest.echoes = true;
  honest.interest_of_b.topics = 1;
  Answers prompt;
  EXPECT_EQ(honest.run("", &prompt).at("late_wakes"), 0U);
  EXPECT_GE(prompt.on_time, 100U);
  Probe forgetful;
  forgetful.echoes = true;
  Answers tardy;
  const std::uint64_t late_wakes = forgetful.run("", &tardy).at("late_wakes");
  EXPECT_LT(tardy.on_time, 10U);
  EXPECT_GT(late_wakes, 0U);
  EXPECT_EQ(late_wakes, tardy.all - tardy.on_time + 1)
      << "it oversleeps every turn, and the last ends the run";
}

TEST(Host, TopicsAfterLossCountOnlyAfterOne) {
  const auto wakes = [](const std::string& faults, protocol::TopicSet topics) {
    Probe probe;
    probe.interest_of_b.topics_after_loss = topics;
    return probe.run(faults).at("wakes");
  };
  const std::uint64_t after_start = wakes("", 1) - wakes("", 0);
  EXPECT_LE(after_start, 12U);
  const std::string loss = R"({kind = "link_down", node = "b", at_ms = 50.5, for_ms = 1})";
  const std::uint64_t extra = wakes(loss, 1) - wakes(loss, 0) - after_start;
  EXPECT_TRUE(extra >= 1 && extra <= 12) << extra;
  EXPECT_LE(wakes(loss, 1) - wakes("", 1), 20U) << "with the computers' own wakes after a fault";
}

TEST(Host, ANodeStaysAlertUntilItHoldsWhatTheComputersHold) {
  const auto late_wakes_and_frames_on_time = [](std::uint64_t holdings) {
    Probe probe;
    probe.echoes = true;
    probe.interest_of_b.topics_after_loss = 1;
    probe.holdings_of_b = holdings;
    Answers answers;
    const std::uint64_t late_wakes = probe.run("", &answers).at("late_wakes");  // a start counts as a loss
    return std::pair(late_wakes, answers.on_time);
  };
  EXPECT_THAT(late_wakes_and_frames_on_time(1), testing::Pair(0U, testing::Ge(100)));
  EXPECT_THAT(late_wakes_and_frames_on_time(0), testing::Pair(testing::Gt(0U), testing::Lt(50)));
}

TEST(Host, AComputerIsWokenForEverythingAfterAFault) {
  const auto late_wakes = [](const std::string& faults) {
    Probe probe;
    probe.echoes = true;
    probe.echoes_if = [](const auto& seen) { return seen.back().frame.data[0] == 52; };
    return probe.run(faults).at("late_wakes");
  };
  EXPECT_EQ(late_wakes(R"({kind = "link_down", node = "c", bus = "b", at_ms = 50.5})"), 0U);
  EXPECT_EQ(late_wakes(""), 1U);
}

TEST(Host, AComputerIsWokenForEverythingAfterAnError) {
  Probe probe;
  probe.echoes = true;
  probe.echoes_if = [](const auto& seen) {
    return seen.size() > 1 && seen[seen.size() - 2].kind == EventKind::error;
  };
  EXPECT_EQ(probe.run(R"({kind = "noise", bus = "a", frame_error_rate = 0.1})").at("late_wakes"), 0U);
  EXPECT_GT(std::ranges::count(probe.notes[1].events, EventKind::sent, &Seen::kind), 3);
}

TEST(Host, AShortPauseQueuesFrames) {
  Probe probe;
  probe.run(R"({kind = "pause", node = "b", at_ms = 10.5, for_ms = 2})");
  const std::vector<Seen> queued = seen_at(probe.notes[1], 12500us);
  ASSERT_EQ(queued.size(), 2U);
  EXPECT_EQ(queued[0].frame.data[0], 11);
  EXPECT_GT(queued[0].waited, 1400us);
}

TEST(Host, ALongPauseFlushesMailboxesOverrunsTheQueueAndSkipsReleases) {
  Probe probe;
  Lines lines;
  probe.run(R"({kind = "pause", node = "c", at_ms = 10.5, for_ms = 60})", &lines);
  std::vector<EventKind> kinds;
  for (const Seen& seen : seen_at(probe.notes[2], 70500us)) kinds.push_back(seen.kind);
  std::vector<EventKind> expected(8, EventKind::received);
  expected.insert(expected.begin() + 3, 2, EventKind::flushed);
  expected.push_back(EventKind::overrun);
  EXPECT_EQ(kinds, expected);
  EXPECT_THAT(lines.submits, ElementsAre(1ms, 71ms, 81ms, 91ms));
}

TEST(Host, ABabblerStarvesABusWithoutGuardianRules) {
  Probe probe;
  probe.run(R"({kind = "babble", node = "c", bus = "a", at_ms = 10.5, for_ms = 20})");
  int babbled = 0;
  for (const Seen& seen : probe.notes[1].events) {
    if (seen.now < 10500us || seen.now > 30500us) continue;
    EXPECT_EQ(seen.frame.id, 0U);
    ++babbled;
  }
  EXPECT_GT(babbled, 150);
  EXPECT_EQ(probe.notes[1].events.back().frame.id, 0x100U);
}

TEST(Host, ABabblerRepeatsItsLowestIdentifierHoweverOld) {
  Probe probe;
  probe.id_step = 1;
  probe.run(R"({kind = "babble", node = "a", bus = "a", own_frames = true, at_ms = 50.5})");
  EXPECT_EQ(probe.notes[1].events.back().frame, probe.notes[1].events.front().frame);
  EXPECT_GT(probe.notes[1].events.size(), 500);
}

TEST(Host, ABabblerCanRepeatItsNewestFrame) {
  Probe probe;
  probe.id_step = 1;
  probe.run(R"({kind = "babble", node = "a", bus = "a", own_frames = true, newest = true, at_ms = 50.5})");
  EXPECT_EQ(probe.notes[1].events.back().frame.data[0], 50);
}

TEST(Host, PausedSoftwareDoesNotBabble) {
  Probe probe;
  probe.run(R"({kind = "babble", node = "c", at_ms = 10, for_ms = 50},
               {kind = "pause", node = "c", at_ms = 12, for_ms = 30},
               {kind = "babble", node = "c", at_ms = 20, for_ms = 10})");
  Nanos last{};
  for (const Seen& seen : probe.notes[1].events) last = seen.frame.dlc == 8 ? seen.now : last;
  EXPECT_TRUE(last > 11800us && last < 12200us) << last.count();
}

TEST(Host, ASyncTakesTheDisksTimeAndOutlastsACrashUnlessTheDiskIsLost) {
  Probe probe;
  probe.run(R"({kind = "crash", node = "a", at_ms = 10, restart_after_ms = 1},
               {kind = "crash", node = "a", at_ms = 20, restart_after_ms = 1, disk = "empty"},
               {kind = "sync_fail", node = "a", at_ms = 30},
               {kind = "power_cycle", at_ms = 40, for_ms = 1, disk = "empty", nodes = ["a"]})");
  EXPECT_THAT(probe.notes[0].era_at_start, ElementsAre(0, 1, 0, 0));
  EXPECT_THAT(probe.notes[0].synced, ElementsAre(5ms, 5ms, 5ms, kNever));
  EXPECT_THAT(probe.notes[1].era_at_start, ElementsAre(0, 1));
}

TEST(Host, LeaderMeansTheSuccessorOnceTheLeaderIsDead) {
  Probe probe;
  Lines lines;
  probe.run(R"({kind = "crash", node = "leader", at_ms = 10, every_ms = 35})", &lines);
  using enum vehicle::FaultKind;
  EXPECT_THAT(lines.faults, ElementsAre(std::tuple(10ms, crash, 1), std::tuple(45ms, crash, 2),
                                        std::tuple(80ms, crash, 0)));
}

TEST(Host, APowerCutPutsOffARestartThatFallsInIt) {
  Probe probe;
  Lines lines;
  probe.run(R"({kind = "crash", node = "b", at_ms = 10, restart_after_ms = 10},
               {kind = "power_cycle", at_ms = 15, for_ms = 30})",
            &lines);
  using enum vehicle::FaultKind;
  EXPECT_THAT(lines.faults, ElementsAre(std::tuple(10ms, crash, 1), std::tuple(15ms, power_cycle, kNoNode),
                                        std::tuple(45ms, restart, 0), std::tuple(45ms, restart, 1),
                                        std::tuple(45ms, restart, 2)));
}

TEST(Host, ASurgeReachesANodeThatWasPausedWhenItBegan) {
  Probe probe;
  Lines lines;
  probe.run(R"({kind = "pause", node = "c", at_ms = 5, for_ms = 45},
               {kind = "surge", class = "slow", factor = 10, at_ms = 20, for_ms = 50})",
            &lines);
  const auto surged = std::ranges::count_if(lines.submits, [](Nanos at) { return at >= 50ms && at < 70ms; });
  EXPECT_NEAR(static_cast<double>(surged), 20, 1);
  EXPECT_NEAR(static_cast<double>(lines.submits.size() - surged), 4, 1);
}

}  // namespace
}  // namespace kestrel::sim
