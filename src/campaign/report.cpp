#include "campaign/report.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "campaign/junit_report.hpp"
#include "campaign/program_trial.hpp"
#include "campaign/shrink.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/shell.hpp"
#include "vehicle/text_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::campaign {
namespace {

namespace fs = std::filesystem;

constexpr Allowance kShrinking{.runs = 200, .steps = 10'000'000};
constexpr std::size_t kRunsListed = 20;
constexpr std::size_t kListWidth = 80;

// "3 7-9 12", for rising numbers.
std::string as_ranges(const std::vector<std::uint64_t>& numbers) {
  std::vector<std::string> ranges;
  for (auto first = numbers.begin(); first != numbers.end();) {
    auto last = first;
    while (last + 1 != numbers.end() && last[1] == *last + 1) ++last;
    ranges.push_back(last == first ? std::to_string(*first) : fmt::format("{}-{}", *first, *last));
    first = last + 1;
  }
  return fmt::to_string(fmt::join(ranges, " "));
}

// The runs in which the chosen failures came, on vehicles that are proved and on the others.
template <class Chosen>
Json count_runs(const Suite& suite, const Tally& tally, Chosen chosen) {
  Json counts{{"count", 0}};
  for (const bool proved : {true, false}) {
    std::vector<std::uint64_t> numbers;
    for (const Failure& failure : tally.failures) {
      if (failure.proved == proved && chosen(failure)) numbers.push_back(suite.number_of(failure.run));
    }
    numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
    counts[proved ? "proved" : "unproved"] = {{"count", numbers.size()}, {"runs", as_ranges(numbers)}};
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

// Writes the vehicle and scenario, and describes them with paths relative to `folder`.
Json write_example(const Suite& suite, const Failure& failure, const fs::path& folder, bool as_drawn) {
  std::string what = failure.what;
  const auto still_fails = [&](const sim::Job& job) {
    const Tally trial = run_trial(job, folder);
    Rerun rerun{std::nullopt, static_cast<std::int64_t>(trial.steps)};
    for (const Failure& found : trial.failures) {
      if (found.check == "hang") rerun.steps = kShrinking.steps;
      if (found.group() != failure.group()) continue;
      what = found.what;
      rerun.failed_at = Nanos{found.at_ns};
    }
    return rerun;
  };
  // Every try at a hang would take the whole time limit.
  const sim::Job job = shrink(suite.job(failure.run), still_fails,
                              as_drawn || failure.check == "hang" ? Allowance{} : kShrinking);
  const fs::path place = fs::path("failures") /
                         fmt::format("{}-{}-{}", failure.promise, failure.check, suite.name_of(failure.run));
  fs::create_directories(folder / place);
  const auto write = [&](const std::string& prefix, const sim::Job& part) {
    vehicle::write_text(folder / place / (prefix + "vehicle.toml"), to_toml(part.vehicle));
    vehicle::write_text(folder / place / (prefix + "scenario.toml"),
                        fmt::format("# {} with protocol {}\n{}", failure.group(), part.protocol,
                                    to_toml(part.scenario, part.vehicle)));
  };
  const auto earlier = earlier_run(job);
  if (earlier) write("earlier-", *earlier);
  write("", job);
  return {{"folder", place.string()},
          {"resumed", earlier.has_value()},
          {"what", what},
          {"faults", job.scenario.faults.size()},
          {"nodes", job.vehicle.nodes.size()},
          {"streams", job.vehicle.streams.size()}};
}

Json describe_failures(const Suite& suite, const Tally& tally, const fs::path& folder,
                       const ReportOptions& options) {
  // A failure on a vehicle that is proved says more, so those are the first examples.
  std::vector<Failure> failures = tally.failures;
  std::ranges::stable_partition(failures, &Failure::proved);
  Json groups = Json::object();
  std::map<std::string, int> seen;
  std::vector<std::uint64_t> chosen;
  for (std::size_t index = 0; index < failures.size(); ++index) {
    const Failure& failure = failures[index];
    Json& group = groups[failure.group()];
    if (group.is_null()) {
      group = count_runs(suite, tally, [&](const Failure& other) {
        return other.promise == failure.promise && other.check == failure.check;
      });
      group["what"] = failure.what;
      group["examples"] = Json::array();
    }
    if (group["first"].size() < kRunsListed) group["first"].push_back(suite.name_of(failure.run));
    if (seen[failure.group()]++ < options.examples) chosen.push_back(index);
  }
  if (!chosen.empty() && !options.as_drawn) fmt::print(stderr, "shrinking {} failures\n", chosen.size());
  std::map<std::uint64_t, Json> examples;
  for_each_in_parallel(
      chosen, options.jobs,
      [&](std::uint64_t index) { return write_example(suite, failures[index], folder, options.as_drawn); },
      [&](std::uint64_t index, const Json& example) { examples[index] = example; });
  for (const auto& [index, example] : examples)
    groups[failures[index].group()]["examples"].push_back(example);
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
  for (const char* vehicles : {"proved", "unproved"}) {
    std::string runs = group[vehicles]["runs"];
    if (runs.size() > kListWidth) runs = runs.substr(0, runs.rfind(' ', kListWidth)) + " ...";
    if (!runs.empty()) text += fmt::format("  {}, {}s {}\n", vehicles, suite.unit(), runs);
  }
  if (group["examples"].empty()) text += fmt::format("  {}\n", group["what"].get<std::string>());
  for (const Json& example : group["examples"]) {
    text += fmt::format("  {}\n    {} faults, {} nodes and {} streams. Replay:\n    {}\n",
                        example["what"].get<std::string>(), example["faults"].get<int>(),
                        example["nodes"].get<int>(), example["streams"].get<int>(),
                        replay_command(suite, folder, example));
  }
  return text;
}

void print_table(const Tally& tally, const Json& promises, const Json& groups) {
  constexpr std::string_view kRow = "{:<36}{:>10}{:>10}\n";
  const auto print_row = [&](const std::string& name, const Json& counts) {
    fmt::print(kRow, name, counts["proved"]["count"].get<int>(), counts["unproved"]["count"].get<int>());
  };
  fmt::print("\n");
  fmt::print(kRow, "Vehicles, by `analyze`", "proved", "unproved");
  fmt::print(kRow, "  all runs", tally.proved_runs, tally.runs - tally.proved_runs);
  for (const auto& [promise, counts] : promises.items()) {
    print_row("  failed " + promise, counts);
    for (const auto& [name, group] : groups.items()) {
      if (name.starts_with(promise + "/")) print_row("    " + name.substr(promise.size() + 1), group);
    }
  }
}

}  // namespace

std::uint64_t report(const shard::Merged& merged, const fs::path& folder, const ReportOptions& options) {
  const Suite suite(merged.job.plan);
  const Tally tally = sum_of(merged.results);
  const double share =
      static_cast<double>(tally.within_bound_us) / static_cast<double>(std::max(tally.simulated_us, 1UL));
  std::vector<std::string> unreached;
  for (const auto& [name, count] : tally.marks) {
    if (count == 0) unreached.push_back(name);
  }
  const Json failures = describe_failures(suite, tally, folder, options);
  const Json promises = count_by_promise(suite, tally);
  const Json summary{{"campaign", suite.description()},
                     {"planned_runs", suite.size()},
                     {"runs", tally.runs},
                     {"proved_runs", tally.proved_runs},
                     {"failed_runs", tally.failed_runs},
                     {"runs_past_a_limit", tally.runs_past_a_limit},
                     {"violations", tally.failures.size()},
                     {"vehicle_hours", tally.hours()},
                     {"share_within_bound", share},
                     {"messages", tally.messages},
                     {"faults", tally.faults},
                     {"marks", tally.marks},
                     {"judged_runs", tally.judged},
                     {"failed_promises", promises},
                     {"failures", failures},
                     {"missing_shards", merged.missing}};
  vehicle::write_text(folder / "summary.json", summary.dump(2) + '\n');
  const auto describe = [&](const std::string& check) {
    return describe_check(suite, check, failures[check], folder);
  };
  if (!options.junit.empty()) junit::write(options.junit, junit_suites(summary, describe));

  fmt::print("Campaign: {}\n{} runs, {:.2f} vehicle-hours ({:.0f}% within the bound), {} messages\n",
             suite.description(), tally.runs, tally.hours(), 100 * share, tally.messages);
  print_counts("Faults scripted", tally.faults);
  print_counts("Rare paths taken", tally.marks);
  if (!unreached.empty()) fmt::print("  never reached: {}\n", fmt::join(unreached, ", "));
  for (const auto& [check, group] : failures.items()) fmt::print("\n{}", describe(check));
  print_table(tally, promises, failures);
  fmt::print("\n{} of {} runs failed.\n", tally.failed_runs, tally.runs);
  return tally.failed_runs;
}

}  // namespace kestrel::campaign
