// Each invariant that the simulator asserts about votes and data is shown a step that keeps it, and one that
// does not.
#include <gmock/gmock.h>

#include "deploy/data_invariants.hpp"
#include "deploy/vote_invariants.hpp"
#include "hand_log.hpp"

namespace kestrel::protocol::core::by_hand {
namespace {

using testing::HasSubstr;

void confirm(Log& log) {
  for (const Seat seat : {0, 1}) log.chain.on_vouch(seat, log.vouch(seat));
}

void carry(Log& log, Seat carrier) {
  log.take(kCarry.frame(plan().id(Kind::carry, carrier), {log.chain.length()}, log.machine.digest()));
  log.chain.begin_term();
}

class OneVoter : public testing::Test {
 protected:
  OneVoter() {
    for (Log* each : {&log_, &fork_}) {
      each->admit(kSensor);
      confirm(*each);
    }
    EXPECT_EQ(step(log_, true), "");
  }
  std::string step(const Log& log, bool vouches, std::optional<Term> abstains_in = {}) {
    const char* broken = invariants_.check({log.machine, log.chain, true, vouches, abstains_in});
    return broken != nullptr ? broken : "";
  }

  Log log_;
  Log fork_;
  deploy::VoteInvariants invariants_;
};

TEST_F(OneVoter, ThatHasStoodVotesAgainOnlyLaterInTheLog) {
  step(log_, false);
  EXPECT_THAT(step(log_, true), HasSubstr("only later in the log"));
  step(log_, false);
  log_.admit(0);
  confirm(log_);
  EXPECT_EQ(step(log_, true), "");
}

TEST_F(OneVoter, VotesForAnotherLogOnlyOnceItsLastCannotBeConfirmed) {
  for (Log* each : {&log_, &fork_}) each->beat();
  log_.admit(0);
  step(log_, true);
  step(log_, false);
  confirm(fork_);
  fork_.admit(1);
  EXPECT_THAT(step(fork_, true), HasSubstr("two logs"));
  step(fork_, false);
  confirm(fork_);
  EXPECT_EQ(step(fork_, true), "");
}

TEST_F(OneVoter, FollowsARivalCarryOnlyOnceThatIsConfirmed) {
  carry(log_, 0);
  carry(fork_, 1);
  EXPECT_EQ(step(log_, true), "");
  EXPECT_THAT(step(fork_, true), HasSubstr("at most one carry"));
  step(fork_, false);
  confirm(fork_);
  EXPECT_EQ(step(fork_, true), "");
}

TEST_F(OneVoter, ThatAbstainsVotesInThatTermOnlyOnceItIsConfirmed) {
  carry(log_, 0);
  step(log_, false, log_.machine.term());
  EXPECT_THAT(step(log_, true), HasSubstr("abstains"));
  step(log_, false);
  confirm(log_);
  EXPECT_EQ(step(log_, true), "");
}

TEST(DataInvariants, NoFrameIsTakenAgainWithinABabblersReach) {
  const Log log;
  const can::Event sent{.frame = log.next_frame(), .kind = can::EventKind::sent};
  for (const int between : {kBabbleFrames - 1, kBabbleFrames}) {
    deploy::DataInvariants invariants(plan());
    EXPECT_EQ(invariants.check_frame(kSensor, sent, log.chain, true), nullptr);
    for (int i = 0; i < between; ++i) invariants.check_frame(kSensor, {.kind = sent.kind}, log.chain, false);
    EXPECT_EQ(invariants.check_frame(kSensor, sent, log.chain, true) == nullptr, between == kBabbleFrames);
  }
}

TEST(DataInvariants, UnacknowledgedFramesCountAsSentOnlyAtAComputerThatIsAlone) {
  const Log log;
  const can::Event sent{.frame = log.next_frame(), .kind = can::EventKind::sent};
  const can::Event unheard{.kind = can::EventKind::send_failed, .unacknowledged = true};
  for (const bool alone : {false, true}) {
    deploy::DataInvariants invariants(plan());
    invariants.check_frame(0, sent, log.chain, true);
    for (int i = 0; i < kBabbleFrames; ++i) invariants.check_frame(0, unheard, log.chain, true, alone);
    EXPECT_EQ(invariants.check_frame(0, sent, log.chain, true) == nullptr, alone);
  }
}

TEST(DataInvariants, ACarriedMessageNeedsItsSenderOrAMajority) {
  Log log;
  for (const NodeId node : {kSensor, NodeId{0}}) log.admit(node);
  const Length cleared = log.chain.length();
  const can::Event read{.frame = long_frame(log.stream, log.next_part())};
  ASSERT_TRUE(log.take(read.frame).taken);
  deploy::DataInvariants alone(plan());
  alone.check_frame(0, read, log.chain, true);
  deploy::DataInvariants seconded = alone;
  seconded.check_frame(1, read, log.chain, false);
  deploy::DataInvariants upheld = alone;
  upheld.check_frame(kSensor, {.frame = read.frame, .kind = can::EventKind::send_failed}, log.chain, false);
  for (const can::Frame& babbled : {can::Frame{}, log.next_frame()}) {
    for (int i = 0; i < 3'000; ++i) seconded.check_frame(1, {.frame = babbled}, log.chain, false);
  }
  carry(log, 0);
  EXPECT_NE(alone.check_carry(0, log.chain, cleared), nullptr);
  EXPECT_EQ(seconded.check_carry(0, log.chain, cleared), nullptr);
  EXPECT_EQ(upheld.check_carry(0, log.chain, cleared), nullptr);
}

}  // namespace
}  // namespace kestrel::protocol::core::by_hand
