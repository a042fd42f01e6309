// Three computers whose disks have no marks, as 0.6.0 left them.
#include "flatsat/run_roll.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "deploy/core_layout.hpp"
#include "flatsat/own_disk.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::flatsat {
namespace {

using namespace std::chrono_literals;
using protocol::Position;
using testing::ElementsAre;

class UnnamedDisks : public testing::Test {
 protected:
  ~UnnamedDisks() override { std::filesystem::remove_all(root_); }

  void write(NodeId node, protocol::Range range, std::optional<Position> odd_one = {}) {
    std::filesystem::remove_all(disk(node));
    add(node, range, range.first, odd_one);
  }
  void add(NodeId node, protocol::Range range, Position limit = 0, std::optional<Position> odd_one = {}) {
    disk::DiskLog log(disk::file_medium(disk(node)));
    log.retain_from(limit);
    std::vector<protocol::Entry> entries(range.end - range.first);
    if (odd_one) entries.at(*odd_one - range.first).stream = 1;
    log.write(range.first, entries);
    log.sync();
    ASSERT_TRUE(log.finish_sync());
  }

  // Each frame takes `delay` to arrive.
  std::vector<std::string> outcomes(Nanos delay = 1ms, NodeId present = 3) {
    std::deque<LogComparison> logs;
    std::deque<RunRoll> rolls;
    for (NodeId node = 0; node < present; ++node)
      rolls.emplace_back(plan(), node, kUnnamedRun, 2, logs.emplace_back(plan(), node, disk(node)), 0ns);
    std::deque<std::tuple<Nanos, NodeId, can::Frame>> wire;
    for (Nanos now{}; now < 3s; now += 1ms) {
      for (NodeId node = 0; node < present; ++node) {
        for (const auto& [at, sender, frame] : wire) {
          if (at != now || sender == node) continue;
          RunRoll::is_call(plan(), frame) ? rolls[node].hear(frame, now) : logs[node].hear(frame, now);
        }
        if (const std::optional<can::Frame> call = rolls[node].poll(now)) {
          wire.emplace_back(now + delay, node, *call);
          rolls[node].on_written(now);
        }
        for (const can::Frame& probe : std::exchange(logs[node].outbox, {}))
          wire.emplace_back(now + delay, node, probe);
      }
    }
    std::vector<std::string> all;
    all.reserve(rolls.size());
    for (const RunRoll& roll : rolls)
      all.emplace_back(roll.is_refused() ? "refused" : roll.lets_stack_on() ? "runs" : "waits");
    return all;
  }

  [[nodiscard]] std::filesystem::path disk(NodeId node) const { return disk::disk_folder(root_, node); }
  [[nodiscard]] const protocol::core::Plan& plan() const { return layout_.plan(); }

  std::filesystem::path root_ = fmt::format("{}unnamed-{}", testing::TempDir(), ::getpid());
  vehicle::Vehicle vehicle_ =
      vehicle::load_vehicle(KESTREL_SOURCE_DIR "/tests/system/flatsat/two_runs/vehicle.toml");
  deploy::CoreLayout layout_{vehicle_};
};

TEST_F(UnnamedDisks, OneThatDiffersAtAnyPositionIsRefused) {
  write(1, {0, 20'000});
  write(2, {0, 20'010});
  for (const Position odd_one : {100, 5000, 12'345, 19'989}) {
    write(0, {0, 19'990}, odd_one);
    for (const Nanos delay : {1ms, 30ms})
      EXPECT_THAT(outcomes(delay), ElementsAre("refused", "runs", "runs")) << odd_one;
    EXPECT_EQ(compare_logs(disk(0), disk(1)), LogComparison::Result::different) << odd_one;
  }
}

TEST_F(UnnamedDisks, ThoseOfOneRunAgreeAlthoughAsksAreRepeated) {
  write(0, {0, 9000});
  write(1, {0, 20'000});
  write(2, {1280, 20'010});
  for (const Nanos delay : {1ms, 30ms, 70ms}) EXPECT_THAT(outcomes(delay), testing::Each("runs"));
  EXPECT_EQ(compare_logs(disk(0), disk(2)), LogComparison::Result::alike);
}

TEST_F(UnnamedDisks, OneWhoseRetentionLimitHasPassedAMajorityIsRefused) {
  write(0, {5120, 6000});
  write(1, {0, 1000});
  write(2, {0, 1010});
  EXPECT_THAT(outcomes(), ElementsAre("refused", "runs", "runs"));
  EXPECT_EQ(own_disks(root_).size(), 2);
  write(2, {5120, 6010});
  EXPECT_EQ(own_disks(root_).size(), 3);
  EXPECT_THAT(outcomes(), testing::Each("runs")) << "one old disk";
}

TEST_F(UnnamedDisks, TwoThatShareNoEntryWaitForTheThird) {
  for (const Position limit : {0, 1000, 5120}) {
    std::filesystem::remove_all(root_);
    add(0, {5120, 6000}, limit);
    write(1, {0, 1000});
    for (const Nanos delay : {1ms, 30ms, 70ms})
      EXPECT_THAT(outcomes(delay, 2), ElementsAre("waits", "waits")) << limit;
  }
}

TEST_F(UnnamedDisks, AnEmptyOneVouchesForNeither) {
  write(0, {5120, 6000});
  write(1, {0, 0});
  write(2, {0, 1000});
  EXPECT_THAT(outcomes(), ElementsAre("waits", testing::_, "waits"));
  EXPECT_THAT(outcomes(1ms, 2), testing::Each("runs"));
}

TEST_F(UnnamedDisks, OneWhoseEntriesLieBetweenTwoOfTheirErasIsRefused) {
  write(0, {5120, 6000});
  for (const NodeId node : {1, 2}) {
    write(node, {0, 1000});
    add(node, {20'000, 21'000});
  }
  EXPECT_THAT(outcomes(), ElementsAre("refused", "runs", "runs"));
  EXPECT_THAT(outcomes(1ms, 2), testing::Each("waits"));
  EXPECT_EQ(own_disks(root_).size(), 2);
}

}  // namespace
}  // namespace kestrel::flatsat
