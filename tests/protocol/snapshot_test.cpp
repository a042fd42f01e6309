// What a snapshot keeps of the state machine, and how long it is.
#include "protocol/core/group/snapshot.hpp"

#include <gtest/gtest.h>

#include <random>

#include "deploy/core_layout.hpp"
#include "protocol/core/order/claims.hpp"
#include "protocol/core/order/machine.hpp"
#include "protocol/core/order/pulses.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

// Kestrel-9, and 1,000 more streams that seldom send.
vehicle::Vehicle with_many_streams() {
  vehicle::Vehicle vehicle = vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/kestrel-9.toml");
  auto stream = vehicle.streams.back();
  stream.period = 60s;
  for (int i = 0; i < 1000; ++i) {
    stream.name = "rare-" + std::to_string(i);
    vehicle.streams.push_back(stream);
  }
  return vehicle;
}

// With every node in the view.
struct Group {
  Group() {
    machine.begin(1, frame_of(1));
    for (NodeId node = 0; node < plan.nodes; ++node) take(machine.request_to_join(node, 7));
    for (Seat seat = 0; seat < plan.majority(); ++seat)
      take(frame_of(plan.id(Kind::beat, seat * kBeatCounts), vouch_form(plan).size, 0));
  }
  void take(const can::Frame& frame) { ASSERT_TRUE(machine.take(decode(plan, frame), frame).taken); }
  void send(StreamId id, int frames, Nanos at) {
    const StreamPlan& stream = plan.streams[id];
    const std::uint16_t stamp = Claim{step_at(plan.cadence(stream), at)}.stamp(stream);
    for (; frames > 0; --frames) take(long_frame(stream, {.count = machine.next(id).count, .stamp = stamp}));
  }
  // Returns its size, once a joiner has got the same state from it.
  std::size_t snapshot() {
    std::vector<std::uint8_t> bytes(snapshot_room(plan));
    BitWriter out(bytes);
    machine.save(out);
    Machine joiner(plan, arena);
    BitReader in(bytes);
    joiner.load(in);
    EXPECT_EQ(in.bits_left(), out.bits_left());
    EXPECT_EQ(joiner.digest(), machine.digest());
    EXPECT_EQ(joiner.position(), machine.position());
    EXPECT_EQ(joiner.roster().view(), machine.roster().view());
    for (StreamId id = 0; id < plan.streams.size(); ++id) {
      EXPECT_EQ(joiner.next(id).count, machine.next(id).count) << id;
      if (plan.streams[id].turns == 0) continue;  // only the short form needs the last stamp
      EXPECT_EQ(joiner.next(id).stamp, machine.next(id).stamp) << id;
    }
    return (out.bits() + kPositionBits + Pulses::saved_bits(plan)) / 8;
  }

  deploy::CoreLayout layout{with_many_streams()};
  const Plan& plan = layout.plan();
  std::vector<std::byte> memory = std::vector<std::byte>(1 << 18);
  Arena arena{memory};
  Machine machine{plan, arena};
};

TEST(Snapshot, IsShortIfTheStreamsKeepTheirRates) {
  Group group;
  const Nanos now = 1000h;
  for (StreamId id = 0; id < group.plan.streams.size(); ++id) {
    group.send(id, 1 + group.plan.streams[id].intake + id % 2, now);
  }
  EXPECT_LT(group.snapshot(), group.plan.snapshot_bytes * 2 / 3);
}

TEST(Snapshot, IsNoLongerThanPlannedIfNothingCanBeGuessed) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp)
  for (int i = 0; i < 5; ++i) {
    Group group;
    for (StreamId id = 0; id < group.plan.streams.size(); ++id)
      group.send(id, static_cast<int>(random() % kCounts), random() * 1us);
    EXPECT_LT(group.snapshot(), group.plan.snapshot_bytes);
  }
}

}  // namespace
}  // namespace kestrel::protocol::core
