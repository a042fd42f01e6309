#include <fmt/format.h>

#include <cmath>

#include "fleet/fleet.hpp"
#include "fleet/roll.hpp"
#include "junit/junit.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::fleet {
namespace {

using shard::Json;

constexpr std::size_t kMostRows = 40;
constexpr std::array kCounts{"violations", "submitted",      "judged",     "accepted", "refused",
                             "late",       "group_restarts", "exclusions", "misled"};

void add(Json& total, const Json& figure) {
  total = (total.is_null() ? 0 : total.get<std::uint64_t>()) + figure.get<std::uint64_t>();
}

void raise(Json& most, const Json& figure) {
  if (most.is_null() || most < figure) most = figure;
}

// A promise held for the fleet if it was judged in some vehicle, and broken in none.
void add_verdicts(Json& fleet, const Json& run) {
  for (const auto& [name, promise] : run.at("promises").items()) {
    Json& verdict = fleet["promises"][name]["verdict"];
    if (verdict != "broken" && (verdict != "held" || promise.at("verdict") == "broken"))
      verdict = promise.at("verdict");
  }
  fleet["version"] = run.at("version");
  for (const Json& input : run.at("inputs")) {
    if (std::ranges::count(fleet["inputs"], input) == 0) fleet["inputs"].push_back(input);
  }
}

// Of a vehicle that has no result. Each promise that it broke counts as one violation.
void add_failure(Json& fleet, const std::string& vehicle, const std::string& verdict) {
  fleet["failed_without_result"][vehicle] = verdict;
  for (const std::string& promise : broken_in(verdict)) {
    fleet["promises"][promise]["verdict"] = "broken";
    add(fleet["violations"], 1);
  }
}

void add_lag(Json& fleet, Json& row, const Json& counters) {
  if (!counters.contains("lag_max_us")) return;
  row["worst_lag_us"] = counters["lag_max_us"];
  raise(fleet["worst_lag_us"], row["worst_lag_us"]);
  add(fleet["lagging"], row["worst_lag_us"] > std::chrono::microseconds(kMostLag).count() ? 1 : 0);
}

double lag_ms(const Json& run) { return run.value("worst_lag_us", 0.0) / 1000; }

void print_skew(const Json& lockstep) {
  const std::vector<std::string> fallen = lockstep["out_of_step"];
  fmt::print("In lockstep, the vehicles were at most {:.3f} ms apart{}.\n",
             lockstep["worst_skew_us"].get<double>() / 1000,
             fallen.empty() ? "" : fmt::format(", but for the holding of {}", fmt::join(fallen, ", ")));
}

void print_lag(const Json& fleet) {
  if (!fleet.contains("worst_lag_us")) return;
  const Json& worst = *std::ranges::max_element(fleet["runs"], {}, lag_ms);
  fmt::print("Lag behind the wall clock: at worst {:.1f} ms, in {}, and {:.1f} ms at the 99th percentile.\n",
             lag_ms(worst), worst["folder"].get<std::string>(),
             fleet["counters"].value("lag_p99_us", 0.0) / 1000);
  if (fleet["lagging"] == 0) return;
  fmt::print(
      "The fleet could not keep up with real time: {} of its vehicles fell over {} ms behind. That changes "
      "no history or verdict.\n",
      fleet["lagging"].dump(), kMostLag.count());
}

std::string percent(const Json& share) {
  return fmt::format("{:.1f}%", std::floor(1000 * share.get<double>()) / 10);
}

// Each vehicle that has the figure counts alike, so that one without messages is not overlooked.
void add_mean(Json& fleet, const shard::Merged& merged, const char* key) {
  double sum = 0;
  int count = 0;
  for (const auto& [item, run] : merged.results) {
    sum += run.value(key, 0.0);
    count += run.contains(key) ? 1 : 0;
  }
  if (count != 0) fleet[key] = sum / count;
}

Json summarize(const shard::Merged& merged) {
  Json fleet{{"vehicles", merged.job.items},      {"missing", merged.missing},
             {"program_failures", Json::array()}, {"programs_not_started", Json::array()},
             {"promises", Json::object()},        {"version", ""},
             {"inputs", Json::array()},           {"runs", Json::array()}};
  int finished = 0;
  for (const char* key : {"simulated_s", "longest_simulated_s", "wall_s"}) fleet[key] = 0;
  for (const char* key : kCounts) fleet[key] = 0;
  for (bool first = true; const auto& [item, run] : merged.results) {
    Json row{{"folder", folder_name(item)}};
    for (const char* key : {"vehicle", "seed", "simulated_s", "wall_s", "max_removal_us", "max_latency_us",
                            "share_judged", "replay"}) {
      row[key] = run.value(key, Json());
    }
    for (const char* key : kCounts) {
      row[key] = run.at(key);
      add(fleet[key], run.at(key));
    }
    for (const char* key : {"wall_s", "max_removal_us"}) raise(fleet[key], run.at(key));
    raise(fleet["longest_simulated_s"], run.at("simulated_s"));
    if (std::exchange(first, false) || run.at("simulated_s") < fleet["simulated_s"]) {
      fleet["simulated_s"] = run.at("simulated_s");
    }
    for (const auto& [name, worst] : row["max_latency_us"].items())
      raise(fleet["max_latency_us"][name], worst);
    for (const auto& [name, count] : run.at("counters").items()) {
      (name.ends_with("_us") ? raise : add)(fleet["counters"][name], count);
    }
    finished += run.at("counters").contains("interrupted") ? 0 : 1;
    add_verdicts(fleet, run);
    add_lag(fleet, row, run.at("counters"));
    row["program_failures"] = run.at("program_failures").size();
    for (Json failure : run.at("program_failures")) {
      failure["folder"] = row["folder"];
      fleet["program_failures"].push_back(failure);
    }
    for (const Json& node : run.value("/programs/not_started"_json_pointer, Json::array()))
      fleet["programs_not_started"].push_back({{"folder", row["folder"]}, {"node", node}});
    fleet["runs"].push_back(row);
  }
  fleet["finished"] = finished;
  fleet["share_judged"] = fleet["judged"].get<double>() / std::max(fleet["submitted"].get<double>(), 1.0);
  for (const char* key : {"share_flown", "share_judged_since_resume"}) add_mean(fleet, merged, key);
  return fleet;
}

std::string span_of_times(const Json& fleet) {
  const std::string shortest = fmt::format("{:.3f}", fleet["simulated_s"].get<double>());
  const std::string longest = fmt::format("{:.3f}", fleet["longest_simulated_s"].get<double>());
  return shortest == longest ? shortest : shortest + " to " + longest;
}

void print_rows(const Json& runs, bool paced) {
  constexpr std::string_view kRow = "{:<13} {:>10} {:>10} {:>10} {:>8} {:>6} {:>12} {:>7}{}  {}\n";
  fmt::print(kRow, "vehicle", "seed", "submitted", "accepted", "refused", "late", "removal, us", "judged",
             paced ? "  worst lag, ms" : "", "promises");
  for (const Json& run : runs) {
    const bool held = run["violations"] == 0;
    if (held && run["program_failures"] == 0 && runs.size() > kMostRows) continue;
    fmt::print(kRow, run["folder"].get<std::string>(), run["seed"].dump(), run["submitted"].dump(),
               run["accepted"].dump(), run["refused"].dump(), run["late"].dump(),
               run["max_removal_us"].dump(), percent(run["share_judged"]),
               paced ? fmt::format("{:15.1f}", lag_ms(run)) : "",
               held ? "none broken" : "BROKEN: " + run["replay"].get<std::string>());
  }
}

void write_junit(const shard::Merged& merged, const Json& fleet, const junit::Gate& gate,
                 const std::filesystem::path& file) {
  std::vector<junit::Suite> suites;
  for (const auto& [item, run] : merged.results)
    suites.emplace_back(junit::suite_of_run(folder_name(item), run)).class_name += '.' + folder_name(item);
  if (gate.least_judged) gate.add_to(suites.emplace_back(junit::empty_suite("fleet", fleet)), fleet);
  for (const std::string& name : merged.missing) {
    if (std::ranges::count(suites, name, &junit::Suite::name) == 0)
      suites.push_back(junit::unfinished_suite(name));
  }
  junit::write(file, suites);
}

}  // namespace

std::string sort_of(const Json& summary) {
  const Json& inputs = summary.at("inputs");
  if (std::ranges::none_of(inputs, [](const Json& input) { return input.at("role") == "program"; }))
    return "";
  std::string sort;
  for (const Json& input : inputs) sort += input.at("sha256").get<std::string>() + ' ';
  for (const char* key : {"violations", "refused", "unknown", "late", "group_restarts", "exclusions"})
    sort += summary.at(key) != 0 ? key : "-";
  sort += summary.at("views") > 1 ? "views" : "-";
  const Json reached = summary.value("reached", Json::object());
  for (const auto& mark : reached.items()) sort += Json(mark.key()).dump();
  return summary.at("program_failures").empty() ? sort : sort + "failed";
}

std::uint64_t report(const shard::Merged& merged, const std::filesystem::path& folder,
                     const std::filesystem::path& junit, const junit::Gate& gate,
                     std::optional<double> wall_s, const Verdicts& failed_without_result,
                     const std::set<std::string>& uncompared, const Json& lockstep) {
  Json fleet = summarize(merged);
  std::set<std::string> sorts;
  for (const auto& [item, run] : merged.results) sorts.insert(sort_of(run));
  fleet["compared_if_pooled"] = std::ranges::count_if(
      sorts, [&](const std::string& sort) { return !sort.empty() && !uncompared.contains(sort); });
  if (wall_s) fleet["wall_s"] = *wall_s;
  if (!lockstep.is_null()) fleet.update(lockstep);
  for (const auto& [name, verdict] : failed_without_result) add_failure(fleet, name, verdict);
  if (!folder.empty()) vehicle::write_text(folder / "summary.json", fleet.dump(2) + '\n');
  if (!junit.empty()) write_junit(merged, fleet, gate, junit);

  print_rows(fleet["runs"], fleet.contains("worst_lag_us"));
  fmt::print("\n{} of {} vehicles, {} s of bus time each, in {:.3f} s.\n", fleet["finished"].get<int>(),
             merged.job.items, span_of_times(fleet), fleet["wall_s"].get<double>());
  print_lag(fleet);
  if (!lockstep.is_null()) print_skew(lockstep);
  std::vector<std::string> unjudged;
  for (const auto& [name, promise] : fleet["promises"].items()) {
    if (promise["verdict"] == "not judged") unjudged.push_back(name);
  }
  fmt::print("Deadlines were judged for {} of the messages.\n", percent(fleet["share_judged"]));
  if (!unjudged.empty()) fmt::print("Not judged in any vehicle: {}.\n", fmt::join(unjudged, ", "));
  for (const Json& program : fleet["programs_not_started"]) {
    fmt::print("Not judged: {}: the program of {}, which never started.\n",
               program["folder"].get<std::string>(), program["node"].get<std::string>());
  }
  if (fleet.contains("/counters/programs_unheard"_json_pointer))
    fmt::print("Not judged: how {} of the programs ended.\n", fleet["counters"]["programs_unheard"].dump());
  const auto violations = fleet["violations"].get<std::uint64_t>();
  if (violations > 0) {
    fmt::print("A promise was broken.\n");
  } else if (merged.missing.empty()) {
    fmt::print("No promise was broken.\n");
  }
  for (const Json& failure : fleet["program_failures"]) {
    fmt::print("PROGRAM FAILED: {}: {}\n", failure["folder"].get<std::string>(),
               failure["text"].get<std::string>());
  }
  for (const auto& [name, verdict] : failed_without_result)
    fmt::print("FAILED before it ended with no result: {}: {}\n", name, verdict);
  if (wall_s && !merged.missing.empty())
    fmt::print("INCOMPLETE: {} did not finish\n", fmt::join(merged.missing, ", "));
  return violations + fleet["program_failures"].size() + failed_without_result.size() +
         (gate.passes(fleet) ? 0 : 1);
}

}  // namespace kestrel::fleet
