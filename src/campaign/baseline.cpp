#include "campaign/baseline.hpp"

#include <fmt/format.h>

#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::campaign {
namespace {

// What decides a seed's run, apart from the programs and Kestrel itself, which are what is being compared.
Json draw_of(const Json& plan) {
  Json draw = Spec{};  // for what an earlier release lacked
  draw.update(plan);
  for (const char* key : {"first_seed", "seeds", "vehicle_dir", "vehicle_sha256", "scenario_sha256",
                          "program_sha256", "no_branch"})
    draw.erase(key);
  return draw;
}

Json as_ranges_by_check(const std::map<std::string, std::vector<std::uint64_t>>& runs) {
  Json ranges = Json::object();
  for (const auto& [check, numbers] : runs) ranges[check] = as_ranges(numbers);
  return ranges;
}

}  // namespace

std::string as_ranges(const std::vector<std::uint64_t>& numbers) {
  RunSet set;
  for (const std::uint64_t number : numbers) set.add(number);
  return set.text();
}

std::string abridged(const std::string& ranges) {
  constexpr std::size_t kWidth = 80;
  return ranges.size() <= kWidth ? ranges : ranges.substr(0, ranges.rfind(' ', kWidth)) + " ...";
}

Baseline::Baseline(const std::filesystem::path& path, const Spec& spec) {
  std::filesystem::path file = is_directory(path) ? path / "summary.json" : path;
  if (const auto earlier = file.parent_path() / kEarlierSummary;
      file.filename() == "summary.json" && !exists(file) && exists(earlier))
    file = earlier;
  try {
    const Json summary = Json::parse(vehicle::read_text(file));
    const Json& plan = summary.at("plan");
    if (draw_of(plan) == draw_of(spec) && summary.at("missing_shards").empty()) {
      const std::uint64_t first = spec.exhaustive ? 0 : plan.at("first_seed").get<std::uint64_t>();
      runs_ = summary.value("finished_seeds", RunSet(first, summary.at("runs")));
    }
    for (const auto& [check, group] : summary.at("failures").items()) {
      for (const Json& column : group) {
        if (column.contains("runs")) failed_[check] += column["runs"];
      }
    }
    const Json marks = summary.value("marks", Json::object());
    for (const auto& [name, mark] : marks.items()) {
      if (mark.is_object() && mark.at("reached") != 0 && runs_.size() != 0) marks_.insert(name);
    }
  } catch (const Json::exception&) {
    throw vehicle::InputError(fmt::format("--baseline: {} is not a campaign's summary", file.string()));
  }
}

bool Baseline::is_new(const std::string& check, std::uint64_t number) const {
  const auto earlier = failed_.find(check);
  return earlier == failed_.end() || (runs_.contains(number) && !earlier->second.contains(number));
}

Json Baseline::compare(const Suite& suite, const Tally& tally) const {
  std::map<std::string, RunSet> failing;
  std::map<std::string, std::vector<std::uint64_t>> added;
  std::set<std::string> new_checks;
  std::set<std::uint64_t> new_runs;
  for (const Failure& failure : tally.failures) {
    const std::uint64_t number = suite.number_of(failure.run);
    failing[failure.group()].add(number);
    if (!is_new(failure.group(), number)) continue;
    added[failure.group()].push_back(number);
    new_runs.insert(number);
    if (!failed_.contains(failure.group())) new_checks.insert(failure.group());
  }
  std::map<std::string, std::vector<std::uint64_t>> cured;
  // A run that was not flown has cured nothing.
  const RunSet same = runs_.common_with(tally.finished.shifted(suite.number_of(0)));
  for (const auto& [check, numbers] : failed_) {
    numbers.common_with(same).for_each([&, check = check](std::uint64_t number) {
      if (!failing[check].contains(number)) cured[check].push_back(number);
    });
  }
  std::set<std::string> lost_marks = marks_;
  for (const auto& [name, mark] : tally.around) {
    if (mark.reached != 0) lost_marks.erase(name);
  }
  Json comparison{{"same_runs", same.size()},
                  {"new_failed_runs", new_runs.size()},
                  {"new_checks", new_checks},
                  {"new", as_ranges_by_check(added)},
                  {"cured", as_ranges_by_check(cured)}};
  if (suite.is_aimed()) comparison["lost_marks"] = lost_marks;
  return comparison;
}

std::string comparison_text(const Json& comparison, std::string_view unit) {
  std::string text =
      fmt::format("{} runs have a failure that is new since the baseline, which had {} of the same runs.\n",
                  comparison["new_failed_runs"].dump(), comparison["same_runs"].dump());
  for (const auto& [check, runs] : comparison["new"].items()) {
    const bool is_new_check = std::ranges::count(comparison["new_checks"], Json(check)) != 0;
    text += fmt::format("  NEW    {}, {}s {}{}\n", check, unit, abridged(runs),
                        is_new_check ? " (this check never failed there)" : "");
  }
  for (const auto& [check, runs] : comparison["cured"].items())
    text += fmt::format("  cured  {}, {}s {}\n", check, unit, abridged(runs));
  for (const std::string name : comparison.value("lost_marks", Json::array()))
    text += fmt::format("  NEW    {:?} is no longer reached\n", name);
  return text;
}

}  // namespace kestrel::campaign
