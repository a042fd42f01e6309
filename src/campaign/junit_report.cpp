#include "campaign/junit_report.hpp"

#include <fmt/format.h>

#include "campaign/mark_report.hpp"
#include "campaign/trial.hpp"
#include "verify/verdict.hpp"

namespace kestrel::campaign {

bool was_never_fired(const shard::Json& summary) {
  return summary.at("runs") != 0 && summary.at("unfired_runs") == summary.at("runs");
}

std::vector<junit::Suite> junit_suites(const shard::Json& summary,
                                       const std::function<std::string(const std::string&)>& describe,
                                       Cases cases) {
  std::vector<std::string> names;
  if (cases == Cases::all) names.assign(verify::kPromiseNames.begin(), verify::kPromiseNames.end());
  names.emplace_back(kProgram);
  names.emplace_back(kSimulator);
  std::vector<junit::Suite> suites{junit::empty_suite("campaign", summary)};
  suites[0].class_name += ": " + summary.at("campaign").get<std::string>();
  for (const std::string& name : names) {
    junit::Case& made = suites[0].cases.emplace_back(junit::Case{name});
    const bool promise = name != kProgram && name != kSimulator;
    if (summary.at("failed_promises").contains(name)) {
      made.outcome = junit::Case::Outcome::failure;
      made.message = fmt::format("{}failed in {} of {} runs", promise ? "the protocol or the vehicle " : "",
                                 summary["failed_promises"][name]["count"].dump(), summary["runs"].dump());
    } else if (promise && !summary.at("judged_runs").contains(name)) {
      made = {name, junit::Case::Outcome::skipped, "not judged in any run"};
    } else if (name == kProgram && !summary.at("programs_passed").get<bool>()) {
      // A file that is only about the programs would otherwise pass on a build server.
      made = {name, cases == Cases::all ? junit::Case::Outcome::skipped : junit::Case::Outcome::error,
              summary.at("plan").at("program_sha256").empty() ? junit::kNoPrograms
                                                              : "some runs did not try them"};
    }
    for (const auto& [check, group] : summary.at("failures").items()) {
      if (check.starts_with(name + "/")) made.details += describe(check);
    }
  }
  if (was_never_fired(summary))
    suites[0].cases.push_back({"triggers", junit::Case::Outcome::failure, "in every run, one never fired"});
  if (was_never_aimed(summary))
    suites[0].cases.push_back({"marks", junit::Case::Outcome::failure, "no run reached any"});
  for (const std::string shard : summary.at("missing_shards"))
    suites.push_back(junit::unfinished_suite("shard " + shard));
  return suites;
}

}  // namespace kestrel::campaign
