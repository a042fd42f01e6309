// The chain's state machine and its vouches, frame by frame.
#include "protocol/core/order/chain.hpp"

#include <gtest/gtest.h>

#include "deploy/core_layout.hpp"
#include "protocol/core/codec/control.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::protocol::core {
namespace {

// Three computers and a sensor. Stream 0 is the sensor's, and urgent.
constexpr NodeId kSensor = 3;

const Plan& plan() {
  static const deploy::CoreLayout layout(
      vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/long-messages.toml"));
  return layout.plan();
}

struct Log {
  Log() {
    machine.begin(1, frame_of(1));
    chain.begin(machine);
  }
  Step take(const can::Frame& frame) {
    const Step step = machine.take(plan().use_of(frame), frame);
    if (step.taken) chain.append(machine, step, kNever);
    return step;
  }
  [[nodiscard]] can::Frame vouch(Seat seat) const { return chain.vouch(plan().id(Kind::vouch, seat), {}); }
  Step vouch_for_beat(Seat seat) {
    return take(chain.vouch(plan().id(Kind::beat, seat * kBeatCounts + machine.roster().next_count()), {}));
  }
  Step beat() {
    vouch_for_beat(0);
    return vouch_for_beat(1);
  }
  void admit(NodeId node) {
    take(frame_of(plan().id(Kind::member, node), kJoinSize, 7));
    beat();
  }
  void prime() {
    for (int turn = 0; turn < stream.short_ids; ++turn) take(frame_of(stream.first_id + turn));
  }
  // The next frame of stream 0, with bytes that the filter does not take for a repeat.
  [[nodiscard]] can::Frame next_frame() const {
    for (std::uint8_t byte = 0;; ++byte) {
      const can::Frame frame = short_frame(stream, machine.count(0), {byte});
      if (!machine.looks_repeated(stream, turn_of(stream, machine.count(0)), frame)) return frame;
    }
  }

  const StreamPlan& stream = plan().streams[0];
  std::vector<std::byte> memory = std::vector<std::byte>(1 << 16);
  Arena arena{memory};
  Machine machine{plan(), arena};
  Chain chain{plan(), arena};
};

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

TEST(Chain, NoVouchCountsAcrossACarry) {
  Log log;
  log.admit(kSensor);
  const can::Frame before = log.vouch(0);
  log.take(kCarry.frame(plan().id(Kind::carry, 1), log.chain.length(), log.machine.digest()));
  log.chain.begin_term();
  log.chain.on_vouch(0, before);
  log.chain.on_vouch(1, log.vouch(1));
  EXPECT_TRUE(log.chain.give({}).empty());
  log.chain.on_vouch(0, log.vouch(0));
  EXPECT_EQ(log.chain.give({}).size(), 1);
}

TEST(ChainMachine, AnHeirWhoseVoteLapsesIsNoHeirEvenIfItJoinsAgain) {
  Log log;
  log.take(kCarry.frame(plan().id(Kind::carry, 1), seat_bit(0) << kPlaceBits, 0));
  for (int i = 1; i < kLapseBeats; ++i) log.beat();
  EXPECT_EQ(log.machine.heirs(), seat_bit(0));
  log.beat();
  log.admit(plan().computers[0]);
  EXPECT_FALSE(log.machine.roster().lapsed(plan().computers[0]));
  EXPECT_EQ(log.machine.heirs(), 0);
}

TEST(ChainMachine, OnlyAnAdmissionRenewsTheVoteOfAComputerThatIsOut) {
  Log log;
  for (int i = 0; i <= kLapseBeats; ++i) log.beat();
  EXPECT_TRUE(log.machine.roster().lapsed(plan().computers[0]));
  log.vouch_for_beat(0);
  EXPECT_TRUE(log.machine.roster().lapsed(plan().computers[0]));
}

TEST(ChainMachine, RemovesASilentMemberAtTheBeatAfterItsLastCall) {
  Log log;
  log.admit(kSensor);
  for (int i = 0; i < plan().quiet_beats; ++i) ASSERT_FALSE(log.beat().entry);
  EXPECT_EQ(log.machine.roster().called(), only(kSensor));
  EXPECT_EQ(log.beat().entry->members(), 0);
}

TEST(ChainMachine, OneComputerCannotMakeABeatPass) {
  Log log;
  EXPECT_TRUE(log.vouch_for_beat(0).taken);
  EXPECT_FALSE(log.vouch_for_beat(0).taken);
  EXPECT_EQ(log.machine.roster().next_count(), 0);
}

TEST(ChainMachine, ARepeatedFrameIsVoidWhenItsIdentifierComesRound) {
  Log log;
  log.prime();
  log.admit(kSensor);
  const can::Frame first = log.next_frame();
  ASSERT_TRUE(log.take(first).taken);
  for (int i = 1; i < log.stream.short_ids; ++i) ASSERT_TRUE(log.take(log.next_frame()).taken);
  EXPECT_FALSE(log.take(first).taken);
}

TEST(ChainMachine, AnUrgentShortFrameIsVoidUntilItsIdentifierIsPrimed) {
  Log log;
  log.admit(kSensor);
  EXPECT_FALSE(log.take(short_frame(log.stream, log.machine.count(0), {1})).taken);
}

TEST(ChainMachine, ASnapshotInTheMiddleOfALongMessageGivesTheSameMessage) {
  Log log;
  log.prime();
  log.admit(kSensor);
  ASSERT_FALSE(log.take(log.next_frame()).entry);
  std::vector<std::uint8_t> bytes(plan().snapshot_bytes);
  BitWriter out(bytes);
  log.machine.save(out);
  Log joiner;
  BitReader in(bytes);
  joiner.machine.load(in);
  const can::Frame last = log.next_frame();
  EXPECT_TRUE(std::ranges::equal(log.take(last).entry->bytes(), joiner.take(last).entry->bytes()));
  EXPECT_EQ(log.machine.digest(), joiner.machine.digest());
}

TEST(ChainMachine, ARepeatOfASlotsFrameIsVoidAfterFramesAtTheStreamsOwnRank) {
  const deploy::CoreLayout layout(vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/kestrel-9.toml"));
  const Plan& big = layout.plan();
  const auto id =
      static_cast<StreamId>(std::ranges::find(big.streams, true, &StreamPlan::rides) - big.streams.begin());
  const StreamPlan& stream = big.streams[id];
  std::vector<std::byte> memory(1 << 16);
  Arena arena{memory};
  Machine machine{big, arena};
  const auto take = [&](const can::Frame& frame) { return machine.take(big.use_of(frame), frame).taken; };
  machine.begin(1, frame_of(1));
  take(frame_of(big.id(Kind::member, stream.sender), kJoinSize, 7));
  for (int seat = 0; seat < big.majority(); ++seat)
    take(frame_of(big.id(Kind::beat, seat * kBeatCounts), kVouch.size));

  const can::Frame in_slot = short_frame(stream, machine.count(id), {1}, true);
  EXPECT_FALSE(take(in_slot));
  while (const auto primer = machine.primer(stream)) ASSERT_TRUE(take(*primer));
  ASSERT_TRUE(take(in_slot));
  for (int i = 1; i < 2 * stream.short_ids; ++i)
    ASSERT_TRUE(take(short_frame(stream, machine.count(id), {2})));
  EXPECT_FALSE(take(in_slot));
}

}  // namespace
}  // namespace kestrel::protocol::core
