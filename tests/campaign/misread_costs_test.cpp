// Known failures: a frame that computers misread with a right CRC is never delivered, but it can cost a
// membership or a restart that no promise excuses.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>

#include "deploy/core_layout.hpp"
#include "protocol/core/codec/data.hpp"
#include "rehearsal.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
namespace core = protocol::core;

constexpr NodeSet kA = 0b001, kB = 0b010, kC = 0b100;
constexpr StreamId kOfC = 0, kLong = 1, kOfImu = 2, kOfGyro = 3;
constexpr int kMisreadings = 30;

sim::Job three_computers(std::string_view hardware = "", std::string_view faults = "") {
  sim::Job job;
  job.vehicle = vehicle::parse_vehicle(fmt::format("hardware = {{{}}}", hardware) + R"(
    bound = {crashes = 1}
    classes = {control = 100}
    node = [{name = "a", role = "computer"}, {name = "b", role = "computer"},
            {name = "c", role = "computer"}, {name = "imu"}, {name = "gyro"}]
    stream = [{name = "state", sender = "c", class = "control", bytes = 8, period_ms = 7.3},
              {name = "long", sender = "imu", class = "control", bytes = 58, period_ms = 19.1},
              {name = "force", sender = "imu", class = "control", bytes = 8, period_ms = 5, offset_ms = 1, jitter_ms = 0},
              {name = "rate", sender = "gyro", class = "control", bytes = 8, period_ms = 5, offset_ms = 1, jitter_ms = 0}])");
  job.scenario = vehicle::parse_scenario(fmt::format("duration_s = 0.6\nfault = [{}]", faults), job.vehicle);
  return job;
}

// Flips that give `sent` the stream and the count of `model`, and other bytes.
std::optional<Misreading> flips_into(const core::StreamPlan& stream, const can::Frame& sent,
                                     const can::Frame& model) {
  core::Part part;
  while (part.count < core::kCounts && !read_part(stream, model, part)) ++part.count;
  const std::uint64_t word = part.word;
  for (std::uint64_t change = 1; change < 256; ++change) {
    part.word = word ^ change;
    if (auto flips = flips_between(sent, part.is_long ? long_frame(stream, part) : short_frame(stream, part)))
      return flips;
  }
  return std::nullopt;
}

// In each run, those nodes read one frame of `stream` as the next of `read_as`. Returns how many runs broke
// each "promise/check".
std::map<std::string, int> costs_of(const sim::Job& job, StreamId stream, StreamId read_as, NodeSet readers,
                                    int runs = kMisreadings) {
  const deploy::CoreLayout layout(job.vehicle);
  EXPECT_THAT(breaches(Played(job).verdict), testing::IsEmpty()) << "without a misreading";
  const std::vector<record::Attempt> frames = distinct_frames(job);
  std::map<std::string, int> costs;
  int struck = 0;
  for (auto sent = frames.begin(); sent != frames.end(); ++sent) {
    if (sent->stream != stream || sent->start < 100ms) continue;
    const auto next = std::ranges::find(sent, frames.end(), read_as, &record::Attempt::stream);
    if (next == frames.end()) break;
    const auto flips = flips_into(layout.plan().streams[read_as], sent->frame, next->frame);
    if (!flips) continue;
    const Played run = misread(job, *sent, *flips, readers);
    if (run.misled == 0) continue;
    std::set<std::string> checks;
    for (const std::string& breach : breaches(run.verdict)) checks.insert(breach.substr(0, breach.find(':')));
    for (const std::string& check : checks) ++costs[check];
    if (++struck == runs) break;
  }
  EXPECT_EQ(struck, runs);
  EXPECT_THAT(costs, Each(Key(testing::ContainsRegex("^(timeliness|membership|recovery)/|/needless-"))));
  return costs;
}

// `c` disowns the frame, and `b` carries the true log on. Only a restart would excuse what `a` and `c` lose.
TEST(MisreadCosts, AMisreadingThatIsRepairedStillExcludesHealthyNodes) {
  const int excluded = costs_of(three_computers(), kOfImu, kOfC, kA | kC)["membership/correct-excluded"];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(excluded, 0), "excluded");
}

// The sender vetoes the part before the message's own check, in its last part, could make it void.
TEST(MisreadCosts, OnePartOfALongMessageStillRestartsTheGroup) {
  const sim::Job job = three_computers("adapter = 'stock', reaction_us = 300");
  const int restarts = costs_of(job, kLong, kLong, kA | kB | kC)["order/needless-restart"];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(restarts, 0), "restarts");
}

// The computer that has just returned is correct, but has no vote yet.
TEST(MisreadCosts, OneComputersMisreadingStillRestartsTheGroupWhileAnotherRejoins) {
  sim::Job job = three_computers("", "{kind = 'crash', node = 'b', restart_after_ms = 80}");
  int restarts = 0;
  for (Nanos at = 14ms; at < 24ms; at += 700us) {
    job.scenario.faults.front().at = at;
    restarts += costs_of(job, kOfImu, kOfImu, kA, 2)["order/needless-restart"];
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(restarts, 0), "restarts");
}

// With slow software, the wire has carried the true frame too before it tells of the misreading.
TEST(MisreadCosts, AFrameThatIsReadAsTheVeryNextExcusesARestart) {
  sim::Job job = three_computers("reaction_us = 500");
  job.vehicle.classes.front().deadline = 14ms;  // so that no message waits for its sender's life-sign
  int restarts = 0;
  // The plan decides which of the two goes first.
  for (const auto& [sent, read] : {std::pair{kOfImu, kOfGyro}, std::pair{kOfGyro, kOfImu}})
    restarts += costs_of(job, sent, read, kA | kB | kC)["order/needless-restart"];
  EXPECT_EQ(restarts, 0);
}

}  // namespace
}  // namespace kestrel::campaign
