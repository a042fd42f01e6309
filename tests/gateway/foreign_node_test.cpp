#include "gateway/foreign_node.hpp"

#include <gtest/gtest.h>

#include <set>

#include "vehicle/vehicle_file.hpp"

namespace kestrel::gateway {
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
    node.queue(0, {.id = kFirstBackgroundId << 18 | id, .extended = true}, 1);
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

}  // namespace
}  // namespace kestrel::gateway
