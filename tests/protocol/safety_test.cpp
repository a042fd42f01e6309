// Rules of a group at work that the simulator's faults reach only by rare chance.
#include <gtest/gtest.h>

#include "bench.hpp"
#include "protocol/core/order/claims.hpp"

namespace kestrel::protocol::core {
namespace {

using namespace std::chrono_literals;

class Group : public testing::Test {
 protected:
  void SetUp() override {
    bench.start_all();
    ASSERT_TRUE(bench.gather());
    bench.run_for(100ms);
  }

  Bench bench;
};

// A carry is judged by what the computers say that they have vouched for, so that must be all.
TEST_F(Group, AComputerThatStandsVouchesNoMore) {
  bench[2].crash();
  bench.run_for(30ms);
  bench.hides = [](const Passage& one, NodeId node) { return one.kind == Kind::data && node == 1; };
  bench.holds = [](const Passage& one) { return one.is(Format::carry) || one.is_founding(); };
  const std::size_t from = bench.passed.size();
  bench.sensor().submit(0);
  bench.run_for(100ms);
  NodeSet standing = 0;
  for (const Passage& one : std::span(bench.passed).subspan(from)) {
    if (one.is(Format::stand)) standing |= only(one.from);
    EXPECT_FALSE(one.is_vouch() && contains(standing, one.from)) << "computer " << int{one.from};
  }
  EXPECT_EQ(standing, NodeSet{0b11});
}

// How many messages follow the hole. They reach the disk only once there are too many to keep in memory.
class Hole : public Group, public testing::WithParamInterface<int> {};

// Only computer 0 has the first message, and computer 2 has joined after it.
TEST_P(Hole, ADiskAnnouncesNothingBeyondAHole) {
  bench[2].crash();
  bench[1].syncs_hang = true;
  bench.holds = [](const Passage& one) {
    return one.kind == Kind::pressing_reply || one.kind == Kind::reply || one.kind == Kind::refill;
  };
  bench.sensor().submit(0);
  bench.run_for(30ms);
  ASSERT_EQ(bench[0].messages.size(), 1);
  bench[2].start();
  ASSERT_TRUE(bench.gather());
  const int later = GetParam();
  for (int i = 0; i < later; ++i) {
    bench.sensor().submit(0);
    bench.run_for(5ms);
  }
  bench.run_for(195ms);
  ASSERT_EQ(bench[2].messages.size(), later);
  EXPECT_EQ(bench.sensor().accepts, 0);
  bench.holds = [](const Passage&) { return false; };
  EXPECT_TRUE(bench.run_until([&] { return bench.sensor().accepts == 1 + later; }));
}

INSTANTIATE_TEST_SUITE_P(Group, Hole, testing::Values(1, 150));

// Computer 2 follows the log but cannot join. It alone hears both vouches, so no member delivers the message.
TEST_F(Group, AComputerThatIsNoMemberStoresNothingThatNoMemberHasDelivered) {
  bench[2].crash();
  bench.run_for(30ms);
  bench.holds = [](const Passage& one) { return one.kind == Kind::member; };
  bench[2].start();
  bench.run_for(200ms);
  // The message follows a beat. If a hidden beat came first, the logs would fork and nothing be confirmed.
  const std::size_t from = bench.passed.size();
  const auto ends_beat = [](const Passage& one) { return one.kind == Kind::beat && one.from == 1; };
  ASSERT_TRUE(bench.run_until([&] { return bench.count(ends_beat, from) > 0; }));
  bench.holds = [](const Passage& one) { return one.kind == Kind::member || one.kind == Kind::carry; };
  bench.hides = [](const Passage& one, NodeId node) {
    return one.is_vouch() && node != 2 && node != one.from;
  };
  bench.sensor().submit(0);
  bench.run_for(20ms);
  for (const NodeId member : {0, 1}) {
    bench[member].crash();
    bench[member].start();
  }
  bench.holds = [](const Passage&) { return false; };
  bench.hides = [](const Passage&, NodeId) { return false; };
  bench.run_for(1s);
  ASSERT_EQ(bench.eras.size(), 2);
  for (NodeId node = 0; node < 4; ++node) ASSERT_TRUE(bench[node].messages.empty());
  EXPECT_EQ(bench.sensor().accepts, 0);
}

// The stream, and how many messages it has sent before, which decides the form of the frame.
class Held : public Group, public testing::WithParamInterface<std::tuple<int, int>> {};

// After a whole round of its stamp, the frame would pass for a new one.
TEST_P(Held, AStampIsDroppedBeforeItWraps) {
  const auto [stream, before] = GetParam();
  const StreamPlan& plan = bench.plan().streams[stream];
  for (int i = 0; i < before; ++i) {
    bench.sensor().submit(stream);
    bench.run_for(5ms);
  }
  bench.sensor().submit(stream);
  const Nanos released_at = bench.now() + 2 * stamp_lasts(bench.plan(), plan) + plan.deadline / 10;
  bench.holds = [&](const Passage& one) { return one.kind == Kind::data && one.at < released_at; };
  bench.run_for(released_at - bench.now());
  ASSERT_TRUE(bench.run_until([&, all = before + 1] { return std::ssize(bench[0].messages) == all; }));
  EXPECT_EQ(bench.sensor().exclusions, 0);
  EXPECT_TRUE(bench[0].messages.back().late);
}

INSTANTIATE_TEST_SUITE_P(Group, Held, testing::Combine(testing::Values(0, 1), testing::Values(0, 3)));

}  // namespace
}  // namespace kestrel::protocol::core
