// A chain's time runs from its first submit to the last delivery of the first answer.
#include "story.hpp"

namespace kestrel::verify {
namespace {

class Chain : public StoryTest {
 protected:
  Chain() { vehicle().chains.push_back({"loop", {kRate, kAngle}, 15ms, {}}); }
  [[nodiscard]] ChainLatency measured() const { return judge().chains.at(0); }
};

TEST_F(Chain, TheOldestMessageThatAnAnswerCoversCounts) {
  EXPECT_EQ(measured().count, 0);
  send(kAngle, 3ms);
  EXPECT_EQ(measured().slowest.latency, 103ms);
  EXPECT_EQ(measured().slowest.n, 0);
  EXPECT_EQ(measured().past_deadline, 1);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Chain, WhatIsSubmittedBeforeTheDeliveryIsNoAnswer) {
  send(kAngle);
  const record::Event question = submit(kRate);
  const Position position = order(question, 1ms);
  outcome(question, EventKind::accept, position, 8ms);
  wait(1ms - 1ns);
  send(kAngle);
  EXPECT_EQ(measured().count, 1);
  send(kAngle);
  EXPECT_EQ(measured().count, 2);
}

TEST_F(Chain, APauseOfTheAnswererIsMeasuredButIsNotWithinTheBound) {
  fault(FaultKind::pause, kSun, 0, 1ms);
  wait(30ms);
  send(kAngle);
  EXPECT_EQ(measured().slowest.latency, 131ms);
  EXPECT_EQ(measured().worst_within_bound, 0ms);
  send(kRate);
  send(kAngle, 2ms);
  EXPECT_EQ(measured().worst_within_bound, 12ms);
}

TEST_F(Chain, ALaterLifeAnswersNothingThatAnEarlierOneGot) {
  crash(kSun);
  view(members);
  restart(kSun);
  wait(30ms);
  view(kAll);
  send(kAngle);
  EXPECT_EQ(measured().count, 0);
}

}  // namespace
}  // namespace kestrel::verify
