// Two computers end an era without the third, and never over a message that was or will be accepted.
#include <gtest/gtest-spi.h>

#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

constexpr SeatSet kFirstTwo = 0b011;

class Juries : public LogBench {
 protected:
  Juries() {
    summons = true;
    attend(kComputers);
    run(50ms);
  }

  Witness& witness(NodeId id) { return node(id).journal.witness; }
  void attend(SeatSet heard) {
    for_each_node(heard, [&](NodeId id) {
      witness(id).on_founding(era_at(end), heard, true);
      witness(id).on_view();
      witness(id).on_admission(end - 1);
    });
  }
  void power_cycle(SeatSet heard) {
    set_view(heard);
    for_each_node(heard, [&](NodeId id) { restart(id); });
    begin_era(heard);
    attend(heard);
  }
  void rejoin(NodeId id) {
    set_view(seats | seat_bit(id));
    restart(id);
    witness(id).on_snapshot(era_at(end), end, node(id).journal.last_entry_era());
    witness(id).on_admission(end);
    run(50ms);
  }
  // Returns the position of an accepted message that only the missing computer still has.
  Position accept_and_roll_back() {
    const auto older = disk::memory_medium();
    EXPECT_TRUE(older->write(0, 0, media[0]->read(0, 0, media[0]->size(0))));
    const Position position = send(1, 0b101);
    run(100ms);
    EXPECT_EQ(outcome(1), Outcome::accepted);
    media[0] = older;
    return position;
  }
  // Returns the position of one that only the missing computer has ever had.
  Position leave_on_the_third() {
    const Position position = order(kMode, 0b100);
    run(50ms);
    return position;
  }
  bool is_barred(NodeId id, Position position) {
    return bar_from(*node(id).store, position).first == position;
  }
};

TEST_F(Juries, EndAnEraBesideADeadComputer) {
  const Position last = leave_on_the_third();
  power_cycle(kFirstTwo);
  run(100ms);
  EXPECT_EQ(replay().provisional, last);
  run(400ms);
  EXPECT_EQ(replay().provisional, std::nullopt);
  EXPECT_EQ(replay().positions, (std::vector<Position>{0, end - 1}));
}

TEST_F(Juries, EndErasThatFollowEachOtherQuickly) {
  for (int era = 0; era < 40; ++era) {
    power_cycle(kFirstTwo);
    run(era % 5 == 4 ? 60ms : 10ms);
  }
  run(400ms);
  EXPECT_EQ(replay().provisional, std::nullopt);
}

TEST_F(Juries, TakeNoOldDiskThatHasRejoinedForAWitness) {
  const Position accepted = accept_and_roll_back();
  rejoin(0);
  power_cycle(kFirstTwo);
  run(1s);
  EXPECT_EQ(replay().provisional, accepted);
}

TEST_F(Juries, TakeNoDiskForAWitnessThatWasPerhapsOldAtAnEarlierFounding) {
  const Position accepted = accept_and_roll_back();
  power_cycle(kComputers);
  run(20ms);
  power_cycle(kFirstTwo);
  run(1s);
  EXPECT_EQ(replay().provisional, accepted);
}

TEST_F(Juries, NeedEveryComputerThatTheFoundingHeard) {
  const Position accepted = accept_and_roll_back();
  power_cycle(kComputers);
  set_view(kFirstTwo);
  run(1s);
  EXPECT_EQ(replay().provisional, accepted);
}

TEST_F(Juries, TakeNoDiskForAWitnessThatHasFoundDamage) {
  const Position accepted = send(1, 0b101);
  run(100ms);
  const std::size_t size = media[0]->size(0);
  ASSERT_TRUE(media[0]->write(0, size - 1, disk::Buffer{0xFF}));
  power_cycle(kFirstTwo);
  run(1s);
  EXPECT_EQ(replay().provisional, accepted);
}

TEST_F(Juries, BindAComputerThatReturnsWithMore) {
  leave_on_the_third();
  power_cycle(kFirstTwo);
  run(500ms);
  const Answer before = replay();
  refills = true;
  rejoin(2);
  run(1s);
  for (const NodeId id : {0, 1}) {
    media.at(id) = disk::memory_medium();
    rejoin(id);
    run(1s);
  }
  EXPECT_EQ(replay().provisional, std::nullopt);
  EXPECT_EQ(replay().positions, before.positions);
}

TEST_F(Juries, AreNotOverruledByAnAbsenteeAndANewDisk) {
  const Position last = leave_on_the_third();
  power_cycle(kFirstTwo);
  run(500ms);
  set_view(0b010);
  media[1] = disk::memory_medium();
  rejoin(1);
  rejoin(2);
  copy({0, last + 1}, 0b010);
  run(100ms);
  EXPECT_NE(fetch(Query::entries, {last, last + 1}).provisional, std::nullopt);
}

TEST_F(Juries, DisputeAnEntryWhileOneBarIsLeft) {
  const Position last = leave_on_the_third();
  power_cycle(kFirstTwo);
  while (!is_barred(0, last)) run(1ms);
  summons = false;
  media[1] = disk::memory_medium();
  rejoin(1);
  rejoin(2);
  copy({0, last + 1}, 0b010);
  run(100ms);
  EXPECT_NE(fetch(Query::entries, {last, last + 1}).provisional, std::nullopt);
}

TEST_F(Juries, AreNotYetAbleToFinishWithOneBarOnceTheAbsenteeIsBack) {
  const Position last = leave_on_the_third();
  power_cycle(kFirstTwo);
  misses = [](NodeId id, const Page& /*page*/) { return id == 1; };
  while (!is_barred(0, last)) run(1ms);
  misses = [](NodeId /*node*/, const Page& /*page*/) { return false; };
  refills = true;
  power_cycle(kComputers);
  run(1s);
  const Answer answer = replay();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer.provisional, std::nullopt), "provisional");
}

TEST_F(Juries, FinishTheirWorkAfterARestartWithTheAbsentee) {
  const Position last = leave_on_the_third();
  power_cycle(kFirstTwo);
  while (!is_barred(0, last) || !is_barred(1, last)) run(1ms);
  refills = true;
  power_cycle(kComputers);
  run(1s);
  EXPECT_EQ(replay().provisional, std::nullopt);
  EXPECT_EQ(std::ranges::count(replay().positions, last), 0);
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
