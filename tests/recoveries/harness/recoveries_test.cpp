// Plays every script. With REWRITE set, it writes what happened into the scripts instead of comparing.
#include <gtest/gtest.h>

#include <fstream>

#include "player.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::recoveries {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kSeeds = 8;

std::vector<std::string> script_names() {
  std::vector<std::string> names;
  for (const fs::path& file : fs::directory_iterator(KESTREL_SCRIPTS)) {
    if (file.extension() == ".script") names.push_back(file.stem());
  }
  std::ranges::sort(names);
  return names;
}

void slow_down(vehicle::Vehicle& vehicle) {
  constexpr int kTimes = 8;
  vehicle.bitrate /= kTimes;
  vehicle.bound.window *= kTimes;
  vehicle.bound.removal *= kTimes;
  for (auto& of_class : vehicle.classes) of_class.deadline *= kTimes;
  for (vehicle::Stream& stream : vehicle.streams) stream.period *= kTimes;
}

vehicle::Vehicle vehicle_for(std::string_view script) {
  vehicle::Vehicle vehicle = vehicle::load_vehicle(fs::path(KESTREL_SCRIPTS) / "vehicle.toml");
  if (script.starts_with("clock_")) vehicle.hardware.time_source = vehicle::TimeSource::bus;
  if (script.starts_with("tick_")) vehicle.streams.front().offset = Nanos{0};
  if (script.starts_with("wide_")) vehicle.streams[1].period = std::chrono::microseconds(160);
  if (script.starts_with("trio_")) {
    vehicle.nodes.resize(3);
    vehicle.bound.crashes = 1;
    for (vehicle::Stream& stream : vehicle.streams) stream.sender %= 3;
  }
  if (script.find("slow_bus") != std::string_view::npos) slow_down(vehicle);
  // Its snapshots take 36 frames.
  for (int index = 0; script.starts_with("wide_") && index < 1000; ++index) {
    vehicle::Stream idle = vehicle.streams.back();
    idle.name += std::to_string(index);
    idle.period = std::chrono::seconds(10);
    idle.burst = 1;
    vehicle.streams.push_back(idle);
  }
  if (!script.starts_with("long_")) return vehicle;
  vehicle.streams.front().bytes = 16;
  vehicle.streams.back().bytes = 48;
  vehicle.streams.back().burst = 1;
  return vehicle;
}

class Script : public testing::TestWithParam<std::string> {
 protected:
  // Returns the script with the listings of this run.
  [[nodiscard]] std::string play(std::uint64_t seed) const {
    std::vector<Block> played = written_;
    const std::vector<std::string> failures = Player(vehicle_, seed).play(played);
    EXPECT_TRUE(failures.empty()) << fmt::format("seed {}:\n{}\n{}", seed, fmt::join(failures, "\n"),
                                                 to_text(played));
    return to_text(played);
  }

  vehicle::Vehicle vehicle_ = vehicle_for(GetParam());
  fs::path file_ = fs::path(KESTREL_SCRIPTS) / (GetParam() + ".script");
  std::vector<Block> written_ = read_script(file_);
};

// Seeds move clocks, jitter, payloads and the background frames, and none of that may change a listing.
TEST_P(Script, Plays) {
  std::string expected = to_text(written_);
  if (std::getenv("REWRITE") != nullptr) {
    expected = play(1);
    std::ofstream(file_) << expected;
  }
  for (std::uint64_t seed = 1; seed <= kSeeds && !HasFailure(); ++seed)
    EXPECT_EQ(expected, play(seed)) << "with seed " << seed;
}

INSTANTIATE_TEST_SUITE_P(Recoveries, Script, testing::ValuesIn(script_names()),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace kestrel::recoveries
