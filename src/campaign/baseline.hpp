// Compares a campaign with an earlier one, so that a nightly job's reader sees first what has changed.
#pragma once

#include <filesystem>

#include "campaign/suite.hpp"

namespace kestrel::campaign {

// A folder's last summary has this name while the next campaign there is unfinished.
inline constexpr const char* kEarlierSummary = "earlier-summary.json";

// "3 7-9 12", for rising numbers.
std::string as_ranges(const std::vector<std::uint64_t>& numbers);
// To fit on a line.
std::string abridged(const std::string& ranges);

class Baseline {
 public:
  // From a campaign's folder or its summary.json, for a campaign of that spec. Throws InputError.
  Baseline(const std::filesystem::path& path, const Spec& spec);

  // The check failed in no run of the baseline, or this same run passed it there.
  [[nodiscard]] bool is_new(const std::string& check, std::uint64_t number) const;
  // The `baseline` of summary.json.
  [[nodiscard]] Json compare(const Suite& suite, const Tally& tally) const;

 private:
  RunSet runs_;                           // the numbers of those that it drew as this campaign does
  std::map<std::string, RunSet> failed_;  // the runs' numbers, by check
  std::set<std::string> marks_;           // that those aimed at, and reached
};

std::string comparison_text(const Json& comparison, std::string_view unit);

}  // namespace kestrel::campaign
