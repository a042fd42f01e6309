// Many vehicles at once, each with its own seed, folder and processes.
#pragma once

#include "junit/gate.hpp"
#include "shard/ledger.hpp"
#include "sim/live_run.hpp"

namespace kestrel::fleet {

struct Member {
  sim::Job job;
  sim::RunOptions options;
  Nanos compared{};  // on a pool: how much of its flight is, if it is among those that are
};

// A paced vehicle that is ever further behind the wall clock has not kept up.
inline constexpr std::chrono::milliseconds kMostLag{100};

struct Spec {
  std::filesystem::path folder;
  std::filesystem::path junit;  // to write, if any
  junit::Gate gate;
  int vehicles = 0;
  std::function<Member(int item)> member;  // items count from 0; each has its own folder
  std::optional<shard::Shard> shard;
  shard::Json identity;  // what decides the results, for telling shards of different fleets apart
  bool resume = false;
  bool has_programs = false;  // which can depend on more than `identity` has
  int at_once = 0;
  bool pinned = false;  // each vehicle keeps to one core
  bool paced = false;
  std::optional<Nanos> lockstep;  // every vehicle then runs at once, in no shard
  link::WallClock::time_point began;
};

// Mapped, and shared with every process that is forked from now on.
std::span<sim::Progress> shared_progress(std::size_t count);

std::string folder_name(std::uint64_t item);
// From "vehicle-007" or "7".
std::optional<std::uint64_t> item_named(std::string_view name);

// Returns the exit status.
int run(const Spec& spec);

using Verdicts = std::map<std::string, std::string>;  // by the vehicles' folders

// Which vehicles are alike in their programs, and in what those have met. A pool's submitter compares one of
// each sort with a flight of its own. Empty for the summary of a vehicle that has no programs.
std::string sort_of(const shard::Json& summary);

// Prints the verdict and writes DIR/summary.json, and the JUnit file if one is named. `merged.results` are
// the vehicles' own summaries. Without `wall_s` it is the slowest vehicle's. Returns how many violations and
// program failures there were, with a failed gate or a vehicle that failed without a result as one.
// `uncompared` are the sorts that a pool has flown, and that could not be compared. `lockstep` is
// Marshal::summary().
std::uint64_t report(const shard::Merged& merged, const std::filesystem::path& folder,
                     const std::filesystem::path& junit, const junit::Gate& gate,
                     std::optional<double> wall_s = {}, const Verdicts& failed_without_result = {},
                     const std::set<std::string>& uncompared = {}, const shard::Json& lockstep = {});

}  // namespace kestrel::fleet
