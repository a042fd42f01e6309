#include "campaign/report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "campaign/junit_report.hpp"
#include "campaign/mark_report.hpp"
#include "campaign/program_trial.hpp"
#include "os/held_folder.hpp"
#include "provenance/provenance.hpp"
#include "record/run_json.hpp"
#include "vehicle/shell.hpp"
#include "vehicle/text_file.hpp"
#include "verify/known_issues.hpp"

namespace kestrel::campaign {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kRunsListed = 20;
constexpr auto kColumnKeys = std::to_array<const char*>({"in_proof", "proved", "unproved"});

// The runs in which the chosen failures came, by column.
template <class Chosen>
Json count_runs(const Suite& suite, const Tally& tally, Chosen chosen) {
  Json counts{{"count", 0}};
  for (const Column column : {Column::in_proof, Column::proved, Column::unproved}) {
    std::vector<std::uint64_t> numbers;
    for (const Failure& failure : tally.failures) {
      if (failure.column == column && chosen(failure)) numbers.push_back(suite.number_of(failure.run));
    }
    numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
    counts[kColumnKeys.at(static_cast<std::size_t>(column))] = {{"count", numbers.size()},
                                                                {"runs", as_ranges(numbers)}};
    counts["count"] = counts["count"].get<std::size_t>() + numbers.size();
  }
  return counts;
}

Json count_by_promise(const Suite& suite, const Tally& tally) {
  Json promises = Json::object();
  for (const Failure& failure : tally.failures) {
    if (promises.contains(failure.promise)) continue;
    promises[failure.promise] =
        count_runs(suite, tally, [&](const Failure& other) { return other.promise == failure.promise; });
  }
  return promises;
}

Json verdicts(const Tally& tally, const Json& failed) {
  Json promises;
  for (const std::string_view promise : verify::kPromiseNames) {
    const std::string name(promise);
    const char* unbroken = tally.judged.contains(name) ? "held" : "not judged";
    promises[name]["verdict"] = failed.contains(name) ? "broken" : unbroken;
  }
  return promises;
}

// Shards may have had the file under different names, so the plan keeps only its hash.
record::Provenance provenance_of(const Spec& spec) {
  record::Provenance made{provenance::version(), {}};
  if (!spec.vehicle.empty()) made.inputs.push_back({"vehicle", "", spec.vehicle_sha256});
  if (!spec.scenario.empty()) made.inputs.push_back({"scenario", "", spec.scenario_sha256});
  for (const auto& [file, sha256] : spec.program_sha256) made.inputs.push_back({"program", file, sha256});
  return made;
}

// A run counts under each source that failed in it.
Json count_by_source(const Suite& suite, const Tally& tally) {
  const auto count = [&](auto chosen) { return count_runs(suite, tally, chosen); };
  return {{"programs", count([](const Failure& one) { return one.promise == kProgram; })},
          {"simulator", count([](const Failure& one) { return one.promise == kSimulator; })},
          {"protocol_or_vehicle",
           count([](const Failure& one) { return one.promise != kProgram && one.promise != kSimulator; })}};
}

// The runs whose first breach of that check has a label, by label.
Json known_issues_in(const Suite& suite, const Tally& tally, const std::string& group) {
  std::map<std::string, std::vector<std::uint64_t>> runs;
  for (const Failure& failure : tally.failures) {
    if (failure.group() == group) runs[failure.known_issue].push_back(suite.number_of(failure.run));
  }
  Json known = Json::object();
  for (const auto& [id, numbers] : runs) {
    if (const verify::KnownIssue* issue = verify::known_issue(id)) {
      known[id] = {{"count", numbers.size()},
                   {"runs", as_ranges(numbers)},
                   {"limit", issue->is_limit},
                   {"title", issue->title()}};
    }
  }
  return known;
}

Json describe_failures(const Suite& suite, const Tally& tally, const fs::path& folder,
                       const ReportOptions& options) {
  const os::HeldFolder held(folder);  // shrinking may take long
  std::vector<Failure> failures = tally.failures;
  std::ranges::stable_sort(failures, {},
                           [&](const Failure& failure) { return options.rank_of(suite, failure); });
  Json groups = Json::object();
  std::map<std::string, int> seen;
  std::vector<Failure> chosen;
  for (const Failure& failure : failures) {
    Json& group = groups[failure.group()];
    if (group.is_null()) {
      group = count_runs(suite, tally, [&](const Failure& other) {
        return other.promise == failure.promise && other.check == failure.check;
      });
      group["known_issues"] = known_issues_in(suite, tally, failure.group());
      group["what"] = failure.what;
      group["examples"] = Json::array();
    }
    if (group["first"].size() < kRunsListed) group["first"].push_back(suite.name_of(failure.run));
    if (seen[failure.group()]++ < options.examples) chosen.push_back(failure);
  }
  if (!chosen.empty() && !options.as_drawn) fmt::print(stderr, "shrinking {} failures\n", chosen.size());
  const std::vector<Example> examples =
      options.workforce.make_examples(suite, chosen, options.as_drawn, folder);
  held.require_in_place();
  for (std::size_t index = 0; const Failure& failure : chosen)
    groups[failure.group()]["examples"].push_back(save_example(suite, failure, examples[index++], folder));
  return groups;
}

void print_counts(std::string_view title, const Counts& counts) {
  fmt::print("\n{}\n", title);
  int column = 0;
  for (const auto& [name, count] : counts) {
    fmt::print("  {:<18}{:>12}{}", name, count,
               ++column % 3 == 0 || column == std::ssize(counts) ? "\n" : "  ");
  }
}

std::string replay_command(const Suite& suite, const fs::path& folder, const Json& example) {
  const fs::path place = folder / example["folder"].get<std::string>();
  const auto command = [&](const std::string& prefix) {
    std::vector<std::string> words{"kestrel",
                                   "run",
                                   place / (prefix + "vehicle.toml"),
                                   place / (prefix + "scenario.toml"),
                                   "--protocol",
                                   suite.spec().protocol};
    if (!suite.runs_programs()) words.emplace_back("--in-process");
    words.insert(words.end(), {"--out", place / "run"});
    return vehicle::shell_command(words);
  };
  return example["resumed"] ? fmt::format("{}; {} --resume", command("earlier-"), command("")) : command("");
}

std::string describe_check(const Suite& suite, const std::string& name, const Json& group,
                           const fs::path& folder) {
  std::string text = fmt::format("BROKEN {} in {} runs\n", name, group["count"].get<int>());
  for (const char* vehicles : kColumnKeys) {
    const std::string runs = abridged(group[vehicles]["runs"]);
    if (!runs.empty()) text += fmt::format("  {}, {}s {}\n", vehicles, suite.unit(), runs);
  }
  for (const Json& known : group["known_issues"]) {
    text += fmt::format("  {}s {}: the {}\n", suite.unit(), abridged(known["runs"]),
                        known["title"].get<std::string>());
  }
  if (group["examples"].empty()) text += fmt::format("  {}\n", group["what"].get<std::string>());
  for (const Json& example : group["examples"]) {
    text += fmt::format("  {}\n", example["what"].get<std::string>());
    const Json varied = example.value("varied", Json::object());
    for (const auto& [input, value] : varied.items())
      text += fmt::format("    {} = {:g}\n", input, value.get<double>());
    text += fmt::format("    {} faults, {} nodes and {} streams. Replay:\n    {}\n",
                        example["faults"].get<int>(), example["nodes"].get<int>(),
                        example["streams"].get<int>(), replay_command(suite, folder, example));
  }
  return text;
}

void print_table(const Suite& suite, const Tally& tally, const Json& promises, const Json& groups) {
  const auto print_cells = [&](std::string_view name, auto in_proof, auto proved, auto unproved) {
    fmt::print("{:<36}{}{:>10}{:>10}\n", name,
               suite.spec().scope == Scope::proof ? fmt::format("{:>12}", in_proof) : "", proved, unproved);
  };
  const auto print_row = [&](const std::string& name, const Json& counts) {
    const auto cell = [&](const char* key) { return counts[key]["count"].get<int>(); };
    print_cells(name, cell("in_proof"), cell("proved"), cell("unproved"));
  };
  fmt::print("\n");
  print_cells("Vehicles, by `analyze`", "in [proof]", "proved", "unproved");
  print_cells("  all runs", tally.runs_in_proof, tally.proved_runs,
              tally.runs - tally.runs_in_proof - tally.proved_runs);
  for (const auto& [promise, counts] : promises.items()) {
    print_row("  failed " + promise, counts);
    for (const auto& [name, group] : groups.items()) {
      if (name.starts_with(promise + "/")) print_row("    " + name.substr(promise.size() + 1), group);
    }
  }
}

void print_verdict(const Suite& suite, const Tally& tally, const Json& summary) {
  const auto count = [](const Json& counts) { return counts["count"].get<int>(); };
  const Json& sources = summary["failed_by_source"];
  fmt::print("\n");
  if (suite.spec().scope != Scope::anything) {
    fmt::print("{} of {} runs stayed inside the {}, by their records; {} other draws passed but left it.\n",
               tally.runs - tally.runs_out_of_scope, tally.runs,
               suite.spec().scope == Scope::proof ? "[proof]" : "bound", tally.redraws);
  }
  if (tally.overloaded_runs != 0) {
    fmt::print("{} runs had a vehicle that is too much for one bus. {} of them failed, and count below.\n",
               tally.overloaded_runs, count(summary["failed_overloaded"]));
  }
  if (suite.runs_programs()) {
    fmt::print("Your programs failed in {} runs.\nThe protocol or the vehicle broke a promise in {} runs.\n",
               count(sources["programs"]), count(sources["protocol_or_vehicle"]));
  }
  if (count(sources["simulator"]) != 0)
    fmt::print("The simulator failed in {} runs.\n", count(sources["simulator"]));
  std::vector<std::string> unjudged;
  for (const auto& [name, promise] : summary["promises"].items()) {
    if (promise["verdict"] == "not judged") unjudged.push_back(name);
  }
  fmt::print("Deadlines were judged for {:.1f}% of the messages.\n",
             std::floor(1000 * summary["share_judged"].get<double>()) / 10);
  if (!unjudged.empty()) fmt::print("Not judged in any run: {}.\n", fmt::join(unjudged, ", "));
  if (tally.unfired_runs != 0) {
    fmt::print("{}A trigger of the scenario never fired in {} of {} runs.\n",
               tally.unfired_runs == tally.runs ? "NOT TRIED: " : "", tally.unfired_runs, tally.runs);
  }
  fmt::print("Excused or not, the group restarted {} times, with {} exclusions and {} misled nodes.\n",
             tally.group_restarts, tally.exclusions, tally.misled);
  for (const auto& [why, runs] : tally.replayed)
    fmt::print("{} runs were replayed from the start, and not branched: {}.\n", runs, why);
  if (was_never_aimed(summary)) fmt::print("NOT TRIED: no run reached anything that --around names.\n");
  if (tally.runs < suite.size() && summary["missing_shards"].empty())
    fmt::print("{}", time_up_text(suite, tally));
  if (count(sources["protocol_or_vehicle"]) != 0)
    fmt::print("`kestrel issue NAME` describes a known issue, or those that fail a check of that name.\n");
  fmt::print("{} of {} runs failed.\n", tally.failed_runs, tally.runs);
}

}  // namespace

// The first examples are new failures, and then those on a vehicle that is proved, which say more.
ReportOptions::Rank ReportOptions::rank_of(const Suite& suite, const Failure& failure) const {
  const bool is_new = baseline && baseline->is_new(failure.group(), suite.number_of(failure.run));
  return {!is_new, failure.column};
}

std::string time_up_text(const Suite& suite, const Tally& tally) {
  return fmt::format("The time was up. Finished: {}s {}.\n", suite.unit(),
                     abridged(tally.finished.shifted(suite.number_of(0)).text()));
}

bool report(const Suite& suite, const shard::Merged& merged, const fs::path& folder,
            const ReportOptions& options) {
  const Tally tally = sum_of(merged.results);
  const double share =
      static_cast<double>(tally.within_bound_us) / static_cast<double>(std::max(tally.simulated_us, 1UL));
  std::vector<std::string> unreached;
  for (const auto& [name, count] : tally.marks) {
    if (count == 0) unreached.push_back(name);
  }
  const Json failures = describe_failures(suite, tally, folder, options);
  const Json promises = count_by_promise(suite, tally);
  const Json sources = count_by_source(suite, tally);
  // A run with no verdict, like a shard that is missing, has not tried them.
  const bool programs_passed = suite.runs_programs() && sources["programs"]["count"] == 0 &&
                               sources["simulator"]["count"] == 0 && tally.unfired_runs < tally.runs &&
                               merged.missing.empty();
  Json summary{{"campaign", suite.description()},
               {"planned_runs", suite.size()},
               {"runs", tally.runs},
               {"proved_runs", tally.proved_runs},
               {"failed_runs", tally.failed_runs},
               {"runs_in_proof", tally.runs_in_proof},
               {"runs_beyond_bound", tally.runs_beyond_bound},
               {"overloaded_runs", tally.overloaded_runs},
               {"failed_overloaded", count_runs(suite, tally, std::mem_fn(&Failure::overloaded))},
               {"failed_by_source", sources},
               {"programs_passed", programs_passed},
               {"runs_past_a_limit", tally.runs_past_a_limit},
               {"violations", tally.failures.size()},
               {"vehicle_hours", tally.hours()},
               {"share_within_bound", share},
               {"messages", tally.messages},
               {"share_judged", static_cast<double>(tally.judged_messages) /
                                    static_cast<double>(std::max(tally.messages, 1UL))},
               {"share_flown",
                static_cast<double>(tally.flown_ppm) / 1e6 / static_cast<double>(std::max(tally.runs, 1UL))},
               {"max_removal_within_bound_us", tally.max_removal_within_bound_us},
               {"chains_within_bound_us", tally.chains_within_bound_us},
               {"worst_within_bound_us", tally.worst_within_bound_us},
               {"group_restarts", tally.group_restarts},
               {"exclusions", tally.exclusions},
               {"misled", tally.misled},
               {"faults", tally.faults},
               {"rare_paths", tally.marks},
               {"marks", suite.is_aimed() ? Json(tally.around) : Json(tally.marks)},
               {"finished_seeds", tally.finished.shifted(suite.number_of(0))},
               {"reached", tally.reached},
               {"unfired_runs", tally.unfired_runs},
               {"judged_runs", tally.judged},
               {"promises", verdicts(tally, promises)},
               {"failed_promises", promises},
               {"failures", failures},
               {"missing_shards", merged.missing},
               {"compared_if_pooled", options.workforce.count_compared(suite, tally.sample)},
               {"plan", suite.spec()}};
  if (suite.is_aimed()) {
    summary["replayed_runs"] = tally.replayed;
    summary["histories"] = fmt::format("{:016x}", tally.histories);
  }
  if (was_never_aimed(summary)) summary["programs_passed"] = false;
  if (options.baseline) summary["baseline"] = options.baseline->compare(suite, tally);
  summary.update(record::fields_of(provenance_of(suite.spec())));
  vehicle::write_text(folder / "summary.json",
                      summary.dump(2, ' ', false, Json::error_handler_t::replace) + '\n');
  if (merged.missing.empty()) std::filesystem::remove(folder / kEarlierSummary);
  const auto describe = [&](const std::string& check) {
    return describe_check(suite, check, failures[check], folder);
  };
  for (const auto& [file, cases] :
       {std::pair{options.junit, Cases::all}, {options.programs_junit, Cases::programs}}) {
    if (file.empty()) continue;
    std::vector<junit::Suite> suites = junit_suites(summary, describe, cases);
    options.gate.add_to(suites.front(), summary);
    junit::write(file, suites);
  }

  fmt::print("Campaign: {}\n{} runs, {:.2f} vehicle-hours ({:.0f}% within the bound), {} messages\n",
             suite.description(), tally.runs, tally.hours(), 100 * share, tally.messages);
  if (options.baseline) fmt::print("\n{}", comparison_text(summary["baseline"], suite.unit()));
  for (const bool is_new : {true, false}) {
    for (const auto& [check, group] : failures.items()) {
      if (is_new == (options.baseline && summary["baseline"]["new"].contains(check)))
        fmt::print("\n{}", describe(check));
    }
  }
  print_table(suite, tally, promises, failures);
  print_counts("Faults scripted", tally.faults);
  if (suite.is_aimed()) fmt::print("\n{}", marks_text(tally.around));
  if (!tally.reached.empty()) print_counts("Marks reached", tally.reached);
  print_counts("Rare paths taken", tally.marks);
  if (!unreached.empty()) fmt::print("  never reached: {}\n", fmt::join(unreached, ", "));
  if (options.workforce.pool && suite.runs_programs())
    fmt::print("\n{}", pool::comparison_text(options.workforce.findings));
  print_verdict(suite, tally, summary);
  std::fflush(stdout);
  return options.gate.passes(summary) && tally.failed_runs == 0 && !was_never_fired(summary) &&
         !was_never_aimed(summary);
}

}  // namespace kestrel::campaign
