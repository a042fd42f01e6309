// Reports on any set of a campaign's shards.
#pragma once

#include <filesystem>

#include "campaign/baseline.hpp"
#include "campaign/example.hpp"
#include "campaign/workforce.hpp"
#include "junit/gate.hpp"

namespace kestrel::campaign {

struct ReportOptions {
  Workforce workforce;
  int examples = 2;                      // failures saved for each check that failed
  bool as_drawn = false;                 // save them without shrinking
  std::filesystem::path junit;           // to write, if any
  std::filesystem::path programs_junit;  // likewise, with only what says whether the programs passed
  junit::Gate gate;
  std::optional<Baseline> baseline;

  // A check's examples are its failures of the lowest rank, and among equals the earliest.
  using Rank = std::pair<bool, Column>;
  [[nodiscard]] Rank rank_of(const Suite& suite, const Failure& failure) const;
};

// A line that says which runs there was time for.
std::string time_up_text(const Suite& suite, const Tally& tally);

// Prints the report, and writes FOLDER/summary.json and the examples under FOLDER/failures.
// Returns whether it passed. The same results give the same report, however they were shared out.
bool report(const Suite& suite, const shard::Merged& merged, const std::filesystem::path& folder,
            const ReportOptions& options);

}  // namespace kestrel::campaign
