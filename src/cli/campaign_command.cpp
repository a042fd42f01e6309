#include <fmt/format.h>

#include <cmath>

#include "campaign/campaign.hpp"
#include "campaign/report.hpp"
#include "cli/command.hpp"
#include "cli/outputs.hpp"
#include "cli/pool_arguments.hpp"
#include "deploy/deployment.hpp"
#include "fleet/earlier_fleet.hpp"
#include "fleet/pooled/papers.hpp"
#include "junit/junit.hpp"
#include "os/output.hpp"
#include "provenance/provenance.hpp"
#include "vehicle/programs.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/shell.hpp"
#include "vehicle/state_table.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::cli {
namespace {

using vehicle::InputError;

constexpr std::uint64_t kMostSeeds = 1'000'000'000;
constexpr std::uint64_t kSeedsIfTimed = 1'000'000;
constexpr int kMostMinutes = 1'000'000;

class CampaignCommand : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {
        {"VEHICLE", &vehicle_,
         "A vehicle file, programs included, for every run; otherwise each seed draws its own"},
        {"SCENARIO", &scenario_, "A scenario for every run, to which the random faults are added"},
        {"--seeds", &seeds_, "How many runs (default 1000, or a million with --minutes)"},
        {"--minutes", &minutes_, "Start no further run after this much wall time"},
        {"--around", &spec_.around,
         "Aim the faults at this mark, at all, at stream:NAME or at frame:KIND. It may be repeated"},
        {"--no-branch", &spec_.no_branch, "With --around: fly each run from its start, and fork no program"},
        {"--seed", &first_seed_, "The first seed (default 1)"},
        {"--duration", &duration_s_,
         "Seconds of each run, filled with faults; otherwise the scenario's, or about 1.5"},
        {"--protocol", &spec_.protocol, "The protocol on trial, judged on what it claims"},
        {"--relentless", &spec_.relentless, "Many more faults, with no time to recover between them"},
        {"--kinds", &kinds_, "Only these kinds of fault, such as crash,pause"},
        for_developers("--provoke", &provoke_),
        {"--no-random-faults", &spec_.no_random_faults, "Only the scenario and --vary, with each seed"},
        {"--vary", &variations_,
         "NAME=LOW..HIGH: each run holds that input of the plant at a value from the range"},
        baseline_argument(baseline_),
        for_developers("--stock", &spec_.stock),
        for_developers("--fd", &spec_.fd),
        for_developers("--cross-link", &spec_.cross_link),
        {"--no-guardian", &spec_.no_guardian, "Every vehicle has guardian = false"},
        {"--no-monitor", &spec_.no_monitor, "Every vehicle has monitor = false"},
        for_developers("--any-recent", &spec_.any_recent),
        {"--within-bound", &within_bound_, "Only faults that stay inside the vehicle's [bound]"},
        {"--proof", &proof_,
         "Only faults that stay inside the vehicle's [proof]; without a vehicle, ones proved at k = 1, f "
         "= 1"},
        {"--exhaustive", &spec_.exhaustive,
         "In place of seeds: every placement of up to two bit faults and a crash over one round"},
        for_developers("--every-pair", &spec_.every_pair),
        {"--shard", &shard_, "I/N: run only this part; `kestrel merge` reports on them all"},
        {"--out", &out_, "Where results go. Running again resumes (default runs/campaign-HASH)"},
        {"--jobs", &options_.workforce.jobs, "Runs at once"},
        pool_.flag(),
        pool_.send_argument(),
        pool_.wait_argument(),
        {"--examples", &options_.examples, "Failures to shrink and save for each check that failed"},
        {"--no-shrink", &options_.as_drawn, "Save those failures as they were drawn"},
        min_judged_argument(options_.gate.least_judged),
        {"--junit", &options_.junit, "Also write the results to this file as JUnit XML"},
        {"--junit-programs", &options_.programs_junit,
         "Likewise, but only the failures of your own programs"}};
  }

  int run() override {
    os::outlive_output();
    complete_plan();
    options_.gate.validate();
    if (options_.workforce.jobs < 1 || options_.workforce.jobs > 256)
      throw InputError("--jobs must be from 1 to 256");
    const shard::Shard shard = shard::parse_shard(shard_);
    if (shard.count > 1 &&
        !(options_.junit.empty() && options_.programs_junit.empty() && !options_.gate.least_judged))
      throw InputError("for shards, give --junit and --min-judged to `kestrel merge`");
    require_harmless("--junit", options_.junit, inputs_);
    require_harmless("--junit-programs", options_.programs_junit, inputs_);
    campaign::Suite suite(spec_);
    // Now, since it may be in the folder that this campaign is about to use.
    if (!baseline_.empty()) options_.baseline.emplace(baseline_, spec_);
    options_.workforce.pool = pool_.connect(shard);
    options_.workforce.send = pool_.send;
    if (out_.empty()) {
      const std::string identity = shard::Json{spec_, shard.count, shard::this_program()}.dump();
      out_ =
          fmt::format("runs/campaign-{:08x}", static_cast<std::uint32_t>(std::hash<std::string>{}(identity)));
    }
    if (!fleet::items_in(out_).empty() || fleet::pooled::is_on_pool(out_))
      throw InputError(fmt::format("{} holds a fleet; choose another --out", out_.string()));
    for (const std::filesystem::path& file : {options_.junit, options_.programs_junit}) {
      if (file.empty()) continue;
      shard::claim_folder(out_);  // the file may lie inside it
      junit::prepare(file);
    }
    fmt::print(stderr, "{}; results in {}\n", suite.description(), out_.string());
    const campaign::Tally tally = campaign::run_shard(suite, shard, out_, options_);
    if (shard.count == 1) {
      const bool passed = campaign::report(suite, shard::merge({&out_, 1}), out_, options_);
      if (options_.workforce.pool) options_.workforce.pool->remove_finished();
      return passed ? kExitOk : kExitBroken;
    }
    if (campaign::has_passed(options_.workforce.deadline))
      fmt::print("{}", campaign::time_up_text(suite, tally));
    fmt::print("Shard {}: {} of {} runs failed. For the report: {}\n", shard.name(), tally.failed_runs,
               tally.runs, vehicle::shell_command({"kestrel", "merge", out_}));
    return tally.failed_runs == 0 ? kExitOk : kExitBroken;
  }

 private:
  void complete_plan() {
    if (spec_.cross_link && (spec_.exhaustive || !vehicle_.empty()))
      throw InputError("--cross-link is for random vehicles; give your own one cross_link_mbit_s");
    if (spec_.every_pair && !spec_.exhaustive) throw InputError("--every-pair needs --exhaustive");
    if (spec_.exhaustive && (spec_.relentless || seeds_ || first_seed_ || duration_s_ || !vehicle_.empty())) {
      throw InputError("--exhaustive has its own vehicle and faults, and takes no seeds or duration");
    }
    if (spec_.exhaustive && (within_bound_ || proof_ || !kinds_.empty()))
      throw InputError("--exhaustive has its own faults, and takes no --kinds, --within-bound or --proof");
    if (spec_.relentless && (within_bound_ || proof_))
      throw InputError("--relentless is beyond the bound, and takes no --within-bound or --proof");
    if ((spec_.no_guardian || spec_.no_monitor || spec_.any_recent) &&
        (spec_.exhaustive || within_bound_ || proof_))
      throw InputError(
          "--no-guardian, --no-monitor and --any-recent take no --exhaustive, --within-bound or --proof");
    if (spec_.no_random_faults &&
        (spec_.relentless || spec_.any_recent || within_bound_ || proof_ || !kinds_.empty()))
      throw InputError(
          "--no-random-faults takes no --kinds, --relentless, --any-recent, --within-bound or --proof");
    if (vehicle_.empty() && (spec_.no_random_faults || !variations_.empty()))
      throw InputError("--no-random-faults and --vary need a vehicle file");
    if (spec_.stock && (!vehicle_.empty() || spec_.exhaustive || proof_))
      throw InputError("--stock draws its own vehicles, and takes no vehicle file, --exhaustive or --proof");
    if (spec_.fd && (!vehicle_.empty() || spec_.exhaustive || proof_ || spec_.stock))
      throw InputError(
          "--fd draws its own vehicles, and takes no vehicle file, --exhaustive, --proof or --stock");
    spec_.provoke = campaign::provocation_named(provoke_);
    if (!provoke_.empty() && (spec_.exhaustive || spec_.relentless || spec_.no_random_faults ||
                              within_bound_ || proof_ || !kinds_.empty()))
      throw InputError(
          "--provoke has its own faults, and takes no --exhaustive, --relentless, --no-random-faults, "
          "--kinds, --within-bound or --proof");
    if (within_bound_) spec_.scope = campaign::Scope::bound;
    if (proof_) spec_.scope = campaign::Scope::proof;
    spec_.kinds = campaign::kinds_named(kinds_);
    if (!spec_.around.empty() && vehicle_.empty()) throw InputError("--around needs a vehicle file");
    if (!spec_.around.empty() &&
        (spec_.relentless || spec_.no_random_faults || spec_.any_recent || !provoke_.empty()))
      throw InputError(
          "--around has its own faults, and takes no --relentless, --no-random-faults, --any-recent or "
          "--provoke");
    if (spec_.no_branch && spec_.around.empty()) throw InputError("--no-branch needs --around");
    if (minutes_) set_deadline(*minutes_);
    spec_.seeds = seeds_.value_or(minutes_ && !spec_.exhaustive ? kSeedsIfTimed : spec_.seeds);
    spec_.first_seed = first_seed_.value_or(spec_.first_seed);
    if (spec_.seeds < 1 || spec_.seeds > kMostSeeds) throw InputError("--seeds must be from 1 to 10^9");
    if (duration_s_) set_duration(*duration_s_, "--duration");
    if (vehicle_.empty()) return;
    const vehicle::PortableVehicle portable = vehicle::load_portable_vehicle(vehicle_);
    const vehicle::Vehicle vehicle = portable.located();
    deploy::require_room(vehicle, spec_.protocol);
    vehicle::require_unmixed_states(vehicle);
    spec_.vehicle = to_toml(portable.vehicle);
    if (vehicle != portable.vehicle) spec_.vehicle_dir = canonical(portable.folder);
    inputs_ = provenance::programs_of(vehicle);
    for (const record::Input& program : inputs_) spec_.program_sha256[program.file] = program.sha256;
    spec_.vehicle_sha256 = inputs_.emplace_back(provenance::input("vehicle", vehicle_)).sha256;
    spec_.variations = campaign::parse_variations(variations_, vehicle);
    spec_.around = campaign::checked_around(spec_.around, vehicle);
    if (scenario_.empty()) return;
    const vehicle::Scenario base = vehicle::load_scenario(scenario_, vehicle);
    if (!duration_s_)
      set_duration(Seconds(base.duration).count(), "the scenario's duration_s, or --duration,");
    spec_.scenario = to_toml(base, vehicle);
    spec_.scenario_sha256 = inputs_.emplace_back(provenance::input("scenario", scenario_)).sha256;
  }

  void set_deadline(double minutes) {
    if (!(minutes > 0 && minutes <= kMostMinutes))
      throw InputError(fmt::format("--minutes must be above 0, and at most {}", kMostMinutes));
    options_.workforce.deadline = std::chrono::steady_clock::now() + Nanos{std::llround(minutes * 60e9)};
  }

  void set_duration(double seconds, std::string_view source) {
    if (seconds < 0.01 || seconds > 3600)
      throw InputError(fmt::format("{} must be from 0.01 to 3600 seconds", source));
    spec_.duration_ns = std::llround(seconds * 1e9);
  }

  campaign::Spec spec_;
  campaign::ReportOptions options_;
  PoolArguments pool_;
  std::filesystem::path vehicle_;
  std::filesystem::path scenario_;
  std::filesystem::path baseline_;
  std::vector<std::string> variations_;
  std::vector<record::Input> inputs_;
  std::optional<std::uint64_t> seeds_;
  std::optional<std::uint64_t> first_seed_;
  std::optional<double> duration_s_;
  std::optional<double> minutes_;
  std::vector<std::string> kinds_;
  std::string provoke_;
  bool within_bound_ = false;
  bool proof_ = false;
  std::string shard_ = "1/1";
  std::filesystem::path out_;
};

const bool kCampaignListed =
    list<CampaignCommand>("campaign", "Run seeded random faults on all cores, and shrink what fails",
                          "kestrel campaign --seeds 20000 --out runs/campaign");

}  // namespace
}  // namespace kestrel::cli
