// Results as JUnit XML, which build servers show as tests.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

namespace kestrel::junit {

inline constexpr const char* kNoPrograms = "the vehicle has no programs";

struct Case {
  enum class Outcome : std::uint8_t { passed, failure, error, skipped };
  std::string name;
  Outcome outcome = Outcome::passed;
  std::string message{};
  std::string details{};
};

struct Suite {
  std::string name;
  std::vector<Case> cases;
  double seconds = 0;
  std::string class_name = name;  // build servers take cases with one class name and name for one test
  std::vector<std::pair<std::string, std::string>> properties{};
};

// With the share judged, the version and the inputs of a run, a fleet or a campaign, and no cases.
Suite empty_suite(std::string name, const nlohmann::json& summary);
// A case for each promise, and one for the programs, from a run's summary.json. Its class name has the
// vehicle, the scenario, the protocol and the seed.
Suite suite_of_run(std::string name, const nlohmann::json& summary);
// A case for each promise, and for each check that a listener can make.
Suite suite_of_capture(const nlohmann::json& summary);
// For a run or a shard that left no result, so that its absence cannot pass for success.
Suite unfinished_suite(std::string name);

// Removes an earlier result, and no other file. For before the inputs are read, so that none outlasts a
// mistake.
void withdraw(const std::filesystem::path& file);
// Likewise, and makes its folder. Throws vehicle::InputError if the file could not be written later.
void prepare(const std::filesystem::path& file);
// The texts may hold any bytes. What XML cannot is replaced.
void write(const std::filesystem::path& file, std::span<const Suite> suites);

}  // namespace kestrel::junit
