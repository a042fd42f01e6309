// What a computer takes from its cross-link, and what it wants next.
#include "log_bench.hpp"
#include "protocol/core/copies/atlas.hpp"
#include "protocol/core/crosslink/datagram.hpp"

namespace kestrel::protocol::core::bench {
namespace {

struct Capture final : CrossLink {
  void broadcast(ByteSpan datagram) override { last.assign(datagram.begin(), datagram.end()); }
  disk::Buffer last;
};

TEST(Datagram, IsTakenOnlyWholeAndFromAComputerOfThisPlan) {
  std::vector<std::byte> memory(kMaxDatagramBytes);
  Arena arena(memory);
  Capture link;
  DatagramPort port(plan(), arena);
  port.connect(link);
  port.send({.sender = 2, .served_for = 12ms, .hears = 0b101, .server = 1, .wanted = {7, kLastPosition}}, 40);
  const DatagramHead head = DatagramPort::head_of(plan(), link.last).value_or(DatagramHead{});
  EXPECT_EQ(std::tuple(head.sender, head.served_for, head.hears, head.server, head.wanted.end),
            std::tuple(2, 12ms, 0b101, 1, kLastPosition));

  Plan other = plan();
  ++other.fingerprint;
  EXPECT_FALSE(DatagramPort::head_of(other, link.last));
  for (std::size_t size = 0; size < link.last.size(); ++size) {
    EXPECT_FALSE(DatagramPort::head_of(plan(), ByteSpan(link.last).first(size))) << size;
    disk::Buffer flipped = link.last;
    flipped[size] ^= 1U << size % 8;
    EXPECT_FALSE(DatagramPort::head_of(plan(), flipped)) << size;
  }
  port.send({.sender = 3}, 40);
  EXPECT_FALSE(DatagramPort::head_of(plan(), link.last));
}

// Seat 0 has an empty disk.
class Mapped : public testing::Test {
 protected:
  void write(Seat seat, Range range, bool syncs = true) {
    const Entry entry = Entry::view(1);
    for (Position position = range.first; position < range.end; ++position)
      disks_[seat].write(position, {&entry, 1});
    if (!syncs) return;
    disks_[seat].sync();
    ASSERT_TRUE(disks_[seat].finish_sync());
  }
  void map(Seat seat, Position live_from = kNoPosition) {
    const std::array<Position, 3> away_from{kNoPosition, kNoPosition, kNoPosition};
    disk::Buffer bytes(kMaxDatagramBytes);
    bytes.resize(write_map(plan(), disks_[seat], {{}, false, live_from, {}, away_from},
                           atlas.next_window(seat), bytes));
    atlas.on_map(seat, {plan(), bytes});
  }
  // Its range, and its holders.
  std::tuple<Position, Position, SeatSet> next() {
    const Atlas::Gap gap = atlas.scarcest(disks_[0], 0, {}, {0, kNoPosition}, 0b110).value_or(Atlas::Gap{});
    return {gap.range.first, gap.range.end, gap.holders};
  }

 private:
  std::vector<std::byte> memory_ = std::vector<std::byte>(1U << 14);
  Arena arena_{memory_};
  std::array<disk::DiskLog, 3> disks_{disk::DiskLog(disk::memory_medium()),
                                      disk::DiskLog(disk::memory_medium()),
                                      disk::DiskLog(disk::memory_medium())};

 protected:
  Atlas atlas{plan(), arena_};
};

TEST_F(Mapped, TheFewestCopiesGoFirstUnlessAMembersMapIsOnlyOlder) {
  write(1, {0, 100});
  write(2, {0, 80});
  map(1);
  map(2);
  EXPECT_EQ(next(), std::tuple(80, 100, 0b010));
  map(2, 80);
  EXPECT_EQ(next(), std::tuple(0, 80, 0b110));
}

TEST_F(Mapped, NothingIsTakenBeyondWhatAPowerCutCouldTakeFromItsHolder) {
  write(1, {0, 50});
  write(1, {50, 100}, false);
  write(2, {0, 80}, false);
  map(1);
  map(2);
  EXPECT_EQ(next(), std::tuple(0, 80, 0b110));
  write(0, {0, 80}, false);
  EXPECT_EQ(next(), std::tuple(80, 100, 0b010));
}

TEST_F(Mapped, MapsOfADiskWithManyHolesGoOnFromEachOther) {
  constexpr Position kRanges = 100;
  for (Position range = 0; range < kRanges; ++range) write(1, {10 * range, 10 * range + 5});
  Position taken = 0;
  for (int maps = 0; maps < 5; ++maps) {
    map(1);
    for (auto gap = next(); std::get<2>(gap) != 0; gap = next(), ++taken)
      write(0, {std::get<0>(gap), std::get<1>(gap)});
  }
  EXPECT_EQ(taken, kRanges);
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
