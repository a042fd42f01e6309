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

TEST(Host, ACommandWaitsForTheEndOfTheSleepHoweverTheNodeIsWoken) {
  const auto answers_when_woken_by = [](std::uint32_t frames, bool eager) {
    Probe probe;
    probe.eager = eager;
    probe.echoes = true;
    probe.wake_of_b = {.at = kNever, .topics = 1, .count = frames};
    Answers answers;
    const bool held = probe.run("", &answers).contains("held_commands");
    return std::tuple(answers.all, answers.on_time, held);
  };
  EXPECT_THAT(answers_when_woken_by(1, false), testing::FieldsAre(testing::Ge(100), testing::Ge(100), false));
  EXPECT_THAT(answers_when_woken_by(11, false),
              testing::FieldsAre(testing::AllOf(testing::Ge(9), testing::Le(11)), testing::Ge(9), true));
  for (const std::uint32_t frames : {1, 11})
    EXPECT_EQ(answers_when_woken_by(frames, true), answers_when_woken_by(frames, false));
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

TEST(Host, ABabblerRepeatsTheLowestIdentifierOfItsLast32Frames) {
  Probe probe;
  probe.id_step = 1;
  probe.run(R"({kind = "babble", node = "a", bus = "a", own_frames = true, at_ms = 50.5})");
  EXPECT_EQ(probe.notes[1].events.back().frame, probe.notes[1].events.at(50 - 32).frame);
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
  Nanos last_before_resuming{};
  for (const Seen& seen : probe.notes[1].events) {
    if (seen.frame.dlc == 8) last = seen.now;
    if (seen.now <= 42ms) last_before_resuming = last;
  }
  EXPECT_TRUE(last_before_resuming > 11800us && last_before_resuming < 12200us)
      << last_before_resuming.count();
  EXPECT_TRUE(last > 59800us && last < 60200us) << last.count();  // the first babble runs to its end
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
