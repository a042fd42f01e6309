// The firmware's host with the real stacks, on every node of a vehicle at once.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "hangar.hpp"
#include "vehicle/random.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::firmware {
namespace {

using namespace std::chrono_literals;
using Log = std::map<node::Position, std::vector<std::uint8_t>>;

// Each node sends the stream of its own number.
constexpr const char* kVehicle = R"(
  bound = {crashes = 1}
  classes = {urgent = 2, control = 10, slow = 50}
  node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
          {name = "imu"}, {name = "camera"}]
  stream = [{name = "a", sender = "a", class = "control", bytes = 8, period_ms = 10},
            {name = "b", sender = "b", class = "control", bytes = 4, period_ms = 10},
            {name = "c", sender = "c", class = "slow", bytes = 8, period_ms = 10},
            {name = "imu", sender = "imu", class = "urgent", bytes = 8, period_ms = 5},
            {name = "camera", sender = "camera", class = "slow", bytes = 100, period_ms = 20}])";
constexpr NodeId kNodes = 5, kCamera = 4;
constexpr std::uint64_t kFirstFdSeed = 100, kFirstLinkSeed = 200;

// It sends on its schedule, replays what it has missed, and holds all that it gets against the others' log.
struct Pilot final : node::Application {
  explicit Pilot(Log& shared) : log(shared) {}

  void on_start(node::Host& given) override { host = &given; }
  void on_timer() override {
    EXPECT_GE(host->now(), due);
    std::vector<std::uint8_t> data(own().bytes);
    for (std::uint8_t& byte : data) byte = static_cast<std::uint8_t>(random.next());
    const node::Serial n = host->submit(host->self(), data);
    open[n] = data;
    if (leaves) host->leave();
    set_timer();
  }
  void on_entries(node::Position first, std::span<const node::Entry> entries) override {
    if (std::exchange(member, true)) {
      EXPECT_EQ(first, next);
    } else if (next != 0 && first - next < 1000) {
      host->replay({next, first});
    }
    if (next == 0) set_timer();
    for (next = first; const node::Entry& entry : entries) {
      late += entry.late ? 1 : 0;
      on_fetched(next++, entry);
    }
  }
  void on_fetched(node::Position position, const node::Entry& entry) override {
    const std::vector bytes(entry.bytes().begin(), entry.bytes().end());
    EXPECT_EQ(log.try_emplace(position, bytes).first->second, bytes);
    got.insert(position);
  }
  void on_accept(StreamId /*stream*/, node::Serial n, node::Position position, bool /*late*/) override {
    EXPECT_EQ(log.try_emplace(position, open[n]).first->second, open[n]);
    end(n, accepted);
  }
  void on_refuse(StreamId /*stream*/, node::Serial n, node::Refusal /*reason*/) override { end(n, refused); }
  void on_unknown(StreamId /*stream*/, node::Serial n) override { end(n, unknown); }
  void on_excluded() override {
    member = false;
    ++exclusions;
    if (leaves) fetching |= host->replay({0, next});
  }
  void on_provisional(node::Position /*from*/) override { provisional = true; }
  void on_fetch_done() override { fetching = false; }
  void on_left() override { left = open.empty() && !member && !fetching && !host->fetch_latest(); }

  [[nodiscard]] const vehicle::Stream& own() const { return host->vehicle().streams[host->self()]; }
  void set_timer() { host->set_timer(due = (host->now() / own().period + 1) * own().period); }
  void end(node::Serial n, int& count) {
    EXPECT_EQ(open.erase(n), 1);
    ++count;
  }
  [[nodiscard]] bool has_no_gap() const { return *got.rbegin() - *got.begin() + 1 == got.size(); }

  Log& log;
  node::Host* host = nullptr;
  vehicle::Random random{log.size()};
  std::map<node::Serial, std::vector<std::uint8_t>> open;
  std::set<node::Position> got;
  node::Position next = 0;
  Nanos due{};
  int accepted = 0, refused = 0, unknown = 0, late = 0, exclusions = 0;
  bool member = false, leaves = false, left = false, fetching = false, provisional = false;
};

struct Flight : testing::TestWithParam<std::uint64_t> {
  Flight() {
    for (NodeId node = 0; node < kNodes; ++node) start(node);
    hangar.run_for(200ms + GetParam() * 1237us);
  }
  void start(NodeId node) { hangar.start(node, *(pilots[node] = &lives.emplace_back(log))); }
  void land() {
    for (NodeId node = 0; node < kNodes; ++node) hangar[node].switch_off();
    hangar.run_for(1001ms);
    for (NodeId node = 0; node < kNodes; ++node) {
      EXPECT_TRUE(hangar[node].has_returned()) << int{node};
      EXPECT_TRUE(pilots[node]->open.empty()) << int{node};
      EXPECT_EQ(pilots[node]->unknown, 0) << int{node};
      EXPECT_GT(pilots[node]->accepted, 5) << int{node};
    }
  }

  Log log;
  std::deque<Pilot> lives;
  std::array<Pilot*, kNodes> pilots{};
  Hangar hangar{
      vehicle::parse_vehicle(std::string(GetParam() >= kFirstLinkSeed ? "hardware = {cross_link_mbit_s = 10}"
                                         : GetParam() >= kFirstFdSeed ? "data_bitrate = 4_000_000"
                                                                      : "") +
                             kVehicle),
      GetParam()};
};

TEST_P(Flight, EveryMessageIsOnTimeAndAcceptedThroughNoise) {
  hangar.wire().inject(kBothBuses, wire::Noise{.frame_error_rate = 0.005, .last_bit_share = 0.5});
  hangar.run_for(300ms);
  for (const Pilot* pilot : pilots) {
    EXPECT_EQ(pilot->late + pilot->refused + pilot->unknown + pilot->exclusions, 0);
    EXPECT_TRUE(pilot->has_no_gap());
  }
  land();
}

TEST_P(Flight, ANodeThatIsStalledOrCutOffComesBackAndReplaysWhatItMissed) {
  const NodeId stalled = GetParam() % kNodes, cut = (stalled + 2) % kNodes;
  hangar[stalled].stall_for(30ms);
  hangar.run_for(230ms);
  hangar.wire().inject(kBothBuses, wire::LinkDown{cut, hangar.wire().now() + 40ms});
  hangar.run_for(300ms);
  for (NodeId node = 0; node < kNodes; ++node) {
    EXPECT_TRUE(pilots[node]->member && pilots[node]->has_no_gap()) << int{node};
    EXPECT_EQ(pilots[node]->exclusions, node == stalled || node == cut ? 1 : 0) << int{node};
  }
  land();
}

TEST_P(Flight, ALeaverReturnsFromFlyWithAllItsOutcomes) {
  const NodeId leaver = GetParam() % kNodes;
  pilots[leaver]->leaves = true;
  hangar.run_for(100ms);
  EXPECT_TRUE(hangar[leaver].has_returned() && pilots[leaver]->left);
  EXPECT_TRUE(pilots[leaver]->provisional);  // the replay that it began as it was excluded
  start(leaver);
  hangar.run_for(300ms);
  land();
}

TEST_P(Flight, TheLogOutlivesAPowerCycle) {
  for (NodeId node = 0; node < kNodes; ++node) hangar.cut_power(node);
  const node::Position first = log.begin()->first, end = first + 50;
  for (NodeId node = 0; node < kNodes; ++node) start(node);
  hangar.run_for(200ms);
  ASSERT_TRUE(pilots[kCamera]->member && pilots[kCamera]->host->replay({first, end}));
  hangar.run_for(300ms);
  const std::set<node::Position>& got = pilots[kCamera]->got;
  EXPECT_EQ(std::distance(got.begin(), got.lower_bound(end)), end - first);
  land();
}

struct LinkedFlight : Flight {
  LinkedFlight() {
    hangar.run_for(2s);
    old = {log.begin()->first, log.rbegin()->first - 50};
    hangar.cut_power(1);
    hangar.replace_disk(1);
    start(1);
  }
  [[nodiscard]] bool is_refilled() const {
    const auto held = disk::DiskLog(hangar.disk_of(1), {.read_only = true}).held_from(0);
    return held && held->first == old.first && held->end >= old.end;
  }

  protocol::Range old;  // 20 kB, which would take the whole bus for 0.3 s
};

TEST_P(LinkedFlight, ADiskIsRefilledAndALogReplayedSoonerThanTheBusCouldDoEither) {
  hangar.run_for(60ms);
  EXPECT_TRUE(is_refilled());
  ASSERT_TRUE(pilots[1]->member && pilots[1]->host->replay(old));
  hangar.run_for(10ms);
  EXPECT_EQ(std::distance(pilots[1]->got.begin(), pilots[1]->got.lower_bound(old.end)), old.end - old.first);
  hangar.run_for(100ms);
  land();
}

TEST_P(LinkedFlight, TheBusRefillsAComputerThatCanSendOnTheLinkButHearsNothing) {
  hangar[1].deafen_link();
  hangar.run_for(60ms);
  EXPECT_FALSE(is_refilled());
  hangar.run_for(1s);
  EXPECT_TRUE(is_refilled());
  land();
}

// The seed also picks the node.
INSTANTIATE_TEST_SUITE_P(CrossLink, LinkedFlight, testing::Values(kFirstLinkSeed));
INSTANTIATE_TEST_SUITE_P(CrossLink, Flight, testing::Range(kFirstLinkSeed, kFirstLinkSeed + 2));
INSTANTIATE_TEST_SUITE_P(CanFd, Flight, testing::Range(kFirstFdSeed, kFirstFdSeed + 2));
INSTANTIATE_TEST_SUITE_P(Seeds, Flight, testing::Range<std::uint64_t>(25, 30));

}  // namespace
}  // namespace kestrel::firmware
