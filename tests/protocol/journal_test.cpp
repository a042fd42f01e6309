// What a computer announces of its disk, and the receipts that wait for that.
#include "protocol/core/log/journal.hpp"

#include <gtest/gtest.h>

#include "deploy/core_layout.hpp"
#include "disk/disk_log.hpp"
#include "protocol/core/log/receipts.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::protocol::core {
namespace {

const Plan& six_nodes() {
  static const deploy::CoreLayout layout(
      vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/six-nodes.toml"));
  return layout.plan();
}

struct Bench final : can::Controllers, Listener {
  void load(BusId /*bus*/, int /*mailbox*/, const can::Frame& frame) override { loaded = frame; }
  void abort(BusId /*bus*/, int /*mailbox*/) override {}
  [[nodiscard]] can::Activity activity(BusId /*bus*/) const override { return {}; }
  void on_deliver(Position /*first*/, std::span<const Entry> /*entries*/) override {}
  void on_accept(StreamId /*stream*/, Serial serial, Position /*position*/, bool /*late*/) override {
    accepted.push_back(serial);
  }
  void on_refuse(StreamId /*stream*/, Serial /*serial*/, Refusal /*reason*/) override {}
  void on_unknown(StreamId /*stream*/, Serial /*serial*/) override {}
  void on_excluded() override {}
  void on_bus_health(BusId /*bus*/, bool /*working*/) override {}
  void on_fetched(Position /*position*/, const Entry& /*entry*/) override {}
  void on_fetch_done() override {}

  void write(Range range) { disk.write(range.first, std::vector(range.end - range.first, Entry::view(1))); }
  // Syncs a log that ends there, and gives the frame that tells of it.
  can::Frame announce(Position end) {
    journal.hurry();
    journal.poll(end);
    journal.on_synced(disk.finish_sync(), end);
    transmitter.poll(kNever);
    return loaded;
  }

  can::Frame loaded;
  std::vector<Serial> accepted;
  disk::DiskLog disk{disk::memory_medium()};
  std::vector<std::byte> memory = std::vector<std::byte>(1 << 16);
  Arena arena{memory};
  Marks marks;
  Context context{six_nodes(), 0, {*this, *this, &disk}, marks};
  Line line{context};
  Transmitter transmitter{context, line, arena, 4};
  Frontier frontier{six_nodes()};
  Journal journal{context, frontier, transmitter};
  Receipts receipts{context, arena};
};

TEST(Journal, AnnouncesNothingBeyondAHole) {
  Bench bench;
  bench.write({0, 10});
  bench.write({11, 30});
  EXPECT_EQ(bench.announce(30), bench.frontier.announcement(0, 10, false));
  EXPECT_FALSE(bench.journal.holds(11));
  bench.write({10, 11});
  EXPECT_EQ(bench.announce(30), bench.frontier.announcement(0, 30, false));
}

TEST(Journal, PassesOverAHoleThatIsSafeOnOtherDisks) {
  Bench bench;
  bench.write({20, 30});
  bench.frontier.learn({0, 19});
  EXPECT_EQ(bench.announce(30), bench.frontier.announcement(0, 19, false));
  bench.frontier.learn({0, 20});
  EXPECT_EQ(bench.announce(30), bench.frontier.announcement(0, 30, false));
}

TEST(Receipts, OneThatStaysOpenTakesOnlyItsOwnRoom) {
  constexpr StreamId kThrust = 1;
  const Entry entry = Entry::message(kThrust, {});
  Bench bench;
  bench.receipts.add(kThrust, 0, {});
  bench.receipts.on_ordered(Receipts::kLive, 5, entry);
  const Serial count = 3 * six_nodes().streams[kThrust].receipts;
  for (Serial serial = 1; serial <= count; ++serial) {
    ASSERT_TRUE(bench.receipts.has_room(kThrust));
    bench.receipts.add(kThrust, serial, {});
    bench.receipts.on_ordered(Receipts::kLive, era_base(2) + serial, entry);
    bench.receipts.on_safe({era_base(2), era_base(2) + serial + 1});
    ASSERT_EQ(bench.accepted.back(), serial);
  }
  bench.receipts.on_safe({0, 6});
  EXPECT_EQ(bench.accepted.back(), 0);
  EXPECT_TRUE(bench.receipts.empty());
}

}  // namespace
}  // namespace kestrel::protocol::core
