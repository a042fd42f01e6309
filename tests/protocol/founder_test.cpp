// When a computer gives up on its era.
#include "protocol/core/services/founder.hpp"

#include <gtest/gtest.h>

#include "log_bench.hpp"

namespace kestrel::protocol::core {
namespace {

struct HelloPlan : LogPlan {
  HelloPlan() : LogPlan(3, 0) {
    timing.hello = timing.retry;
    timing.round_period = 2500us;
    streams.resize(member(nodes), {.admit_period = 15ms});
    channels = streams;
    first_id[static_cast<std::size_t>(Kind::hello)] = static_cast<std::uint16_t>(uses.size());
    for (const NodeId seat : computers) uses.push_back({Kind::hello, seat, 0, true});
    id_runs = deploy::IdRuns(uses);
    ids = id_runs.table();
  }
};

// Of three computers, seat 0 votes and seat 1 has restarted. Whether the era can go on depends on seat 2.
struct StalledVoter : testing::Test {
  static constexpr Nanos kAsked = 100ms;

  StalledVoter() {
    founder.start();
    voter.enfranchise();
    voter.open({1, 1}, 0);
    founder.on_commit(Nanos{0});
    hear(1, false, kAsked);
    hear(0, true, kAsked);
  }
  void hear(Seat seat, bool votes, Nanos at) {
    hear(seat, {.standing = {.era = 1}, .stance = votes ? Hello::Stance::votes : Hello::Stance::waits}, at);
  }
  void hear(Seat seat, const Hello& hello, Nanos at) {
    node.context.now = at;
    const can::Frame frame = hello.frame(plan, seat);
    founder.on_hello(header_of(plan.ids[frame.base_id()], frame), {.at = at, .frame = frame});
  }
  // Seat 2's frames fail on bus a, and bus b works.
  bool resigns_amid_errors_by(Nanos end) {
    for (Nanos at = node.context.now; at < end; at += plan.timing.retry / 4) {
      if (at % plan.timing.hello == Nanos{0}) hear(1, false, at);
      node.lines.on_frame({.at = at, .frame = {.data = bytes_of(at.count())}, .bus = 1}, false);
      node.lines.on_error({.at = at, .kind = can::EventKind::error});
      if (resigns_by(at)) return true;
    }
    return false;
  }
  bool resigns_by(Nanos at) {
    node.context.now = at;
    founder.on_timer(true, 0);
    return founder.resigned();
  }

  HelloPlan plan;
  std::shared_ptr<disk::Medium> medium = [] {
    std::shared_ptr<disk::Medium> made = disk::memory_medium();
    disk::commission(made);
    return made;
  }();
  LogNode node{plan, 0, medium};
  Voter voter{3, 0};
  Eras eras{3, 0, voter};
  Presence presence{node.context, node.tip, node.lines, node.arena};
  Founder founder{node.context, node.tip, voter, eras, *node.keeper, node.lines, presence, node.transmitter};
};

// Seat 2 may take until its next timer to answer, and a round's frames outrank its hello.
TEST_F(StalledVoter, WaitsForAHelloThatARoundKeepsOffTheBus) {
  const Nanos latest = kAsked + plan.timing.retry / 4 + plan.timing.round - 1ns;
  EXPECT_FALSE(resigns_by(latest));
  hear(2, true, latest);
  EXPECT_FALSE(resigns_by(latest + plan.timing.hello));
}

TEST_F(StalledVoter, ResignsIfNoneComes) { EXPECT_TRUE(resigns_by(kAsked + plan.timing.retry)); }

TEST_F(StalledVoter, WaitsWhileErrorsOnOneBusMayHideAHelloButNotForEver) {
  EXPECT_FALSE(resigns_amid_errors_by(kAsked + plan.timing.exclusion));
  EXPECT_TRUE(resigns_amid_errors_by(kAsked + 2 * plan.timing.exclusion));
}

TEST_F(StalledVoter, CountsThatWaitFromTheMissingVotersLastWord) {
  EXPECT_FALSE(resigns_amid_errors_by(kAsked + plan.timing.exclusion * 4 / 5));
  founder.on_promise(2, node.context.now);
  EXPECT_FALSE(resigns_amid_errors_by(kAsked + plan.timing.exclusion * 3 / 2));
}

// Asks outrank hellos.
TEST_F(StalledVoter, TakesAnAskInARoundForASignOfAVoter) {
  founder.on_ask(2, kAsked + plan.timing.retry);
  EXPECT_FALSE(resigns_by(kAsked + plan.timing.retry));
}

TEST_F(StalledVoter, DoesNotIfItsSenderHasSaidThatItHasNoVote) {
  founder.on_ask(1, kAsked + plan.timing.retry);
  EXPECT_TRUE(resigns_by(kAsked + plan.timing.retry));
}

TEST_F(StalledVoter, WaitsForAHelloThatASingleErrorMayHaveHidden) {
  const Nanos error = kAsked + plan.timing.retry;
  node.lines.on_error({.at = error, .kind = can::EventKind::error});
  EXPECT_FALSE(resigns_by(error + plan.timing.retry / 4));
  hear(1, false, error + plan.timing.hello);
  EXPECT_FALSE(resigns_by(error + plan.timing.hello * 3 / 2 - 1ns));
  EXPECT_TRUE(resigns_by(error + plan.timing.hello * 3 / 2));
}

TEST_F(StalledVoter, ListensForAWholeHelloPeriodAfterABurst) {
  for (int error = 0; error <= plan.omissions; ++error)
    node.lines.on_error({.at = kAsked + error * plan.timing.frame, .kind = can::EventKind::error});
  EXPECT_FALSE(resigns_by(kAsked + plan.timing.hello));
  hear(1, false, kAsked + plan.timing.hello);
  EXPECT_TRUE(resigns_by(kAsked + 2 * plan.timing.hello));
}

TEST_F(StalledVoter, ListensForAWholeHelloPeriodAfterTheMissingVotersLastPromise) {
  founder.on_promise(2, kAsked);
  EXPECT_FALSE(resigns_by(kAsked + plan.timing.hello));
  hear(1, false, kAsked + plan.timing.hello);
  EXPECT_TRUE(resigns_by(kAsked + 2 * plan.timing.hello));
}

TEST_F(StalledVoter, WaitsForAMemberThatStillShowsLife) {
  node.tip.view = all_nodes(plan);
  for (Nanos at = kAsked; at < kAsked + plan.timing.exclusion; at += plan.timing.hello) {
    presence.on_frame(plan.computers[2], {.at = at});
    hear(1, false, at);
    ASSERT_FALSE(resigns_by(at));
  }
  hear(1, false, kAsked + 2 * plan.timing.exclusion);
  EXPECT_TRUE(resigns_by(kAsked + 2 * plan.timing.exclusion));
}

TEST_F(StalledVoter, ListensForAWholeHelloPeriodAfterItsOwnStart) {
  founder.start();
  EXPECT_FALSE(resigns_by(kAsked + plan.timing.hello));
  hear(1, false, kAsked + plan.timing.hello);
  EXPECT_TRUE(resigns_by(kAsked + 2 * plan.timing.hello));
}

TEST_F(StalledVoter, ResignsForOneThatFollowsACallOnlyIfThatIsForALaterEra) {
  node.tip.id.era = 1;
  hear(1, {.standing = {.era = 1}, .stance = Hello::Stance::follows_a_call}, kAsked);
  EXPECT_FALSE(founder.resigned());
  hear(1, {.standing = {.era = 2}, .stance = Hello::Stance::follows_a_call}, kAsked);
  EXPECT_TRUE(founder.resigned());
}

TEST_F(StalledVoter, FollowsNoResignationWhileItHearsAMajorityOfVoters) {
  hear(2, true, kAsked);
  hear(1, {.standing = {.era = 1}, .stance = Hello::Stance::resigned}, kAsked);
  EXPECT_FALSE(founder.resigned());
}

// Seat 2 may have no other bus than the babbler's, and a more urgent frame is no sign that the babble is
// over.
TEST_F(StalledVoter, WaitsForAMemberBehindABabblerForAsLongAsRecoveryAllows) {
  node.tip.view = all_nodes(plan);
  const auto resigns_amid_babble_by = [&](Nanos end) {
    for (Nanos at = node.context.now; at < end; at += plan.timing.retry / 4) {
      hear(1, false, at);
      for (const std::uint32_t id : {2, 2, 2, 2, 1})
        node.lines.on_frame({.at = at, .frame = {.id = id}}, false);
      if (at > kAsked + plan.timing.retry && resigns_by(at)) return true;
    }
    return false;
  };
  EXPECT_FALSE(resigns_amid_babble_by(kAsked + 120ms));
  EXPECT_TRUE(resigns_amid_babble_by(kAsked + 180ms));
}

TEST_F(StalledVoter, BacksNoCallThatItsFounderHasGivenUp) {
  node.tip.id.era = 1;
  const Standing call{.era = 2, .backs = true};
  ASSERT_EQ(eras.founder(call.era), 1);
  hear(1, {.standing = call, .stance = Hello::Stance::waits}, kAsked);
  EXPECT_TRUE(voter.votes());
  hear(1, {.standing = call, .stance = Hello::Stance::follows_a_call}, kAsked);
  EXPECT_EQ(eras.standing().era, call.era);
}

TEST_F(StalledVoter, DoesNotWaitForErrorsOnABusWhereOtherFramesGetThrough) {
  const Nanos error = kAsked + plan.timing.retry;
  node.lines.on_frame({.at = error - plan.timing.frame}, false);
  node.lines.on_error({.at = error, .kind = can::EventKind::error});
  EXPECT_TRUE(resigns_by(error));
}

// Each gap is nearly two of the 128 recessive runs that end a bus-off, but counts as one.
TEST_F(StalledVoter, WaitsForAsLongAsAFullBusKeepsAVoterBusOff) {
  node.lines.on_error({.at = kAsked, .kind = can::EventKind::error});
  Nanos at = kAsked;
  const auto resigns_within = [&](int frames) {
    for (; frames > 0; --frames) {
      const Nanos started = at + 13 * plan.timing.bit;
      at = started + plan.timing.frame;
      hear(1, false, at);
      node.lines.on_frame({.at = at, .started = started, .frame = {.data = bytes_of(at.count())}}, false);
      if (resigns_by(at)) return true;
    }
    return false;
  };
  EXPECT_FALSE(resigns_within(128));
  EXPECT_TRUE(resigns_within(64));
}

// Error-passive receivers destroy nothing, so noise only leaves a frame unacknowledged.
TEST_F(StalledVoter, TakesErrorsForNoiseUntilARunOfItsOwnFramesIsAcknowledged) {
  Nanos at = kAsked;
  const auto disturbed_after_sending = [&](int frames) {
    for (BusId bus = 0; bus < kBusCount; ++bus) {
      for (int sent = 0; sent < frames; ++sent) {
        node.context.now = at += plan.timing.frame;
        node.lines.on_frame(
            {.at = at, .frame = {.data = bytes_of(at.count())}, .kind = can::EventKind::sent, .bus = bus},
            false);
      }
      for (int error = 0; error <= plan.omissions + 1; ++error) {
        node.context.now = at += plan.timing.frame;
        node.lines.on_error({.at = at, .kind = can::EventKind::error, .bus = bus});
      }
    }
    return node.lines.last_disturbance() == at;
  };
  node.lines.on_send_failed({.at = at, .kind = can::EventKind::send_failed, .bus = 1, .unacknowledged = true},
                            false);
  EXPECT_TRUE(disturbed_after_sending(4));
  EXPECT_FALSE(disturbed_after_sending(4));
}

TEST_F(StalledVoter, WaitsAfreshForAVoterThatNoiseHidesLateInAStandstill) {
  node.tip.view = all_nodes(plan);
  const Nanos late = kAsked + 3 * plan.timing.exclusion;
  founder.on_promise(2, late);
  presence.on_frame(plan.computers[2], {.at = late});
  hear(1, false, late + 2 * plan.timing.hello);
  EXPECT_FALSE(resigns_by(late + 2 * plan.timing.hello));
}

TEST_F(StalledVoter, LeavesTheVerdictToAVoterOnceItHasNoVote) {
  node.tip.id.era = 1;
  voter.retire();
  hear(1, true, kAsked);
  EXPECT_FALSE(resigns_by(kAsked + plan.timing.retry));
}

}  // namespace
}  // namespace kestrel::protocol::core
