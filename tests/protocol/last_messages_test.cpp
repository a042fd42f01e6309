// How a disk gets the last messages that a retention limit has kept on the others.
#include <gmock/gmock.h>

#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each stream's last message fills a chunk, and the limit has passed both.
struct LastMessagesBench : LogBench {
  LastMessagesBench() {
    refills = true;
    options.retain_entries = 1'000'000;
    for (const NodeId id : {0, 1, 2}) restart(id);
    copy({0, end}, kComputers);
    const std::array<std::uint8_t, 256> bytes{};
    mode = order(Entry::message(kMode, bytes));
    sample = order(Entry::message(kSample, bytes));
    pass_all();
  }

  void pass_all(SeatSet disks = kComputers) {
    const Position limit = order(Entry::view(0b1111), disks);
    run(100ms);
    for_each_node(disks, [&](Seat seat) { node(seat).store->retain_from(limit); });
    run(100ms);
    chunks.clear();
  }
  void replace(NodeId id) {
    media.at(id) = disk::memory_medium();
    restart(id);
  }
  std::vector<Position> kept_by(NodeId id) { return node(id).store->last_messages(); }
  auto chunks_with(Position position) {
    return std::ranges::count_if(chunks,
                                 [&](Range one) { return one.first <= position && position < one.end; });
  }

  Position mode = 0;
  Position sample = 0;
};

TEST_F(LastMessagesBench, OutliveEveryDisk) {
  for (const NodeId id : {0, 1, 2}) {
    replace(id);
    run(50ms);
    restart(id);
    EXPECT_EQ(node(id).refiller.heritage(), Heritage::whole);
    EXPECT_THAT(kept_by(id), ElementsAre(mode, sample));
  }
  const Answer answer = fetch_latest();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));
}

TEST_F(LastMessagesBench, CrossTheBusOnceForTwoBlankDisks) {
  replace(0);
  replace(1);
  run(50ms);
  for (const Position position : {mode, sample}) EXPECT_EQ(chunks_with(position), 1);
  for (const NodeId id : {0, 1}) EXPECT_THAT(kept_by(id), ElementsAre(mode, sample));
}

TEST_F(LastMessagesBench, DoNotCrossItForADiskThatHasThem) {
  for (const NodeId id : {0, 1, 2}) restart(id);
  run(50ms);
  EXPECT_THAT(chunks, IsEmpty());
  for (const NodeId id : {0, 1, 2}) EXPECT_EQ(node(id).refiller.heritage(), Heritage::whole);
}

TEST_F(LastMessagesBench, ComeToAComputerThatLastsForOneChunkAtATime) {
  bool has_had_one = false;
  misses = [&](NodeId id, Page page) {
    Position position = 0;
    Entry entry;
    return id == 0 && page.query == Query::refill && page.read(position, entry) && page.is_sparse &&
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
  const Position limit = order(Entry::view(0b1111));
  run(100ms);
  node(0).store->retain_from(limit);
  run(100ms);
  EXPECT_THAT(kept_by(0), ElementsAre(sample, mode));
}

TEST_F(LastMessagesBench, AreNotVouchedForWhileTheirOnlyHolderIsAway) {
  mode = order(kMode, 0b101);
  set_view(0b011);
  replace(0);
  const Position limit = order(Entry::view(0b1011));
  for (const NodeId id : {0, 1}) node(id).store->retain_from(limit);
  run(100ms);
  EXPECT_EQ(node(0).refiller.heritage(), Heritage::partial);
  EXPECT_EQ(fetch_latest().provisional, 0);
  set_view(kComputers);
  run(50ms);
  for (const NodeId id : {0, 1}) EXPECT_THAT(kept_by(id), ElementsAre(sample, mode));
  EXPECT_EQ(fetch_latest().provisional, std::nullopt);
}

TEST_F(LastMessagesBench, AreNotFetchedFromADiskThatHasYetToGetThem) {
  misses = [](NodeId id, const Page& page) { return id == 0 && page.query == Query::refill; };
  replace(0);
  copy({end - 1, end}, seat_bit(0));
  node(0).store->retain_from(end - 1);
  const Answer answer = fetch_latest();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));

  // Nor if a hole that cannot be closed leaves every disk in doubt.
  set_view(0b011);
  begin_era();
  EXPECT_THAT(fetch_latest().positions, ElementsAre(mode, sample));
}

// As those of 0.8.0, each of which may have taken a limit over without what that stands for.
TEST_F(LastMessagesBench, ArePooledFromDisksThatCoverNothing) {
  for (const NodeId id : {0, 1, 2}) {
    media.at(id) = disk::memory_medium();
    disk::Buffer bytes;
    for (const Position position : {id == 0 ? mode : sample, end - 1}) {
      disk::Run one{position, {}};
      one.add(log.at(position).is_view() ? log.at(position) : message(log.at(position).stream, position));
      disk::append_run(bytes, bytes.size(), {1, end - 1}, one);
    }
    ASSERT_TRUE(media.at(id)->write(0, 0, bytes));
    restart(id);
  }
  const Answer answer = fetch_latest();
  EXPECT_EQ(answer.provisional, std::nullopt);
  EXPECT_THAT(answer.positions, ElementsAre(mode, sample));
  run(100ms);
  for (const NodeId id : {0, 1, 2}) EXPECT_THAT(kept_by(id), ElementsAre(mode, sample));
}

TEST_F(LastMessagesBench, AreCoveredWithoutACopyByDisksThatCoverNothingButAgree) {
  for (const NodeId id : {0, 1, 2}) {
    media.at(id) = disk::memory_medium();
    disk::Buffer bytes;
    for (const Position position : {mode, sample, end - 1}) {
      disk::Run one{position, {}};
      one.add(log.at(position).is_view() ? log.at(position) : message(log.at(position).stream, position));
      disk::append_run(bytes, bytes.size(), {1, end - 1}, one);
    }
    ASSERT_TRUE(media.at(id)->write(0, 0, bytes));
    restart(id);
  }
  // A range for each would crowd the rest of the log out of the lists.
  for (int step = 0; step < 200; ++step) {
    run(250us);
    for (const NodeId id : {0, 1, 2})
      EXPECT_TRUE(covers_all(*node(id).store) || !node(id).store->covered_from(0, false));
  }
  for (const NodeId id : {0, 1, 2}) EXPECT_TRUE(covers_all(*node(id).store));
  EXPECT_THAT(chunks, IsEmpty());
}

TEST_F(LastMessagesBench, AreNotReplacedByAnOldDisksEntryInAHoleThatTheLimitHasPassed) {
  order(kMode, 0b001);
  node(0).store->sync();
  node(0).store->finish_sync();
  const auto shelf = media.at(0);
  replace(0);
  begin_era();
  run(500ms);
  pass_all();
  media.at(0) = shelf;
  restart(0);
  run(500ms);
  for (const NodeId id : {0, 1, 2}) EXPECT_THAT(kept_by(id), ElementsAre(mode, sample));
  EXPECT_THAT(fetch_latest().positions, ElementsAre(mode, sample));
}

// The limit passes an era's end while its only holder is away.
struct ClaimBench : LastMessagesBench {
  ClaimBench() {
    lone = order(kMode, 0b001);
    run(20ms);
    set_view(0b110);
    begin_era();
    const Position limit = order(Entry::view(0b1110));
    for (const NodeId id : {1, 2}) node(id).store->retain_from(limit);
    run(100ms);
  }

  Position lone = 0;
};

TEST_F(ClaimBench, WinsOnceEnoughDisksHaveIt) {
  set_view(kComputers);
  run(200ms);
  for (const NodeId id : {0, 1, 2}) EXPECT_THAT(kept_by(id), ElementsAre(sample, lone));
  EXPECT_EQ(fetch_latest().provisional, std::nullopt);
}

TEST_F(ClaimBench, ReplacesNothingOnceItsPlaceHasBeenCoveredWithoutIt) {
  misses = [](NodeId id, const Page& page) { return id != 0 && page.query == Query::refill; };
  set_view(kComputers);
  run(200ms);
  ASSERT_GT(chunks_with(lone), 0);
  const auto shelf = media.at(0);
  misses = [](NodeId /*id*/, const Page& /*page*/) { return false; };
  replace(0);
  run(500ms);
  EXPECT_EQ(fetch_latest().provisional, std::nullopt);
  media.at(0) = shelf;
  restart(0);
  run(500ms);
  for (const NodeId id : {0, 1, 2}) EXPECT_THAT(kept_by(id), ElementsAre(mode, sample));
}

TEST_F(ClaimBench, WaitsForAComputerThatMayAloneCoverItsPlace) {
  node(2).store->write_last({0, node(2).store->retained_from()}, nullptr);
  set_view(0b011);
  run(500ms);
  ASSERT_GT(chunks_with(lone), 0);
  set_view(kComputers);
  run(500ms);
  for (const NodeId id : {0, 1, 2}) EXPECT_THAT(kept_by(id), ElementsAre(mode, sample));
}

// As firmware's may be: it has a limit and last messages, and no manifest.
class PlainStore final : public Store {
 public:
  void write(Position first, std::span<const Entry> entries) override {
    for (const Entry& entry : entries) last[entry.stream] = first++;
  }
  void write_era(std::uint32_t /*era*/) override {}
  void sync() override {}
  [[nodiscard]] std::uint32_t era() const override { return 0; }
  [[nodiscard]] std::optional<Range> held_below(Position /*limit*/) const override { return {}; }
  [[nodiscard]] std::optional<Range> held_from(Position /*from*/) const override { return {}; }
  [[nodiscard]] std::optional<Range> synced_below(Position /*limit*/) const override { return {}; }
  [[nodiscard]] bool blank() const override { return true; }
  std::size_t read(Position first, std::span<Entry> into) override {
    const auto found = std::ranges::find(last, first, [](const auto& one) { return one.second; });
    into[0] = Entry::message(found->first, can::Bytes{});
    return 1;
  }
  [[nodiscard]] std::optional<Position> latest(StreamId stream) const override {
    return last.contains(stream) ? std::optional(last.at(stream)) : std::nullopt;
  }
  [[nodiscard]] Position retained_from() const override { return limit; }
  void retain_from(Position position) override { limit = position; }
  void close(Range /*range*/) override {}
  [[nodiscard]] std::optional<Range> closed_from(Position /*from*/) const override { return {}; }
  [[nodiscard]] bool owes_sync() const override { return false; }

  std::map<StreamId, Position> last;
  Position limit = 0;
};

TEST_F(LastMessagesBench, RaiseTheLimitOfAStoreWithoutAManifestOnlyAsTheyCome) {
  PlainStore plain;
  const auto give = [&](Store& from, Store& to, Range range) {
    node(0).context.ports.store = &to;
    for (disk::Buffer bytes(kPageBytes); range.first < range.end;) {
      Page page = read_chunk(plan(), std::span(bytes).first(write_chunk(plan(), from, range, bytes)));
      node(0).mender.write(page, true);
    }
    node(0).context.ports.store = node(0).store.get();
  };
  take_over_limit(plain, end - 1);
  give(*node(1).store, plain, {sample, end - 1});
  EXPECT_EQ(plain.limit, 0);
  give(*node(1).store, plain, {0, end - 1});
  EXPECT_EQ(plain.limit, end - 1);
  replace(0);
  give(plain, *node(0).store, {0, end - 1});
  EXPECT_THAT(kept_by(0), ElementsAre(mode, sample));
  EXPECT_TRUE(covers_all(*node(0).store));
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
