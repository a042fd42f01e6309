// The core's state machine and its vouches, frame by frame.
#include "protocol/core/order/chain.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <ranges>
#include <unordered_map>

#include "hand_log.hpp"
#include "protocol/core/codec/control.hpp"
#include "protocol/core/group/snapshot.hpp"

namespace kestrel::protocol::core {
namespace {

using namespace by_hand;

TEST(Chain, GivesEntriesOnlyOnceAMajorityHasVouched) {
  Log log;
  log.admit(kSensor);
  log.chain.on_vouch(0, log.vouch(0));
  EXPECT_TRUE(log.chain.give({}).empty());
  log.chain.on_vouch(2, log.vouch(2));
  ASSERT_EQ(log.chain.give({}).size(), 1);
}

TEST(Chain, AStaleVouchConfirmsOnlyItsOwnPrefix) {
  Log log;
  log.admit(kSensor);
  const can::Frame stale = log.vouch(0);
  log.admit(0);
  log.chain.on_vouch(0, stale);
  log.chain.on_vouch(1, log.vouch(1));
  EXPECT_EQ(log.chain.give({}).size(), 1);
}

TEST(Chain, ANodeWithAnotherLogConfirmsNothingAndFindsOut) {
  Log most;
  Log odd;
  most.admit(kSensor);
  odd.admit(0);
  for (const Seat seat : {0, 1}) odd.chain.on_vouch(seat, most.vouch(seat));
  EXPECT_FALSE(odd.chain.trusted());
  EXPECT_TRUE(odd.chain.hopeless());
}

TEST(Chain, StaleVouchesDoNotHideALaterFork) {
  Log most;
  Log odd;
  for (Log* log : {&most, &odd}) log->admit(kSensor);
  const std::array stale{most.vouch(0), most.vouch(2)};
  most.admit(0);
  odd.admit(1);
  odd.chain.on_vouch(0, stale[0]);
  for (const Seat seat : {1, 0}) odd.chain.on_vouch(seat, most.vouch(seat));
  odd.chain.on_vouch(2, stale[1]);
  EXPECT_TRUE(odd.chain.trusted());
  EXPECT_TRUE(odd.chain.hopeless());
}

// The sender of a misread frame would otherwise not veto.
TEST(Chain, ARepeatOfAnOldVouchDoesNotHideThatItsComputerDiffers) {
  Log most;
  Log odd;
  for (Log* log : {&most, &odd}) log->admit(kSensor);
  const can::Frame old = most.vouch(0);
  most.admit(0);
  odd.admit(1);
  for (const can::Frame& vouch : {most.vouch(0), old}) odd.chain.on_vouch(0, vouch);
  odd.chain.on_vouch(1, most.vouch(1));
  EXPECT_TRUE(odd.chain.hopeless());
}

TEST(Chain, AVouchThatWaitedUntilItsLengthCameRoundIsNoSignOfAFork) {
  Log log;
  log.admit(kSensor);
  const std::array stale{log.vouch(0), log.vouch(1)};
  for (int i = 0; i < 40; ++i) log.beat();
  for (const Seat seat : {0, 1}) log.chain.on_vouch(seat, stale[seat]);
  EXPECT_EQ(log.chain.differing(), 0);
}

// A babbler's repeat. Readers would not count that computer's assents until its next vouch.
TEST(Chain, AVouchFromALapBeforeWhatIsConfirmedIsNoSignOfAFork) {
  Log log;
  log.admit(kSensor);
  const can::Frame old = log.vouch(0);
  for (int i = 0; i < 40; ++i) log.beat();
  for (const Seat seat : {0, 1}) log.chain.on_vouch(seat, log.vouch(seat));
  ASSERT_EQ(log.chain.confirmed(), log.chain.length());
  EXPECT_FALSE(log.chain.on_vouch(0, old));
  EXPECT_EQ(log.chain.differing(), 0);
}

// An expected failure, K13. The logs differ in the nonce of one request to join.
TEST(Chain, StillConfirmsAnotherLogWhoseHashCollides) {
  const auto ask = [](Log& log, std::uint32_t nonce) {
    log.machine.begin(1, frame_of(1));
    log.chain.begin(log.machine);
    log.take(log.machine.request_to_join(kSensor, nonce));
  };
  Log most;
  std::unordered_map<std::uint64_t, std::uint32_t> nonces;  // by vouch
  std::uint32_t nonce = 0;
  do {
    ask(most, ++nonce);
  } while (nonces.try_emplace(word_of(most.vouch(0)), nonce).second);
  Log odd;
  ask(odd, nonces.at(word_of(most.vouch(0))));
  odd.chain.on_vouch(0, most.vouch(0));
  odd.chain.on_vouch(1, odd.vouch(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(odd.chain.trusted()), "trusted");
}

TEST(Chain, NoVouchCountsAcrossACarry) {
  Log log;
  log.admit(kSensor);
  const can::Frame before = log.vouch(0);
  log.take(kCarry.frame(plan().id(Kind::carry, 1), {log.chain.length()}, log.machine.digest()));
  log.chain.begin_term();
  log.chain.on_vouch(0, before);
  log.chain.on_vouch(1, log.vouch(1));
  EXPECT_TRUE(log.chain.give({}).empty());
  log.chain.on_vouch(0, log.vouch(0));
  EXPECT_EQ(log.chain.give({}).size(), 1);
}

TEST(Machine, AnHeirWhoseVoteLapsesIsNoHeirEvenIfItJoinsAgain) {
  Log log;
  log.take(kCarry.frame(plan().id(Kind::carry, 1), {.heirs = seat_bit(0)}, 0));
  for (int i = 1; i < kLapseBeats; ++i) log.beat();
  EXPECT_EQ(log.machine.heirs(), seat_bit(0));
  log.beat();
  log.admit(plan().computers[0]);
  EXPECT_FALSE(log.machine.roster().lapsed(plan().computers[0]));
  EXPECT_EQ(log.machine.heirs(), 0);
}

TEST(Machine, OnlyAnAdmissionRenewsTheVoteOfAComputerThatIsOut) {
  Log log;
  for (int i = 0; i <= kLapseBeats; ++i) log.beat();
  EXPECT_TRUE(log.machine.roster().lapsed(plan().computers[0]));
  log.vouch_for_beat(0);
  EXPECT_TRUE(log.machine.roster().lapsed(plan().computers[0]));
}

TEST(Machine, AComputerThatIsOutKeepsItsVoteWhileTheMembersNeedIt) {
  Log log;
  log.admit(plan().computers[0]);
  for (int i = 0; i <= kLapseBeats; ++i) log.beat();
  EXPECT_EQ(log.machine.roster().view(), only(plan().computers[0]));
  EXPECT_FALSE(log.machine.roster().lapsed(plan().computers[1]));
  EXPECT_TRUE(log.machine.roster().lapsed(plan().computers.back()));
}

TEST(Machine, RemovesASilentMemberAtTheBeatAfterItsLastCall) {
  Log log;
  log.admit(kSensor);
  // The beat that admits it is the first since its last frame.
  for (int i = 1; i < plan().quiet_beats; ++i) ASSERT_FALSE(log.beat().has_entry);
  EXPECT_EQ(log.machine.roster().called(), only(kSensor));
  EXPECT_EQ(log.beat().entry().members(), 0);
}

// A paused node's controller sends what it holds whenever the bus lets it.
TEST(Machine, PatientDataDoesNotPutOffTheRemovalOfANodeThatIsHeardAnyway) {
  const deploy::CoreLayout layout(vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/nodes-3.toml"));
  const Plan& loaded = layout.plan();
  std::vector<std::byte> memory(1 << 16);
  Arena arena(memory);
  Machine machine(loaded, arena);
  machine.begin(1, frame_of(1));
  const auto take = [&](const can::Frame& frame) { return machine.take(decode(loaded, frame), frame); };
  const auto beat = [&] {
    for (const Seat seat : {1, 2})
      take(frame_of(loaded.id(Kind::beat, seat * kBeatCounts + machine.roster().next_count()), kVouch.size));
  };
  for (const NodeId node : loaded.computers) take(machine.request_to_join(node, 7));
  for (int i = 0; i < loaded.quiet_beats; ++i) beat();
  const auto patient = std::ranges::find_if(loaded.streams, [&](const StreamPlan& stream) {
    return stream.sender == loaded.computers[0] && loaded.is_patient(stream.first_id) &&
           stream.check_size == 0;
  });
  ASSERT_NE(patient, loaded.streams.end());
  ASSERT_TRUE(take(long_frame(*patient, {})).taken);
  beat();
  EXPECT_FALSE(contains(machine.roster().view(), loaded.computers[0]));
}

TEST(Machine, OneComputerCannotMakeABeatPass) {
  Log log;
  EXPECT_TRUE(log.vouch_for_beat(0).taken);
  EXPECT_FALSE(log.vouch_for_beat(0).taken);
  EXPECT_EQ(log.machine.roster().next_count(), 0);
}

TEST(Machine, DataIsVoidWhileItsMembersAreFewerThanAMajority) {
  Log log;
  log.admit(kSensor);
  EXPECT_FALSE(log.take(log.next_frame()).taken);
  log.admit(0);
  EXPECT_TRUE(log.take(log.next_frame()).taken);
  log.take(frame_of(plan().id(Kind::member, 0), kGoodbye.size));
  EXPECT_FALSE(log.take(log.next_frame()).taken);
}

TEST(Machine, DataIsVoidFromACarryUntilItsRelease) {
  Log log;
  log.admit(0);
  log.admit(kSensor);
  log.take(kCarry.frame(plan().id(Kind::carry, 1), {.heirs = seat_bit(0)}, 0));
  EXPECT_FALSE(log.take(log.next_frame()).taken);
  log.take(kRelease.frame(plan().id(Kind::carry, 1), {}, log.machine.term()));
  EXPECT_TRUE(log.take(log.next_frame()).taken);
}

TEST(Machine, EachOfAStreamsLastFramesIsVoidInEitherForm) {
  Log log;
  log.admit(0);
  log.admit(kSensor);
  std::vector<can::Frame> sent;
  for (int i = 0; i < 3 * kCounts; ++i) {
    for (const can::Frame& old : sent | std::views::reverse | std::views::take(2 * kBabbleFrames))
      ASSERT_FALSE(log.take(old).taken);
    sent.push_back(long_frame(log.stream, log.next_part()));
    sent.push_back(log.next_frame());
    ASSERT_TRUE(log.take(sent.back()).taken);
  }
}

TEST(Machine, AWarningTakesTheStampsOffSoManyMessagesAtAJoinerToo) {
  Log log;
  log.admit(kSensor);
  log.admit(0);
  const can::Frame warning = log.machine.warning(0, 2);
  ASSERT_TRUE(log.take(warning).taken);
  EXPECT_FALSE(log.take(warning).taken);
  std::vector<std::uint8_t> bytes(snapshot_room(plan()));
  BitWriter out(bytes);
  log.machine.save(out);
  Log joiner;
  BitReader in(bytes);
  joiner.machine.load(in);
  for (Log* one : {&log, &joiner}) {
    std::vector<int> stamps;
    for (int frames = 3 * one->stream.parts; frames > 0; --frames) {
      Part part = one->next_part();
      part.stamp = 5;
      if (const Step step = one->take(long_frame(one->stream, part)); step.has_entry)
        stamps.push_back(step.stamp);
    }
    EXPECT_EQ(stamps, (std::vector<int>{kUndated, kUndated, 5}));
    EXPECT_FALSE(one->take(warning).taken);
  }
}

TEST(Machine, ADismissalRemovesOnlyTheOverdueAndItsRepeatIsVoid) {
  Log log;
  const auto dismiss = [&](const can::Frame& frame) {
    return log.machine.take({{Kind::dismissal}, Format::dismissal}, frame);
  };
  const auto call_for_the_last_time = [&] {
    log.admit(kSensor);
    for (int i = 1; i < plan().quiet_beats; ++i) {
      log.take(frame_of(plan().id(Kind::time)));
      ASSERT_FALSE(dismiss(log.machine.dismissal()).taken);
      log.beat();
    }
    EXPECT_FALSE(dismiss(log.machine.dismissal()).taken) << "no life-sign can have been loaded yet";
    log.take(frame_of(plan().id(Kind::time)));
  };
  call_for_the_last_time();
  const can::Frame first = log.machine.dismissal();
  EXPECT_TRUE(dismiss(first).is_view());
  EXPECT_EQ(log.machine.roster().view(), 0);

  // So that the beats' count comes round.
  for (int i = plan().quiet_beats; i % kBeatCounts != 0; ++i) log.beat();
  call_for_the_last_time();
  ASSERT_EQ(log.machine.dismissal().id, first.id);
  EXPECT_FALSE(dismiss(first).taken);
  ASSERT_TRUE(log.take(plan().life_sign(kSensor)).taken);
  EXPECT_FALSE(dismiss(log.machine.dismissal()).taken);
}

TEST(Machine, ARequestToJoinIsVoidOnceTheViewHasChanged) {
  Log log;
  const can::Frame request = log.machine.request_to_join(kSensor, 7);
  ASSERT_TRUE(log.take(request).taken);
  log.beat();
  while (log.machine.roster().view() != 0) log.beat();
  EXPECT_FALSE(log.take(request).taken);
}

TEST(Machine, ASnapshotInTheMiddleOfALongMessageGivesTheSameMessage) {
  Log log;
  log.admit(kSensor);
  ASSERT_FALSE(log.take(log.next_frame()).has_entry);
  std::vector<std::uint8_t> bytes(plan().snapshot_bytes);
  BitWriter out(bytes);
  log.machine.save(out);
  Log joiner;
  BitReader in(bytes);
  joiner.machine.load(in);
  const can::Frame last = log.next_frame();
  EXPECT_TRUE(std::ranges::equal(log.take(last).entry().bytes(), joiner.take(last).entry().bytes()));
  EXPECT_EQ(log.machine.digest(), joiner.machine.digest());
}

}  // namespace
}  // namespace kestrel::protocol::core
