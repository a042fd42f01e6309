#include <fmt/format.h>

#include "campaign/report.hpp"
#include "cli/command.hpp"
#include "cli/outputs.hpp"
#include "fleet/fleet.hpp"
#include "junit/junit.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::cli {
namespace {

campaign::Spec spec_of(const shard::Merged& merged) {
  try {
    return merged.job.plan;
  } catch (const shard::Json::exception&) {
    throw vehicle::InputError("these shards are damaged, or from another release; run them again");
  }
}

class MergeCommand : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"DIR", &folders_, "Folders written by `campaign --shard` or `fleet --shard`", kRequired},
            {"--out", &out_, "Where the report goes (default: the first DIR)"},
            {"--examples", &options_.examples, "Failures of a campaign to save for each check that failed"},
            {"--no-shrink", &options_.as_drawn, "Save those failures as they were drawn"},
            min_judged_argument(options_.gate.least_judged),
            {"--junit", &options_.junit, "Also write the results to this file as JUnit XML"},
            {"--junit-programs", &options_.programs_junit,
             "Likewise, but only the failures of a campaign's programs"}};
  }

  int run() override {
    options_.gate.validate();
    const std::vector<std::filesystem::path> folders(folders_.begin(), folders_.end());
    const shard::Merged merged = shard::merge(folders);
    for (const std::string& line : merged.damaged)
      fmt::print(stderr, "kestrel: {}: skipped this line, which is damaged\n", line);
    require_harmless("--junit", options_.junit);
    require_harmless("--junit-programs", options_.programs_junit);
    if (merged.job.kind == "fleet" && !options_.programs_junit.empty())
      throw vehicle::InputError("--junit-programs is for campaigns");
    if (out_.empty()) {
      out_ = folders[0];
    } else {
      shard::claim_folder(out_);
    }
    if (!options_.junit.empty()) junit::prepare(options_.junit);
    if (!options_.programs_junit.empty()) junit::prepare(options_.programs_junit);
    const bool broken = merged.job.kind == "fleet"
                            ? fleet::report(merged, out_, options_.junit, options_.gate) != 0
                            : !campaign::report(campaign::Suite(spec_of(merged)), merged, out_, options_);
    if (!merged.missing.empty())
      fmt::print("INCOMPLETE: missing shard {}\n", fmt::join(merged.missing, ", "));
    if (broken) return kExitBroken;
    return merged.missing.empty() ? kExitOk : kExitBadInput;
  }

 private:
  std::vector<std::string> folders_;
  std::filesystem::path out_;
  campaign::ReportOptions options_;
};

const bool kMergeListed =
    list<MergeCommand>("merge", "Report on the shards of a campaign or a fleet, naming any that is missing",
                       "kestrel merge runs/from-host-1 runs/from-host-2 --out runs/all");

}  // namespace
}  // namespace kestrel::cli
