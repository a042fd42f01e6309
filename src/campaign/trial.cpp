#include "campaign/trial.hpp"

#include <cmath>
#include <set>

#include "analysis/analysis.hpp"
#include "campaign/program_trial.hpp"
#include "sim/in_memory.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/revision.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;

Tally tally_of(verify::Verdict verdict) {
  Tally tally;
  tally.simulated_us = verdict.end.at / 1us;
  tally.within_bound_us = std::llround(static_cast<double>(tally.simulated_us) * verdict.share_within_bound);
  tally.messages = verdict.tally.submitted;
  tally.steps = verdict.end.counters["events"] + verdict.end.counters["wakes"];
  tally.marks = verdict.end.marks;
  tally.runs_past_a_limit = verdict.passed_limit ? 1 : 0;
  for (std::size_t promise = 0; promise < verdict.findings.size(); ++promise) {
    const verify::Finding& finding = verdict.findings[promise];
    if (!finding.claimed) continue;
    if (finding.checked) tally.judged[std::string(verify::kPromiseNames[promise])] = 1;
    std::set<std::string> checks;
    for (const verify::Violation& breach : finding.first) {
      if (!checks.insert(breach.check).second) continue;
      tally.failures.push_back(
          {0, std::string(verify::kPromiseNames[promise]), breach.check, breach.what, breach.at.count()});
    }
  }
  std::set<std::string> causes;
  for (const record::ProgramFailure& failure : verdict.program_failures) {
    if (causes.insert(failure.cause).second)
      tally.failures.push_back({0, "program", failure.cause, failure.text(), failure.at.count()});
  }
  return tally;
}

}  // namespace

Tally& Tally::operator+=(const Tally& other) {
  runs += other.runs;
  proved_runs += other.proved_runs;
  failed_runs += other.failed_runs;
  runs_past_a_limit += other.runs_past_a_limit;
  simulated_us += other.simulated_us;
  within_bound_us += other.within_bound_us;
  messages += other.messages;
  steps += other.steps;
  for (const auto& [name, count] : other.marks) marks[name] += count;
  for (const auto& [name, count] : other.faults) faults[name] += count;
  for (const auto& [name, count] : other.judged) judged[name] += count;
  failures.insert(failures.end(), other.failures.begin(), other.failures.end());
  return *this;
}

Tally sum_of(const std::map<std::uint64_t, Json>& tallies) {
  Tally sum;
  for (const auto& [batch, tally] : tallies) sum += tally;
  return sum;
}

std::chrono::seconds patience(const sim::Job& job) {
  // A user's program may be far slower than generated traffic. The stall limit catches one that hangs.
  if (has_programs(job.vehicle)) return 24h;
  return 10s + std::chrono::ceil<std::chrono::seconds>(job.scenario.duration) *
                   (5 + std::ssize(job.vehicle.nodes) / 2);
}

bool is_proved(const sim::Job& job) {
  const auto prove = [&] {
    return Json(analysis::schedulable(
        job.vehicle, analysis::analyze(vehicle::without_retired_load(job.vehicle), job.protocol)));
  };
  return analysis::can_analyze(job.protocol) && isolate(prove, patience(job)).result.value_or(false);
}

void require_programs_to_start(sim::Job job, const std::filesystem::path& scratch) {
  job.scenario = {};
  job.scenario.duration = 1ms;
  const Isolated outcome =
      isolate([&] { return run_in_folder(job, scratch, [](const auto&) { return Json(); }); }, patience(job));
  if (!outcome.result) throw vehicle::InputError("the vehicle does not start:\n" + outcome.words);
}

Tally run_trial(const sim::Job& job, const std::filesystem::path& scratch) {
  const auto run = [&] {
    return has_programs(job.vehicle) || earlier_run(job) ? run_in_folder(job, scratch, tally_of)
                                                         : Json(tally_of(sim::run_in_memory(job)));
  };
  const Isolated outcome = isolate(run, patience(job));
  Tally tally;
  if (outcome.result) {
    tally = *outcome.result;
  } else {
    tally.failures.push_back({0, "program", outcome.cause, outcome.words, 0});
  }
  tally.runs = 1;
  if (earlier_run(job)) ++tally.faults["resumed"];
  tally.failed_runs = tally.failures.empty() ? 0 : 1;
  for (const vehicle::Fault& fault : job.scenario.faults) ++tally.faults[std::string(name_of(fault.kind))];
  return tally;
}

}  // namespace kestrel::campaign
