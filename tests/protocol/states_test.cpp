// A table for each of the three state machines: what happens, and what must follow.
#include <gtest/gtest.h>

#include <variant>

#include "protocol/core/group/membership.hpp"
#include "protocol/core/group/plan_guard.hpp"
#include "protocol/core/group/stall.hpp"
#include "protocol/core/group/vote.hpp"

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

// Five computers, and round numbers.
const Plan& plan() {
  static constexpr std::array<NodeId, 5> kComputers{0, 1, 2, 3, 4};
  static const Plan made{.quiet_beats = 6,
                         .computers = kComputers,
                         .timing = {.confirm = 2ms,
                                    .beat = 3ms,
                                    .lead = 1ms,
                                    .lull = 1ms,
                                    .stall = 10ms,
                                    .lonely = 100ms,
                                    .hush = 20ms,
                                    .hello = 4ms,
                                    .probation = 80ms}};
  return made;
}

TEST(Membership, FollowsItsTable) {
  using enum Membership::State;
  using enum Membership::Change;
  using Intent = Membership::Intent;
  // l: a log, x: lost, r: its request is logged before position 10, s: it steps down, L: it is to leave,
  // W: to wind down. Views: i and o at position 10, with it inside or outside; e and E likewise at 9.
  // d: as o, but from a dismissal, so that the log still lists its request.
  struct Row {
    std::string_view events;
    Membership::State state;
    Membership::Change last_change = none;
    bool seen_removed = false;
    bool owes_excluded = false;
  };
  for (const Row& row : std::to_array<Row>({
           {"", no_log},
           {"l", catching_up},
           {"lr", asking},
           {"lri", member, admitted},
           {"lrii", member, none},
           {"li", catching_up, none},  // an earlier life's stay
           {"lre", asking, none},      // a view from before its request is no answer
           {"lrE", asking, none, true},
           {"lrei", member, admitted},
           {"lro", catching_up, none, true},
           {"lroi", catching_up, none, true},
           {"lrd", asking, none, true},
           {"lrdi", member, admitted, true},
           {"lrxli", catching_up, none},  // the request went with its log
           {"lrio", catching_up, removed, true, true},
           {"lrEis", catching_up, admitted, false, true},
           {"lriso", catching_up, none, true, true},
           {"lrisx", no_log, admitted, false, true},
           {"lrLi", catching_up, admitted},
           {"lrLWi", catching_up, admitted},
           {"lrWi", member, admitted},
       })) {
    Membership membership;
    Membership::Change change = none;
    for (const char event : row.events) {
      if (event == 'l') membership.on_log();
      if (event == 'x') membership.on_log_lost();
      if (event == 'r') membership.on_request(10);
      if (event == 's') membership.step_down(false);
      if (event == 'L' || event == 'W') membership.intend(event == 'L' ? Intent::leave : Intent::wind_down);
      if (std::string_view("iodeE").find(event) == std::string_view::npos) continue;
      change = membership.on_view(event == 'e' || event == 'E' ? 9 : 10, event == 'i' || event == 'e',
                                  event == 'd');
      if (change == removed) membership.step_down(true);
    }
    EXPECT_EQ(std::tuple(membership.state(), change, membership.seen_removed(), membership.owes_excluded()),
              std::tuple(row.state, row.last_change, row.seen_removed, row.owes_excluded))
        << row.events;
  }
}

TEST(Membership, SaysWhatTheLogLacks) {
  using enum Membership::Word;
  struct Row {
    bool asking, leaves, listed, staying;
    Membership::Word word;
  };
  for (int number = 0; const Row& row : std::to_array<Row>({
                           {false, false, false, false, join},
                           {false, false, true, true, goodbye},
                           {false, false, true, false, nothing},
                           {true, false, true, true, nothing},
                           {true, true, true, true, nothing},
                           {false, true, true, true, goodbye},
                           {false, true, false, false, outsider},
                       })) {
    Membership membership;
    membership.on_log();
    if (row.asking) membership.on_request(0);
    if (row.leaves) membership.intend(Membership::Intent::leave);
    EXPECT_EQ(membership.word(row.listed, row.staying), row.word) << number;
    ++number;
  }
}

TEST(Membership, WindsUpOnlyAnInstantAfterItsLastOutcome) {
  Membership membership;
  EXPECT_FALSE(membership.has_wound_up(1ms, false));
  EXPECT_FALSE(membership.has_wound_up(1ms, true));
  EXPECT_FALSE(membership.has_wound_up(2ms, false));
  EXPECT_TRUE(membership.has_wound_up(membership.winds_up_at(), false));
}

TEST(Vote, FollowsItsTable) {
  using enum Vote::State;
  // Each event takes a millisecond. t: it takes a vote, s: stands, x: loses it, m: a mishap, n: an old one,
  // +: a vouch that matches, -: one that differs, .: nothing. It is shy for 5 ms.
  struct Row {
    std::string_view events;
    Vote::State state;
    bool misgives = false;
  };
  for (const Row& row : std::to_array<Row>({
           {"", none},
           {"m", none},
           {"t", voting},
           {"ts", standing},
           {"ts+", standing},
           {"tst", voting},
           {"tsx", none},
           {"tx", none},
           {"tm", shy},
           {"tm...", shy},
           {"tm....", voting},
           {"tm+", voting},
           {"t+n", voting},
           {"mt", voting},
           {"tm-", voting, true},
           {"tm-+", voting},
           {"tm-s", standing},
           {"t-", voting},
       })) {
    Vote vote;
    Nanos now{};
    for (const char event : row.events) {
      if (event == 't') vote.take();
      if (event == 's') vote.stand(now);
      if (event == 'x') vote.lose();
      if (event == 'm' || event == 'n') vote.on_mishap(plan().timing, event == 'm' ? now : 0ms, now);
      if (event == '+' || event == '-') vote.on_vouch(plan().timing, event == '+', now);
      now += 1ms;
    }
    EXPECT_EQ(vote.state(now), row.state) << row.events;
    EXPECT_EQ(vote.misgives(now), row.misgives) << row.events;
    EXPECT_FALSE(vote.misgives(now)) << row.events;
  }
}

TEST(Vote, IsOverdueOnlyOnceOthersHaveVouchedWithoutIt) {
  Vote vote;
  EXPECT_FALSE(vote.is_overdue(plan().timing, 1s));
  for (const Nanos at : {1000ms, 1050ms}) vote.on_group_heard(at);
  EXPECT_FALSE(vote.is_overdue(plan().timing, 1079ms));
  EXPECT_TRUE(vote.is_overdue(plan().timing, 1080ms));
  vote.take();
  vote.on_group_heard(1100ms);
  EXPECT_FALSE(vote.is_overdue(plan().timing, 2s));
}

TEST(Stall, FollowsItsTable) {
  using enum Stall::State;
  using enum Stall::Stake;
  using Role = std::variant<Stall::Stake, Stall::Voter, Stall::Stander>;
  // The log moves at 0. From 8 ms on, each event takes a millisecond. d: it doubts, 0 to 4: that seat stands,
  // c: a call, b: a probe, q: a question, t: a testimony, p: progress, a: an anchor for heirs, s: its part.
  struct Row {
    std::string_view events;
    Role role;
    Stall::Channel channel;
    Stall::State state;
    Stall::Timeouts timeouts;
  };
  constexpr Stall::Channel kCutOff{.quorum_until = 4ms, .last_heard = 2ms};
  constexpr Stall::Channel kLonely{.quorum_until = 4ms, .last_heard = 500ms};
  constexpr Stall::Channel kJammed{.calm_at = 30ms};
  for (int number = 0;
       const Row& row : std::to_array<Row>({
           {"", membership, {}, moving, {8ms, kNever}},
           {"", membership, kJammed, moving, {28ms, kNever}},
           {"", membership, {.quorum_since = 20ms}, moving, {26ms, kNever}},
           {"", membership, kCutOff, moving, {12ms, kNever}},
           {"", membership, kLonely, moving, {100ms, kNever}},
           {"", membership, {kLongAgo, kLongAgo, 4ms, 500ms, true}, moving, {510ms, kNever}},
           {"", trusted_log, kLonely, moving, {8ms, kNever}},
           {"d", nothing, {}, doubted, {kNever, 8ms}},
           {"d", membership, {}, doubted, {kNever, 11ms}},
           {"dd", membership, {}, doubted, {kNever, 11ms}},
           {"d01c", membership, {}, doubted, {kNever, 11ms}},
           {"d012c", membership, {}, carrying, {kNever, 15ms}},
           {"d012b", membership, {}, carrying, {kNever, 15ms}},
           {"dq", membership, {}, carrying, {kNever, 12ms}},
           {"dqb", membership, {}, carrying, {kNever, 12ms}},
           {"dqt", membership, {}, carrying, {kNever, 13ms}},
           {"dqtttttttttttt", membership, {}, carrying, {kNever, 21ms}},
           {"dqcccccccccccccccccccccccccccccccccccccccc", membership, {}, carrying, {kNever, 48ms}},
           {"d012p", membership, {}, moving, {20ms, kNever}},
           {"asas", membership, {}, moving, {19ms, kNever}},
           {"asasas", membership, {}, moving, {19ms, kNever}},
           {"", Stall::Voter{}, {}, moving, {8ms, kNever}},
           {"", Stall::Voter{}, kCutOff, moving, {kNever, kNever}},
           {"", Stall::Voter{.in_vain_since = 1ms}, {}, moving, {3ms, kNever}},
           {"", Stall::Voter{1ms, 4ms}, {}, moving, {6ms, kNever}},
           {"", Stall::Voter{.beats_pass = true}, kJammed, moving, {30ms, kNever}},
           {"d", Stall::Stander{8ms}, {}, doubted, {kNever, 11ms}},
           {"dq", Stall::Stander{8ms}, {}, carrying, {kNever, 15ms}},
           {"dq", Stall::Stander{8ms, 20ms}, {}, carrying, {kNever, 27ms}},
           {"dq", Stall::Stander{8ms, kLongAgo, true}, {}, carrying, {kNever, 12ms}},
           {"dq", Stall::Stander{8ms}, kCutOff, carrying, {kNever, kNever}},
       })) {
    Stall stall(plan());
    Nanos now = 8ms;
    for (const char event : row.events) {
      if (event == 'd') stall.doubt(now);
      if (event >= '0' && event <= '4') stall.on_stand(static_cast<Seat>(event - '0'));
      if (event == 'c') stall.on_call(now);
      if (event == 'b') stall.on_probe(now);
      if (event == 'q') stall.on_question(now);
      if (event == 't') stall.on_answer(now);
      if (event == 'p') stall.on_progress(now);
      if (event == 'a') stall.on_heirs_anchor();
      if (event == 's') stall.on_heirs_part(now);
      now += 1ms;
    }
    const auto found =
        std::visit([&](const auto& role) { return stall.timeouts(row.channel, role); }, row.role);
    SCOPED_TRACE(number++);
    EXPECT_EQ(stall.state(), row.state);
    EXPECT_EQ(found.doubt.count(), row.timeouts.doubt.count());
    EXPECT_EQ(found.give_up.count(), row.timeouts.give_up.count());
  }
}

TEST(PlanGuard, HushesOnceTheLogHasStoodStillOrAnotherPlanHasBegun) {
  PlanGuard guard(plan());
  EXPECT_EQ(guard.hushed_from(1ms, false), 21ms);
  EXPECT_EQ(guard.hushed_from(1ms, true), kLongAgo);
  guard.on_supplanted();
  EXPECT_EQ(guard.hushed_from(1ms, false), kLongAgo);
  guard.on_progress();
  EXPECT_EQ(guard.hushed_from(5ms, false), 25ms);
}

TEST(Kin, DatesAMajorityByItsOldestSign) {
  Kin kin;
  for (const Nanos at : {1ms, 2ms}) kin.on_shown(plan(), 0, 1, at);
  EXPECT_EQ(kin.majority_at(), kLongAgo);
  kin.on_shown(plan(), 0, 4, 7ms);
  EXPECT_EQ(kin.majority_at(), 2ms);
}

}  // namespace
}  // namespace kestrel::protocol::core
