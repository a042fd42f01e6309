#include "cli/fleet_on_pool.hpp"

#include "campaign/workforce.hpp"
#include "cli/outputs.hpp"
#include "fleet/pooled/copy.hpp"
#include "fleet/pooled/papers.hpp"
#include "pool/files.hpp"
#include "provenance/provenance.hpp"
#include "record/run_json.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::cli {

// Those that a sim::Job does not have already.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunArguments, vehicle, scenario, protocol, realtime, eager, every_bit,
                                   stall_limit_s, in_process, transport, any_core)

fleet::Member member_of(const FleetKinds& kinds, int item) {
  const FleetKind& kind = kinds.at(kinds.contains(item) ? item : kEveryOther);
  fleet::Member member{kind.job, kind.options};
  member.job.scenario.seed = (member.job.scenario.seed + item) & INT64_MAX;
  member.options.began = link::WallClock::now();
  if (member.options.home) member.options.home->folder /= fleet::folder_name(item);
  return member;
}

pool::Job pool_job_of(const FleetKinds& kinds, std::span<const std::string> send,
                      const std::filesystem::path& scratch) {
  pool::Job job{kFleetPoolKind, {}};
  vehicle::Programs programs;
  for (const auto& [item, kind] : kinds) {
    const vehicle::Vehicle& vehicle = kind.job.vehicle;
    std::ranges::copy(programs_in(vehicle), std::back_inserter(programs));
    job.plan["kinds"].push_back({{"item", item},
                                 {"given", kind.given},
                                 {"vehicle", to_toml(vehicle)},
                                 {"scenario", to_toml(kind.job.scenario, vehicle)},
                                 {"provenance", record::fields_of(kind.options.provenance)},
                                 {"start", campaign::nodes_in(campaign::start_programs(kind.job, scratch))}});
    if (kind.given.keep_s) job.plan["kinds"].back()["keep_s"] = *kind.given.keep_s;
  }
  if (!programs.empty()) pool::add_files(job, programs, send);
  return job;
}

pool::Perform prepare_fleet(const pool::Job& job, const pool::Workplace& place) {
  FleetKinds kinds;
  std::map<int, std::function<void()>> starts;
  for (const pool::Json& plan : job.plan.at("kinds")) {
    FleetKind& kind = kinds[plan.at("item").get<int>()];
    kind.given = plan.at("given");
    if (plan.contains("keep_s")) kind.given.keep_s = plan.at("keep_s").get<double>();
    kind.job.vehicle = vehicle::parse_vehicle(plan.at("vehicle").get<std::string>());
    const vehicle::Programs programs = programs_in(kind.job.vehicle);
    set_programs(kind.job.vehicle, pool::programs_at(place, job, programs));
    kind.job.scenario = vehicle::parse_scenario(plan.at("scenario").get<std::string>(), kind.job.vehicle,
                                                "the job's scenario");
    kind.job.protocol = kind.given.protocol;
    kind.job.eager = kind.given.eager;
    kind.job.every_bit = kind.given.every_bit;
    kind.options = kind.given.options(kind.job, {provenance::version(), inputs_in(plan.at("provenance"))});
    kind.options.home = {job.plan.at("folder").get<std::string>(), programs};
    const auto start = [flown = kind.job, place] { return campaign::start_programs(flown, place.scratch); };
    campaign::require_submitters_start(start(), plan.at("start"));
    starts[plan.at("item").get<int>()] = start;
  }
  const fleet::pooled::Stamps resumed = job.plan.at("resumed");
  // It waits out any outage, as its worker does, which ends it if the job ends.
  const auto connection = std::make_shared<pool::Connection>(
      place.settings, pool::make_credentials(place.settings), pool::Clock::duration::max());
  return [=](const pool::Task& task) {
    const int item = static_cast<int>(task.item);
    return fleet::pooled::fly_copy(*connection, place, task, member_of(kinds, item),
                                   resumed.contains(task.item) ? resumed.at(task.item) : "",
                                   starts.at(starts.contains(item) ? item : kEveryOther));
  };
}

}  // namespace kestrel::cli
