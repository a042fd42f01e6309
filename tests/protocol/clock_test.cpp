// The clock's bound, against crystals and timestamps at the ends of their tolerance, and any order of
// sources.
#include "protocol/core/group/clock.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "../../port/tape.hpp"
#include "deploy/core_layout.hpp"
#include "vehicle/random.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

const Plan& kestrel_9() {
  static const deploy::CoreLayout layout(
      vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/kestrel-9.toml"));
  return layout.plan();
}

struct Keeper final : port::Outputs {
  Keeper(NodeId node, int parts_per_million)
      : ppm(parts_per_million), context(kestrel_9(), node, {*this, *this, nullptr}, marks) {}
  [[nodiscard]] can::Activity activity(BusId /*bus*/) const override { return {}; }
  [[nodiscard]] Nanos local(Nanos time) const { return 1h * context.self + time + time / 1000 * ppm / 1000; }

  int ppm;
  Marks marks{};
  Context context;
  std::uint32_t changes = 0;
  Clock clock{context, changes};
  Nanos shown = kLongAgo;
  bool follows = true;
};

// Five computers and two listeners, which have one log or else have stopped following it.
class Clocks : public testing::TestWithParam<int> {
 protected:
  static constexpr NodeId kListener = 5;

  Clocks() {
    for (NodeId node = 0; node <= kListener + 1; ++node) nodes.emplace_back(node, node % 2 == 0 ? 100 : -100);
    pass(1ms);
    ++length;
    for (Keeper& node : nodes) {
      node.clock.begin(1, true);
      node.clock.on_first_view(0, stamp(node), length, true, 0);
    }
    confirm();
  }

  Nanos stamp(const Keeper& node) { return node.local(now) - (random.chance(0.5) ? 2us : 0us); }
  void pass(Nanos time) {
    now += time;
    for (Keeper& node : nodes) node.context.now = node.local(now);
    for (Keeper& node : nodes) {
      const VehicleTime own = node.clock.read(node.context.now, true);
      ASSERT_GE(own.now, std::exchange(node.shown, own.now));
      for (const Keeper& other : nodes) {
        const VehicleTime theirs = other.clock.read(other.context.now, true);
        if (own.error == kNever || theirs.error == kNever) continue;
        ASSERT_LE((own.now - theirs.now).count(), own.error.count());
      }
    }
  }
  void send(Seat seat, const can::Frame& frame) {
    pass(150us);
    ++length;
    for (Keeper& node : nodes) {
      if (node.follows)
        node.clock.on_frame({{Kind::time, seat}, format_of(Kind::time, frame)}, frame, stamp(node), length,
                            hash(0, length));
    }
  }
  void confirm() {
    for (Keeper& node : nodes) {
      pass(0ns);
      if (node.follows) node.clock.on_confirmed(length);
    }
  }
  void mark(Seat seat) { send(seat, frame_of(kestrel_9().id(Kind::time, seat), kMarker.size)); }
  // Whether it was allowed to.
  bool read(Seat seat) {
    const Keeper& source = nodes[seat];
    if (!source.follows || source.context.now < source.clock.may_read_from()) return false;
    mark(seat);
    send(seat, source.clock.reading());
    confirm();
    return true;
  }
  void rejoin(Keeper& node) {
    node.follows = true;
    node.clock.begin(1, false);
  }
  Nanos error(NodeId node) { return nodes[node].clock.read(nodes[node].context.now, true).error; }

  vehicle::Random random{static_cast<std::uint64_t>(GetParam())};
  std::deque<Keeper> nodes;
  Nanos now{};
  Length length = 0;
};

TEST_P(Clocks, HaveTheirBoundFromTheFirstViewUntilTheLeaseEnds) {
  pass(69ms);
  EXPECT_EQ(error(kListener), 30us);
  pass(2ms);
  EXPECT_EQ(error(kListener), kNever);
}

// One listener keeps a failed attempt at the beat and misses the retry. It may have had a time before.
TEST_P(Clocks, AReadingBeforeTheFirstViewIsConfirmedProvesAllButAFailedAttempt) {
  Keeper& odd = nodes[kListener + 1];
  for (NodeId node = 0; node < odd.context.self + GetParam() % 2; ++node) {
    std::construct_at(&nodes[node].clock, nodes[node].context, nodes[node].changes);
    nodes[node].shown = kLongAgo;
  }
  for (Keeper& node : nodes) node.clock.begin(2, true);
  odd.clock.on_first_view(0, stamp(odd), ++length, true, 0);
  pass(105us);
  for (NodeId node = 0; node <= kListener; ++node)
    nodes[node].clock.on_first_view(0, stamp(nodes[node]), length, false, 0);
  ASSERT_TRUE(nodes[0].clock.doubts_first_view());
  mark(0);
  send(0, nodes[0].clock.reading());
  EXPECT_FALSE(nodes[0].clock.doubts_first_view());
  for (Keeper& node : nodes) node.shown = kLongAgo;
  confirm();
  for (NodeId node = 0; node <= kListener; ++node) EXPECT_EQ(error(node), 30us);
  EXPECT_EQ(error(odd.context.self), kNever);
}

TEST_P(Clocks, KeepTheirBoundWhoeverReadsAndWhoeverIsCutOff) {
  int readings = 0;
  for (int turn = 0; turn < 3000; ++turn) {
    pass(random.between(0ms, random.chance(0.01) ? 200ms : 4ms));
    readings += read(static_cast<Seat>(random.below(kListener))) ? 1 : 0;
    Keeper& node = nodes[random.below(nodes.size())];
    if (random.chance(0.1)) node.follows ? void(node.follows = false) : rejoin(node);
  }
  EXPECT_GT(readings, 100);
}

TEST_P(Clocks, AReplayThatPassesItsSealMovesNoClock) {
  pass(20ms);
  ASSERT_TRUE(read(0));
  mark(1);
  const Nanos before = nodes[kListener].clock.at(1h);
  send(1, kTime.frame(kestrel_9().id(Kind::time, 1), 1s / kClockGrain, hash(0, length)));
  confirm();
  EXPECT_EQ(nodes[kListener].clock.at(1h), before);
  pass(80ms);
  ASSERT_TRUE(read(0) && read(0));
  EXPECT_EQ(error(kListener), 30us);
}

TEST_P(Clocks, GoOnThroughEachLapOfAReadingAndTellItToANodeWithoutTime) {
  const Nanos lap_ends = kClockGrain * (std::int64_t{1 + GetParam() % 7} << kTime.value_bits) - 1s;
  for (Keeper& node : nodes) {
    if (node.context.self < kListener)
      node.context.ports.battery_offset = lap_ends - 200ms - node.context.now;
    node.context.ports.battery_set_at = node.context.now;
    std::construct_at(&node.clock, node.context, node.changes)->begin(2, true);
    node.shown = kLongAgo;
  }
  for (int turn = 0; turn < 20; ++turn) {
    pass(20ms);
    ASSERT_TRUE(read(0));
  }
  for (const Keeper& node : nodes) {
    EXPECT_EQ(error(node.context.self), 30us);
    EXPECT_LT(std::chrono::abs(node.shown - lap_ends - 206ms), 1ms);
  }
}

TEST_P(Clocks, AReadingCountsOnlyOnceItIsConfirmed) {
  pass(80ms);
  for (int pair = 0; pair < 2; ++pair) {
    mark(0);
    send(0, nodes[0].clock.reading());
  }
  EXPECT_EQ(error(kListener), kNever);
  confirm();
  EXPECT_EQ(error(kListener), 30us);
}

// The source goes on if it kept its log, and starts afresh if it did not.
TEST_P(Clocks, NoneIsHeldStillAfterALongAbsence) {
  const auto source = static_cast<Seat>(GetParam() % 2);
  pass(std::array<Nanos, 3>{1min, 24h, 24h * 300}[GetParam() % 3]);
  if (GetParam() % 4 >= 2) rejoin(nodes[source]);
  pass(80ms);
  ASSERT_TRUE(read(source) && read(source));
  pass(50us);
  for (const Keeper& node : nodes) EXPECT_EQ(error(node.context.self), 30us);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Clocks, testing::Range(0, 24));

}  // namespace
}  // namespace kestrel::protocol::core
