// One run of a campaign, and the sum of many.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "campaign/isolation.hpp"
#include "sim/simulation.hpp"

namespace kestrel::campaign {

using Counts = std::map<std::string, std::uint64_t>;

// The first breach of one check in one run.
struct Failure {
  std::uint64_t run = 0;  // its number in the suite
  std::string promise;    // or "program": a node's program failed, or the simulator did
  std::string check;
  std::string what;
  std::int64_t at_ns = 0;
  bool proved = false;  // its vehicle is

  [[nodiscard]] std::string group() const { return promise + "/" + check; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Failure, run, promise, check, what, at_ns, proved)

// Whole numbers only, so that the sum does not depend on how runs were shared out.
struct Tally {
  std::uint64_t runs = 0;
  std::uint64_t proved_runs = 0;
  std::uint64_t failed_runs = 0;
  std::uint64_t runs_past_a_limit = 0;  // which the draw is to avoid. They are judged like any other.
  std::uint64_t simulated_us = 0;
  std::uint64_t within_bound_us = 0;
  std::uint64_t messages = 0;
  std::uint64_t steps = 0;  // the simulator's events, and the turns that it gave to nodes
  Counts marks;
  Counts faults;  // as scripted, by kind
  Counts judged;  // runs, by promise
  std::vector<Failure> failures;

  Tally& operator+=(const Tally& other);
  [[nodiscard]] double hours() const { return static_cast<double>(simulated_us) / 3.6e9; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, runs, proved_runs, failed_runs, runs_past_a_limit, simulated_us,
                                   within_bound_us, messages, steps, marks, faults, judged, failures)

Tally sum_of(const std::map<std::uint64_t, Json>& tallies);

// Runs and checks the job in a child process. Programs get a folder under `scratch` meanwhile.
Tally run_trial(const sim::Job& job, const std::filesystem::path& scratch);
// Throws InputError, with the cause, if a program cannot be run at all.
void require_programs_to_start(sim::Job job, const std::filesystem::path& scratch);
// Whether `analyze` proves every time of the job's vehicle.
bool is_proved(const sim::Job& job);
// Far more processor time than a healthy run of the job takes.
std::chrono::seconds patience(const sim::Job& job);

}  // namespace kestrel::campaign
