#include "campaign/pool_flights.hpp"

namespace kestrel::campaign {
namespace {

// These are in every sample, for an input whose effect no situation foretells.
constexpr std::uint64_t kFirstRuns = 4;

}  // namespace

Specimen specimen_in(const Tally& trial, std::uint64_t run) {
  // A run that has died has no history.
  Specimen specimen = trial.sample.empty() ? Specimen{} : trial.sample.front();
  specimen.run = run;
  specimen.situations.insert("run " + std::to_string(std::min(run, kFirstRuns - 1)));
  for (const Failure& failure : trial.failures) {
    specimen.trace.add_failure(failure.group(), failure.what);
    specimen.situations.insert(failure.group());
  }
  return specimen;
}

pool::Trace rehearsal_flight(const vehicle::Vehicle& vehicle, const std::string& protocol, Nanos duration,
                             const std::filesystem::path& scratch) {
  sim::Job job{vehicle, {}, protocol};
  job.scenario.duration = std::min(duration, pool::kLongestRehearsal);
  for (int tries = 1;; ++tries) {
    const Tally trial = run_trial(job, scratch);
    if (trial.disturbed_runs == 0 || tries == kTriesIfDisturbed) return specimen_in(trial, 0).trace;
  }
}

}  // namespace kestrel::campaign
