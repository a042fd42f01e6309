#include <gtest/gtest.h>

#include "log_bench.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr NodeId kSensor = 3;  // beside three computers

class Replay : public testing::Test {
 protected:
  // Returns from where it was provisional.
  std::optional<Position> replay(Range range) {
    LogNode& sensor = bench[kSensor];
    sensor.fetched.clear();
    sensor.provisional_from.reset();
    EXPECT_TRUE(sensor.log.replay(range));
    for (const int done = sensor.fetches_done; sensor.fetches_done == done && bench.now < 5s;) bench.run(1ms);
    EXPECT_LT(bench.now, 5s);
    return sensor.provisional_from;
  }
  bool fetched(Position position) {
    return std::ranges::count(bench[kSensor].fetched, position, &std::pair<Position, Entry>::first) > 0;
  }
  // The era's last entry reaches the disk of computer 0 at most, which is then cut off.
  Position end_an_era(bool logged) {
    bench.run(50ms);
    bench[0].follows = logged;
    bench[1].follows = bench[2].follows = false;
    const Position last = bench.order(0);
    bench[0].buses = 0;
    bench.begin_era();
    bench.set_view(0b1110);
    bench.run(50ms);
    return last;
  }
  void bring_back() {
    bench[0].buses = kBothBuses;
    bench.set_view(0b1111);
  }

  LogBench bench{3, 1};
};

TEST_F(Replay, IsProvisionalUntilAnAbsentDiskHasShownWhatItAloneHolds) {
  const Position last = end_an_era(true);
  const Range range{0, bench.tip.position};
  EXPECT_EQ(replay(range), last);
  EXPECT_FALSE(fetched(last));
  EXPECT_TRUE(fetched(range.end - 1));
  bring_back();
  bench.run(2500ms);
  EXPECT_EQ(replay(range), std::nullopt);
  EXPECT_TRUE(fetched(last));
}

TEST_F(Replay, IsFinalWithoutAnEntryThatEveryDiskLacks) {
  const Position last = end_an_era(false);
  const Range range{0, bench.tip.position};
  EXPECT_EQ(replay(range), last);
  bring_back();
  EXPECT_EQ(replay(range), std::nullopt);
  EXPECT_FALSE(fetched(last));
  EXPECT_EQ(bench[kSensor].fetched.size(), bench.agreed.size() - (bench.tip.position - range.end) - 1);
}

TEST_F(Replay, IsProvisionalWhileAnEntryIsOnOneDisk) {
  const Position last = end_an_era(true);
  bench.fault = [&](NodeId node, const can::Frame& frame) {
    return node == kSensor || bench.kind_of(frame) == Kind::fetch ? 1 : 0;
  };
  bring_back();
  EXPECT_EQ(replay({0, bench.tip.position}), last);
  EXPECT_TRUE(fetched(last));
}

TEST_F(Replay, IsProvisionalWhileAComputerMayStillAddToTheOldEra) {
  const Tip old = bench.tip;
  const Position last = end_an_era(false);
  bring_back();
  bench[0].follows = false;
  bench[0].tip = old;
  EXPECT_EQ(replay({0, bench.tip.position}), last);
}

TEST_F(Replay, NeedsNoAbsentComputerWithinAnEraAndWaitsForTheSync) {
  bench.crash(0);
  bench.set_view(0b1110);
  bench.run(50ms);
  const Position end = bench.tip.position;
  EXPECT_EQ(replay({0, end}), std::nullopt);
  for (const NodeId node : {1, 2}) EXPECT_EQ(bench[node].store->synced_below(end)->end, end);
}

TEST_F(Replay, OfPositionsThatAreYetToComeIsProvisional) {
  bench.run(50ms);
  EXPECT_EQ(replay({0, bench.tip.position + 1000}), 0);
  EXPECT_TRUE(fetched(50));
}

TEST_F(Replay, DoesNotTrustTwoLapsWithARestartBetweenThem) {
  const Tip tip{.id = {2, 0}};
  Survey survey(bench.plan, tip, 7);
  for (const std::uint16_t life : {1, 2, 2}) {
    EXPECT_EQ(survey.final_to(), 7);
    for (Seat seat = 0; seat < 3; ++seat)
      survey.on_answer(seat, {.from = 7, .next = 99, .synced = {}, .holding = Holding{7, 99, life}}, 7);
    survey.end_lap(7);
  }
  EXPECT_EQ(survey.final_to(), 99);
}

}  // namespace
}  // namespace kestrel::protocol::core
