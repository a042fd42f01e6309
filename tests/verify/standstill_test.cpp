// A planted stall of each kind fails its run, and a wait that has a reason does not.
#include "story.hpp"

namespace kestrel::verify {
namespace {

using enum record::Holding::Kind;

class Standstill : public StoryTest {
 protected:
  static constexpr StreamId kFirstStream = 2;

  void tell(NodeId node, record::Holding::Kind kind, Position end = 0) {
    holdings.push_back({now, 0, end, node, kind, {kFirstStream, 0}});
  }
  void keep_state_on_fc_a() {
    for (const char* kind : {"mark", "part", "receipt"})
      vehicle().streams.push_back({kind, kFcA, 1, 1, 10ms, {}, {}, 10ms});
    vehicle().states = {{"obc", only(kFcA), 8, {}, kFirstStream, 1s}};
    tell(kFcA, state_in_step);
    traffic(20ms);
  }
};

TEST_F(Standstill, AFetchThatGivesNothingForSecondsFails) {
  tell(kSun, fetch_moved);
  traffic(2s);
  EXPECT_THAT(breaches(), IsEmpty());
  traffic(500ms);
  EXPECT_THAT(breaches(), ElementsAre("recovery/fetch-stands-still"));
}

TEST_F(Standstill, AFetchMayLastWhileItMoves) {
  for (int step = 0; step < 4; ++step) {
    tell(kSun, fetch_moved);
    traffic(1500ms);
  }
  tell(kSun, fetch_over);
  traffic(3s);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Standstill, AReplayOfChosenStreamsHasTimeToReadItsRange) {
  traffic(3s);
  tell(kSun, fetch_moved, next);
  traffic(3s);
  EXPECT_THAT(breaches(), IsEmpty());
  traffic(2s);
  EXPECT_THAT(breaches(), ElementsAre("recovery/fetch-stands-still"));
}

TEST_F(Standstill, AFetchEndsWithItsNodesLife) {
  tell(kSun, fetch_moved);
  power_cycle();
  traffic(3s);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Standstill, AnOutcomeThatComesSecondsAfterItsSenderIsBackFails) {
  const record::Event message = submit(kAngle);
  fault(FaultKind::pause, kSun, 0, 30ms);
  wait(10ms);
  view(kAll & ~only(kSun));
  wait(20ms);
  excluded(kSun);
  wait(10ms);
  view(kAll);
  traffic(3s);
  outcome(message, EventKind::refuse);
  EXPECT_THAT(breaches(), ElementsAre("no_silent_failure/outcome-stands-still"));
}

TEST_F(Standstill, AReplicaThatNeverComesIntoStepFails) {
  keep_state_on_fc_a();
  power_cycle();
  traffic(2s);
  EXPECT_THAT(breaches(), IsEmpty());
  traffic(1s);
  EXPECT_THAT(breaches(), ElementsAre("recovery/state-stands-still"));
}

TEST_F(Standstill, AReplicaMayWaitForAComputerThatIsMissing) {
  keep_state_on_fc_a();
  power_cycle();
  crash(kFcC);
  wait(5ms);
  view(members);
  traffic(3s);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Standstill, OneOfTwoLeavingComputersMustGo) {
  for (const NodeId node : {kFcB, kFcC}) fault(FaultKind::leave, node);
  traffic(300ms);
  EXPECT_THAT(breaches(), ElementsAre("membership/leave-stayed"));
}

TEST_F(Standstill, TheOtherLeavingComputerMayStay) {
  for (const NodeId node : {kFcB, kFcC}) fault(FaultKind::leave, node);
  traffic(50ms);
  excluded(kFcC);
  view(members);
  traffic(300ms);
  EXPECT_THAT(breaches(), IsEmpty());
}

}  // namespace
}  // namespace kestrel::verify
