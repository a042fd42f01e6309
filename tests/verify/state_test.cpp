// The checks of a replicated state, on histories in which a replica does something wrong.
#include "story.hpp"

namespace kestrel::verify {
namespace {

using enum record::Holding::Kind;

// fc-a and fc-b keep a state of the IMU's messages. Both are in step, and have a checkpoint after two of
// them.
class Replicas : public testing::Test {
 protected:
  static constexpr StreamId kFirstStream = 2;
  static constexpr std::uint64_t kDigest = 77;

  Replicas() {
    for (const NodeId node : {kFcA, kFcB}) {
      for (const char* kind : {"mark", "part", "receipt"})
        story_.vehicle().streams.push_back({kind + std::to_string(node), node, 1, 1, 10ms, {}, {}, 10ms});
      tell(node, state_reset);
      tell(node, state_in_step, 0);
    }
    story_.vehicle().states = {{"obc", only(kFcA) | only(kFcB), 8, {kRate}, kFirstStream, 1s}};
    const Position first = story_.send(kRate);
    story_.send(kRate);
    mark_ = story_.send(kAngle);
    for (const NodeId node : {kFcA, kFcB}) {
      apply(node, first, 2);
      tell(node, state_saved, mark_, kDigest);
    }
  }

  void tell(NodeId node, record::Holding::Kind kind, Position position = 0, std::uint64_t value = 0) {
    story_.holdings.push_back({story_.now, position, position, node, kind, {kFirstStream, value}});
  }
  void apply(NodeId node, Position first, std::uint64_t count = 1) {
    story_.holdings.push_back({story_.now, first, first + count, node, state_applied, {kFirstStream, count}});
  }
  void rebuild(const std::vector<Position>& inputs, bool doubted = false) {
    story_.power_cycle();
    tell(kFcA, state_loaded, mark_, kDigest);
    for (const Position input : inputs) apply(kFcA, input);
    const Position last_part = story_.send(kAngle);
    tell(kFcA, state_in_step, last_part, doubted ? 1 : 0);
  }
  void rejoin_fc_b() {
    story_.crash(kFcB);
    story_.wait(5ms);
    story_.view(story_.members);
    story_.restart(kFcB);
    story_.wait(5ms);
    story_.view(kAll);
  }

  Story story_;
  Position mark_ = 0;
};

TEST_F(Replicas, MayLackOnlyInputsThatWereNeverAccepted) {
  const Position accepted = story_.send(kRate);
  story_.order(story_.submit(kRate));
  story_.wait(2ms);
  rebuild({accepted});
  EXPECT_THAT(story_.breaches(), IsEmpty());
  EXPECT_EQ(story_.judge().states.at(kFirstStream).rebuilds, 1);
}

TEST_F(Replicas, MustNotLackAnAcceptedInput) {
  story_.send(kRate);
  rebuild({story_.send(kRate)});
  EXPECT_THAT(story_.breaches(), ElementsAre("durability/state-lacks-input"));
}

TEST_F(Replicas, AreExcusedByADoubtOnlyWithPatience) {
  story_.send(kRate);
  rebuild({}, true);
  EXPECT_THAT(story_.breaches(), ElementsAre("durability/state-lacks-input"));
  story_.vehicle().states[0].patience = 10ms;
  EXPECT_THAT(story_.breaches(), IsEmpty());
}

TEST_F(Replicas, AreNotExcusedByADoubtOfALaterPosition) {
  story_.vehicle().states[0].patience = 1ms;
  const Position lacked = story_.send(kRate);
  story_.power_cycle();
  tell(kFcA, state_loaded, mark_, kDigest);
  tell(kFcA, state_in_step, story_.send(kAngle), lacked + 2);
  EXPECT_THAT(story_.breaches(), ElementsAre("durability/state-lacks-input"));
}

TEST_F(Replicas, AreNotExcusedByADoubtBeforeTheirPatienceIsOver) {
  story_.vehicle().states[0].patience = 10s;
  story_.send(kRate);
  rebuild({}, true);
  EXPECT_THAT(story_.breaches(), ElementsAre("durability/state-lacks-input"));
}

TEST_F(Replicas, MustNotLoadAnImageOfAMarkAtWhichNoneWasSaved) {
  tell(kFcB, state_loaded, story_.send(kAngle), kDigest);
  EXPECT_THAT(story_.breaches(), ElementsAre("agreement/state-image"));
}

TEST_F(Replicas, MustNotLoadOtherBytesAtTheOldestMark) {
  tell(kFcB, state_loaded, mark_, kDigest + 1);
  EXPECT_THAT(story_.breaches(), ElementsAre("agreement/state-image"));
}

TEST_F(Replicas, MustNotLackAnInputThatIsAcceptedLater) {
  const record::Event message = story_.submit(kRate);
  const Position position = story_.order(message);
  story_.wait(2ms);
  tell(kFcA, state_out_of_step);
  tell(kFcA, state_loaded, mark_, kDigest);
  tell(kFcA, state_in_step, story_.send(kAngle));
  story_.outcome(message, EventKind::accept, position, 1ms);
  story_.wait(2ms);
  EXPECT_THAT(story_.breaches(), ElementsAre("durability/state-lacks-input"));
}

TEST_F(Replicas, InheritWhatAnImageLacks) {
  story_.send(kRate);
  story_.power_cycle();
  tell(kFcA, state_loaded, mark_, kDigest);
  const Position seed = story_.send(kAngle);
  tell(kFcA, state_saved, seed, kDigest);
  story_.wait(1ms);
  tell(kFcB, state_loaded, seed, kDigest);
  tell(kFcB, state_in_step, story_.send(kAngle));
  EXPECT_THAT(story_.breaches(), ElementsAre("durability/state-lacks-input"));
}

TEST_F(Replicas, MustNotApplyAnInputTwice) {
  const Position input = story_.send(kRate);
  rebuild({input, input});
  EXPECT_THAT(story_.breaches(), ElementsAre("order/state-order"));
}

TEST_F(Replicas, MustNotSkipAnInputInStep) {
  story_.send(kRate);
  apply(kFcA, story_.send(kRate));
  EXPECT_THAT(story_.breaches(), ElementsAre("agreement/state-skips-input"));
}

TEST_F(Replicas, MustLoadWhatWasSaved) {
  const Position later = story_.send(kAngle);
  tell(kFcA, state_saved, later, kDigest);
  tell(kFcB, state_loaded, later, kDigest + 1);
  EXPECT_THAT(story_.breaches(), ElementsAre("agreement/state-image"));
}

TEST_F(Replicas, MustGetAJoinerIntoStepInTime) {
  rejoin_fc_b();
  const Nanos limit = story_.vehicle().join_time(story_.vehicle().states[0]);
  for (const Nanos end = story_.now + limit - 20ms; story_.now < end;) story_.send(kAngle);
  EXPECT_THAT(story_.breaches(), IsEmpty());
  for (int sent = 0; sent < 15; ++sent) story_.send(kAngle);
  EXPECT_THAT(story_.breaches(), ElementsAre("recovery/state-join-slow"));
}

TEST_F(Replicas, HaveNoTimeLimitAfterAFurtherFault) {
  rejoin_fc_b();
  story_.omissions(1, 1);
  for (int sent = 0; sent < 100; ++sent) story_.send(kAngle);
  EXPECT_THAT(story_.breaches(), IsEmpty());
}

}  // namespace
}  // namespace kestrel::verify
