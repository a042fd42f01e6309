#include <fmt/format.h>

#include <charconv>

#include "cli/fleet_on_pool.hpp"
#include "cli/pool_arguments.hpp"
#include "fleet/pooled/chartering.hpp"
#include "fleet/pooled/resume.hpp"
#include "fleet/pooled/submit.hpp"
#include "os/output.hpp"
#include "provenance/provenance.hpp"
#include "record/chunk_file.hpp"
#include "sim/admission.hpp"
#include "sim/footprint.hpp"
#include "store/earlier_runs.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::cli {
namespace {

constexpr int kMostVehicles = 1'000'000;
constexpr int kMostAtOnce = 512;

class FleetCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    std::vector<Argument> all = given_.common();
    given_.add_node_arguments(all);
    all.insert(
        all.end(),
        {{"--vehicles", &vehicles_, "How many; vehicle I runs with the seed plus I - 1", kRequired},
         {"--vehicle-file", &vehicle_files_, "I=FILE gives vehicle I its own vehicle file"},
         {"--scenario-file", &scenario_files_, "I=FILE gives vehicle I its own scenario"},
         {"--at-once", &at_once_, "The most that run at the same time"},
         {"--lockstep", &lockstep_ms_, "Let no vehicle's time get more than so many ms ahead of another's"},
         pool_.flag(),
         pool_.send_argument(),
         pool_.wait_argument(),
         {"--compare", &compare_s_,
          "With --pool: seconds of a few vehicles that this machine flies too, to compare (default 300)"},
         {"--standby", &standby_,
          "With --pool and --realtime: keep a second copy of each vehicle ready on another machine"},
         {"--shard", &shard_, "I/N runs only every Nth vehicle, and skips those it has finished before"}});
    return all;
  }

  int run() override {
    os::outlive_output();
    fleet::Spec spec;
    spec.began = link::WallClock::now();
    if (vehicles_ < 1 || vehicles_ > kMostVehicles || at_once_ < 1 || at_once_ > kMostAtOnce) {
      throw vehicle::InputError(fmt::format("--vehicles must be from 1 to {}, and --at-once from 1 to {}",
                                            kMostVehicles, kMostAtOnce));
    }
    if (shard_) spec.shard = shard::parse_shard(*shard_);
    if (lockstep_ms_) spec.lockstep = lockstep_window();
    if (standby_ && !(pool_.wanted && given_.realtime))
      throw vehicle::InputError("--standby needs --pool and --realtime");
    if (compare_s_ && !pool_.wanted) throw vehicle::InputError("--compare needs --pool");
    const Nanos compared = time_argument(compare_s_.value_or(300), "--compare", 1);
    const std::shared_ptr<pool::Client> client = pool_.connect(spec.shard.value_or(shard::Shard{}));
    if (client) spec.shard.reset();
    spec.resume = given_.resume;
    spec.folder = given_.out;
    spec.junit = given_.junit;
    spec.gate = given_.gate;
    spec.vehicles = vehicles_;
    spec.at_once = at_once_;
    spec.pinned = !given_.in_process && !given_.any_core;
    spec.paced = given_.realtime;
    if (!client) return fleet::run(with_inputs(spec));
    const fleet::pooled::Desk desk = desk_with(given_.out);
    bool has_job = false;
    try {
      return fleet::pooled::run(with_inputs(spec), client, standby_, desk, [&] {
        pool::Job job = pool_job_of(kinds_, pool_.send, compared, given_.out);
        has_job = true;
        return job;
      });
    } catch (const vehicle::InputError& error) {
      if (has_job || !fleet::pooled::is_flying_for_this_command(spec.folder, client->connection())) throw;
      return fleet::pooled::follow(spec, client, desk, error.what());
    }
  }

 private:
  using Kind = FleetKind;

  [[nodiscard]] Nanos lockstep_window() const {
    constexpr double kLeastMs = 0.1;
    constexpr double kMostMs = 1e6;
    const double window_ms = lockstep_ms_.value();
    if (!(window_ms >= kLeastMs && window_ms <= kMostMs))
      throw vehicle::InputError(fmt::format("--lockstep must be from {} to {:.0f} ms", kLeastMs, kMostMs));
    if (pool_.wanted || shard_ || vehicles_ > at_once_) {
      throw vehicle::InputError(
          "--lockstep runs all vehicles at once on this machine, so it takes no --pool or --shard, and no "
          "more --vehicles than --at-once");
    }
    return std::chrono::round<Nanos>(Seconds(window_ms / 1000));
  }

  // Each vehicle's last part has ended at a time of its own, so their power returns at the latest of those.
  void align_restarts() {
    if (!resumed_.empty() && std::ssize(resumed_) != vehicles_)
      throw vehicle::InputError(
          "--lockstep cannot start new vehicles at time 0 beside those that it resumes");
    for (const int item : resumed_)
      restart_ = std::max(restart_, record::Reader(folder_of(item)).resume_point().restart);
  }

  fleet::Spec with_inputs(fleet::Spec spec) {
    kinds_.emplace(kEveryOther, Kind{given_, {}});
    override_files(vehicle_files_, &RunArguments::vehicle);
    override_files(scenario_files_, &RunArguments::scenario);
    for (auto& [item, kind] : kinds_) {
      kind.job = kind.given.job();
      kind.options = kind.given.options(kind.job);  // so bad input is refused once, before anything starts
      deploy::deploy(kind.job.vehicle, kind.job.protocol);
      kind.options.resume = false;  // until a vehicle is found to have a run
      sim::admit(kind.job, kind.options);
      warn_if_infeasible(kind.job);
      std::multiset<std::string> programs;  // not their paths, which vary by machine
      for (const record::Input& program : provenance::programs_of(kind.job.vehicle))
        programs.insert(program.sha256);
      spec.has_programs |= !programs.empty();
      spec.identity.push_back({item, vehicle::to_toml(kind.job.vehicle),
                               vehicle::to_toml(kind.job.scenario, kind.job.vehicle), kind.job.protocol,
                               programs, given_.realtime, given_.stall_limit_s});
    }
    const Kind& usual = kinds_.at(kEveryOther);
    const int shards = spec.shard ? static_cast<int>(spec.shard->count) : 1;
    sim::warn_if_too_large(usual.job, usual.options.keep, (vehicles_ - 1) / shards + 1,
                           std::popcount(usual.job.vehicle.computers()), given_.out);
    if (given_.resume) carry_over_each(spec.shard);
    if (spec.lockstep) align_restarts();
    spec.member = [this](int item) { return member(item); };
    return spec;
  }

  void override_files(const std::vector<std::string>& words, std::filesystem::path RunArguments::*file) {
    for (const std::string& word : words) {
      int number = 0;
      const char* rest = std::from_chars(word.data(), word.data() + word.size(), number).ptr;
      if (*rest != '=' || number < 1 || number > vehicles_) {
        throw vehicle::InputError(fmt::format("'{}' is not I=FILE with I from 1 to {}", word, vehicles_));
      }
      kinds_.try_emplace(number - 1, Kind{given_, {}}).first->second.given.*file = rest + 1;
    }
  }

  // Each vehicle's file is matched to its own record. One that never started has none, and starts now.
  void carry_over_each(const std::optional<shard::Shard>& shard) {
    for (const auto& [found, folder] : fleet::pooled::runs_to_resume(given_.out)) {
      const int item = static_cast<int>(found);
      if (std::cmp_greater_equal(found, vehicles_) || (shard && !shard->has(found)) ||
          !store::holds_run(folder))
        continue;
      resumed_.insert(item);
      if (!record::has_begun(folder / record::kRecordFile)) {
        sim::refuse_resume(folder,
                           "it has disks but no record; restore that, or move the folder away "
                           "to start this vehicle afresh");
      }
      const record::RunInfo info = record::Reader(folder).info();
      if (info.vehicle == kind_of(item).job.vehicle && info.age == kind_of(item).job.scenario.age) continue;
      Kind kind{kind_of(item).given, {}};
      kind.given.out = folder;
      kind.job = kind.given.job();
      kind.options = kind.given.options(kind.job);
      deploy::deploy(kind.job.vehicle, kind.job.protocol);
      kinds_.insert_or_assign(item, std::move(kind));
    }
  }

  [[nodiscard]] std::filesystem::path folder_of(int item) const {
    return given_.out / fleet::folder_name(item);
  }
  [[nodiscard]] const Kind& kind_of(int item) const {
    return kinds_.at(kinds_.contains(item) ? item : kEveryOther);
  }

  [[nodiscard]] fleet::Member member(int item) const {
    fleet::Member member = member_of(kinds_, item);
    member.options.folder = folder_of(item);
    member.options.resume = resumed_.contains(item);
    member.options.earliest_restart = restart_;
    return member;
  }

  RunArguments given_;
  int vehicles_ = 0;
  int at_once_ = 256;
  std::vector<std::string> vehicle_files_;
  std::vector<std::string> scenario_files_;
  std::optional<std::string> shard_;
  std::optional<double> lockstep_ms_;
  Nanos restart_{};
  PoolArguments pool_;
  std::optional<double> compare_s_;
  // A standby spares a vehicle the replay after its machine fails. It is off because it takes twice the
  // cores. Turn it on for long paced flights. See journal/pool.md.
  bool standby_ = false;
  FleetKinds kinds_;
  std::set<int> resumed_;
};

const bool kFleetListed = list<FleetCommand>(
    "fleet", "Run many vehicles at once, each with its own seed and processes",
    "kestrel fleet vehicles/kestrel-9.toml scenarios/mission.toml --vehicles 20 --out runs/fleet");

}  // namespace
}  // namespace kestrel::cli
