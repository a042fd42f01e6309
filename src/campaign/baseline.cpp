#include "campaign/baseline.hpp"

#include <fmt/format.h>

#include <sstream>

#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::campaign {
namespace {

// The reverse of as_ranges(), for at most that many.
void add_ranges(const std::string& text, std::uint64_t count, std::set<std::uint64_t>& numbers) {
  std::istringstream words(text);
  for (std::uint64_t first = 0; words >> first;) {
    std::uint64_t last = first;
    if (words.peek() == '-') words.ignore() >> last;
    for (; first <= last && count > 0; --count) numbers.insert(first++);
  }
}

// What decides a seed's run, apart from the programs and Kestrel itself, which are what is being compared.
Json draw_of(const Json& plan) {
  Json draw = Spec{};  // for what an earlier release lacked
  draw.update(plan);
  for (const char* key :
       {"first_seed", "seeds", "vehicle_dir", "vehicle_sha256", "scenario_sha256", "program_sha256"})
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
  std::vector<std::string> ranges;
  for (auto first = numbers.begin(); first != numbers.end();) {
    auto last = first;
    while (last + 1 != numbers.end() && last[1] == *last + 1) ++last;
    ranges.push_back(last == first ? std::to_string(*first) : fmt::format("{}-{}", *first, *last));
    first = last + 1;
  }
  return fmt::to_string(fmt::join(ranges, " "));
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
      first_ = spec.exhaustive ? 0 : plan.at("first_seed").get<std::uint64_t>();
      runs_ = summary.at("runs");
    }
    for (const auto& [check, group] : summary.at("failures").items()) {
      for (const Json& column : group) {
        if (column.contains("runs")) add_ranges(column["runs"], column.at("count"), failed_[check]);
      }
    }
  } catch (const Json::exception&) {
    throw vehicle::InputError(fmt::format("--baseline: {} is not a campaign's summary", file.string()));
  }
}

bool Baseline::is_new(const std::string& check, std::uint64_t number) const {
  const auto earlier = failed_.find(check);
  return earlier == failed_.end() || (number - first_ < runs_ && !earlier->second.contains(number));
}

Json Baseline::compare(const Suite& suite, const Tally& tally) const {
  std::map<std::string, std::set<std::uint64_t>> left = failed_;
  std::map<std::string, std::vector<std::uint64_t>> added;
  std::set<std::string> new_checks;
  std::set<std::uint64_t> new_runs;
  for (const Failure& failure : tally.failures) {
    const std::uint64_t number = suite.number_of(failure.run);
    left[failure.group()].erase(number);
    if (!is_new(failure.group(), number)) continue;
    added[failure.group()].push_back(number);
    new_runs.insert(number);
    if (!failed_.contains(failure.group())) new_checks.insert(failure.group());
  }
  std::map<std::string, std::vector<std::uint64_t>> cured;
  const std::uint64_t from = std::max(first_, suite.number_of(0));
  // A run of a missing shard has cured nothing.
  const std::uint64_t to = tally.runs == suite.size()
                               ? std::max(from, std::min(first_ + runs_, suite.number_of(suite.size())))
                               : from;
  for (const auto& [check, numbers] : left) {
    for (auto number = numbers.lower_bound(from); number != numbers.lower_bound(to); ++number)
      cured[check].push_back(*number);
  }
  return {{"same_runs", to - from},
          {"new_failed_runs", new_runs.size()},
          {"new_checks", new_checks},
          {"new", as_ranges_by_check(added)},
          {"cured", as_ranges_by_check(cured)}};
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
  return text;
}

}  // namespace kestrel::campaign
