// How a disk gets the last messages that a retention limit has kept on the others.
#include <gmock/gmock.h>

#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

using testing::ElementsAre;

// Each stream's last message fills a page, and the limit has passed both.
struct LastMessagesBench : LogBench {
  LastMessagesBench() {
    inherits = true;
    options.retain_entries = 1'000'000;
    for (const NodeId id : {0, 1, 2}) restart(id);
    const std::array<std::uint8_t, 256> bytes{};
    mode = order(Entry::message(kMode, bytes));
    sample = order(Entry::message(kSample, bytes));
    pass_all();
  }

  void pass_all(SeatSet disks = kComputers) {
    const Position limit = order(Entry::view(0b1111), disks);
    for_each_node(disks, [&](Seat seat) { node(seat).store->retain_from(limit); });
    run(100ms);
    asks.clear();
  }
  void replace(NodeId id) {
    media.at(id) = disk::memory_medium();
    restart(id);
    copy({end - 1, end}, seat_bit(id));
  }
  std::vector<Position> kept_by(NodeId id) { return node(id).store->last_messages(); }
  auto asks_for_entries() {
    return std::ranges::count_if(
        asks, [](const Ask& ask) { return ask.query == Query::last && ask.scale != kOnlyDigest; });
  }

  Position mode = 0;
  Position sample = 0;
};

TEST_F(LastMessagesBench, OutliveEveryDisk) {
  for (const NodeId id : {0, 1, 2}) {
    replace(id);
    run(50ms);
    EXPECT_FALSE(node(id).heir.lacks(seats));
    restart(id);
    EXPECT_THAT(kept_by(id), ElementsAre(mode, sample));
  }
  const Answer answer = fetch_latest();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));
}

TEST_F(LastMessagesBench, CrossTheBusOnceForABlankDisk) {
  replace(0);
  run(50ms);
  EXPECT_EQ(asks_for_entries(), 2);
}

TEST_F(LastMessagesBench, DoNotCrossItForADiskThatHasThem) {
  for (const NodeId id : {0, 1, 2}) restart(id);
  run(50ms);
  EXPECT_EQ(asks_for_entries(), 0);
  for (const NodeId id : {0, 1, 2}) EXPECT_EQ(node(id).heir.heritage(seats), Heritage::whole);
}

TEST_F(LastMessagesBench, ComeToAComputerThatLastsForOnePageAtATime) {
  bool has_had_one = false;
  misses = [&](NodeId id, Page page) {
    Position position = 0;
    Entry entry;
    return id == 0 && page.query == Query::last && page.read(position, entry) &&
           std::exchange(has_had_one, true);
  };
  replace(0);
  for (int life = 0; life < 2; ++life, has_had_one = false) {
    run(20ms);
    restart(0);
  }
  EXPECT_THAT(kept_by(0), ElementsAre(mode, sample));
}

TEST_F(LastMessagesBench, ComeToADiskWhoseOwnLimitPassesAGap) {
  mode = order(kMode, 0b110);
  order(Entry::view(0b1111));
  pass_all(0b001);
  EXPECT_THAT(kept_by(0), ElementsAre(sample, mode));
}

TEST_F(LastMessagesBench, AreNotVouchedForWhileTheirOnlyHolderIsAway) {
  mode = order(kMode, 0b101);
  set_view(0b011);
  replace(0);
  pass_all(0b011);
  EXPECT_EQ(node(0).heir.heritage(seats), Heritage::partial);
  EXPECT_EQ(fetch_latest().provisional, 0);
  set_view(kComputers);
  run(50ms);
  for (const NodeId id : {0, 1}) EXPECT_THAT(kept_by(id), ElementsAre(sample, mode));
}

TEST_F(LastMessagesBench, AreNotFetchedFromADiskThatHasYetToGetThem) {
  misses = [](NodeId id, const Page& page) { return id == 0 && page.query == Query::last; };
  replace(0);
  node(0).store->retain_from(end - 1);
  const Answer answer = fetch_latest();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));

  // Nor if a hole that cannot be closed leaves every disk in doubt.
  set_view(0b011);
  begin_era();
  EXPECT_THAT(fetch_latest().positions, ElementsAre(mode, sample));
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
