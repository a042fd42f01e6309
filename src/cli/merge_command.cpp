#include <fmt/format.h>

#include "campaign/report.hpp"
#include "cli/command.hpp"
#include "cli/outputs.hpp"
#include "fleet/earlier_fleet.hpp"
#include "fleet/pooled/papers.hpp"
#include "fleet/roll.hpp"
#include "junit/junit.hpp"
#include "os/output.hpp"
#include "shard/working_copy.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::cli {
namespace {

campaign::Spec spec_of(const shard::Merged& merged) {
  try {
    shard::Json plan = merged.job.plan;
    const shard::Json usual = campaign::Spec{};
    for (const char* key : {"provoke", "around", "no_branch"})
      plan.emplace(key, usual.at(key));  // new in 0.8
    return plan;
  } catch (const shard::Json::exception&) {
    throw vehicle::InputError("these shards are damaged, or from another release; run them again");
  }
}

std::vector<record::Input> inputs_of(const shard::Merged& merged) {
  std::vector<record::Input> inputs;
  if (merged.job.kind == "fleet") {
    for (const auto& [item, summary] : merged.results)
      std::ranges::move(inputs_in(summary), std::back_inserter(inputs));
    return inputs;
  }
  const campaign::Spec spec = spec_of(merged);
  inputs.push_back({"vehicle", "", spec.vehicle_sha256});
  for (const auto& [file, sha256] : spec.program_sha256) inputs.push_back({"program", file, sha256});
  return inputs;
}

// A folder's verdict must stay that of the runs in it.
void require_no_other_job(const std::filesystem::path& out, const shard::Job& job) {
  if (!shard::is_claimed(out)) return;
  if (shard::ledgers_in(out).empty() ? fleet::items_in(out).empty() && !fleet::pooled::is_on_pool(out)
                                     : shard::merge({&out, 1}).job == job)
    return;
  throw vehicle::InputError(
      fmt::format("{} holds another fleet or campaign; choose another --out", out.string()));
}

fleet::Verdicts failed_without_result(const std::vector<std::filesystem::path>& folders,
                                      const shard::Merged& merged) {
  fleet::Verdicts failed;
  for (const std::filesystem::path& folder : folders) {
    for (const std::uint64_t item : fleet::items_in(folder)) {
      if (merged.results.contains(item)) continue;
      const fleet::Line line = fleet::judged_line(item, folder / fleet::folder_name(item));
      if (line.failed()) failed[fleet::folder_name(item)] = line.verdict();
    }
  }
  return failed;
}

class MergeCommand : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"DIR", &folders_, "Folders written by `campaign --shard` or `fleet --shard`", kRequired},
            {"--out", &out_, "Where the report goes (default: the first DIR)"},
            {"--examples", &options_.examples, "Failures of a campaign to save for each check that failed"},
            {"--no-shrink", &options_.as_drawn, "Save those failures as they were drawn"},
            {"--send", &shard::copy_settings().sent, "As for the campaign, whose failures are flown again"},
            baseline_argument(baseline_),
            min_judged_argument(options_.gate.least_judged),
            {"--junit", &options_.junit, "Also write the results to this file as JUnit XML"},
            {"--junit-programs", &options_.programs_junit,
             "Likewise, but only the failures of a campaign's programs"}};
  }

  int run() override {
    os::outlive_output();
    options_.gate.validate();
    const std::vector<std::filesystem::path> folders(folders_.begin(), folders_.end());
    const shard::Merged merged = shard::merge(folders);
    for (const std::string& line : merged.damaged)
      fmt::print(stderr, "kestrel: {}: skipped this line, which is damaged\n", line);
    const std::vector<record::Input> inputs = inputs_of(merged);
    require_harmless_later("--junit", options_.junit, inputs);
    require_harmless_later("--junit-programs", options_.programs_junit, inputs);
    if (merged.job.kind == "fleet" && !options_.programs_junit.empty())
      throw vehicle::InputError("--junit-programs is for campaigns");
    if (merged.job.kind == "fleet" && !baseline_.empty())
      throw vehicle::InputError("--baseline is for campaigns");
    if (!baseline_.empty()) options_.baseline.emplace(baseline_, spec_of(merged));
    if (out_.empty()) {
      out_ = folders[0];
    } else {
      require_no_other_job(out_, merged.job);
      shard::claim_folder(out_);
    }
    if (!options_.junit.empty()) junit::prepare(options_.junit);
    if (!options_.programs_junit.empty()) junit::prepare(options_.programs_junit);
    const bool broken = merged.job.kind == "fleet"
                            ? fleet::report(merged, out_, options_.junit, options_.gate, {},
                                            failed_without_result(folders, merged)) != 0
                            : !campaign::report(campaign::Suite(spec_of(merged)), merged, out_, options_);
    if (!merged.missing.empty())
      fmt::print("INCOMPLETE: missing shard {}\n", fmt::join(merged.missing, ", "));
    if (broken) return kExitBroken;
    return merged.missing.empty() ? kExitOk : kExitBadInput;
  }

 private:
  std::vector<std::string> folders_;
  std::filesystem::path out_;
  std::filesystem::path baseline_;
  campaign::ReportOptions options_;
};

const bool kMergeListed =
    list<MergeCommand>("merge", "Report on the shards of a campaign or a fleet, naming any that is missing",
                       "kestrel merge runs/from-host-1 runs/from-host-2 --out runs/all");

}  // namespace
}  // namespace kestrel::cli
