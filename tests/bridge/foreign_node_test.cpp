#include "bridge/foreign_node.hpp"

#include <gtest/gtest.h>

#include <set>

#include "vehicle/vehicle_file.hpp"

namespace kestrel::bridge {
namespace {

using namespace std::chrono_literals;

// The sender sees success, and its mailbox empties, while the receivers' error frames are still under way.
TEST(ForeignNode, ReportsEveryFrameThatNobodyGotUnderNoise) {
  const vehicle::Vehicle vehicle = vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/nodes-3.toml");
  const auto deployment = deploy::deploy(vehicle, "native");
  ForeignNode node(vehicle, *deployment);
  wire::Wire wire({.nodes = 3, .seed = 1});
  for (NodeId receiver = 0; receiver < 3; ++receiver) wire.power_on(receiver);
  wire.inject(1, wire::Noise{.frame_error_rate = 1});

  constexpr std::uint32_t kFrames = 100;
  std::set<std::uint32_t> accounted;
  int forged = 0;
  for (std::uint32_t id = 0; id < kFrames; ++id) {
    node.queue(0, can::Frame{.id = kFirstBackgroundId << 18 | id, .extended = true}, 1);
    for (const Nanos end = wire.now() + 1s; node.unsent() > 0 && wire.now() < end;) {
      wire.advance(wire.now() + 10us);
      for (const wire::Attempt& attempt : wire.output().attempts) {
        node.witness({.frame = attempt.frame, .sent = attempt.sent, .accepted = attempt.accepted != 0});
        if (attempt.accepted != 0) accounted.insert(attempt.frame.id);
        forged += attempt.sent && attempt.accepted == 0 ? 1 : 0;
      }
      wire.output().clear();
      for (const Parcel& parcel : node.feed(wire, wire.now())) accounted.insert(parcel.frame.id);
    }
  }
  EXPECT_GT(forged, 0);
  EXPECT_EQ(accounted.size(), kFrames);
}

// Another node keeps the bus full, but for a moment after every `busy_for`.
std::vector<Parcel> dropped_beside_traffic(Nanos busy_for, int frames) {
  const vehicle::Vehicle vehicle = vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/nodes-3.toml");
  const auto deployment = deploy::deploy(vehicle, "native");
  ForeignNode node(vehicle, *deployment);
  wire::Wire wire({.nodes = 3, .seed = 1});
  for (NodeId member = 0; member < 3; ++member) wire.power_on(member);
  std::array<bool, 2> loaded{};
  std::vector<Parcel> dropped;
  for (bool queued = false; !queued || (node.unsent() > 0 && wire.now() < 3s);) {
    for (NodeId sender = 0; sender < 2 && wire.now() % (busy_for + 1ms) < busy_for; ++sender) {
      if (!std::exchange(loaded[sender], true)) wire.load(sender, 0, 0, {.id = sender, .dlc = 8});
    }
    wire.advance(wire.now() + 50us);
    for (const wire::Attempt& attempt : wire.output().attempts) {
      node.witness({.frame = attempt.frame, .sent = attempt.sent, .accepted = attempt.accepted != 0});
      if (attempt.frame.id < 2) loaded[attempt.frame.id] = false;
    }
    wire.output().clear();
    for (int count = std::exchange(queued, true) ? 0 : frames; count > 0; --count)
      node.queue(0, can::Frame{.id = kFirstBackgroundId}, 1);
    std::ranges::copy(node.feed(wire, wire.now()), std::back_inserter(dropped));
  }
  EXPECT_EQ(node.unsent(), 0);
  return dropped;
}

TEST(ForeignNode, WaitsForRoomOnABusyBus) { EXPECT_EQ(dropped_beside_traffic(60ms, 20).size(), 0); }

TEST(ForeignNode, DoesNotCallAFullBusBroken) {
  const std::vector<Parcel> dropped = dropped_beside_traffic(10s, 3);
  ASSERT_EQ(dropped.size(), 3);
  for (const Parcel& parcel : dropped) EXPECT_EQ(parcel.dropped_because, "the bus is too busy");
}

}  // namespace
}  // namespace kestrel::bridge
