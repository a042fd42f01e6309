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

namespace {

// `locate` gives the programs as this machine finds them.
FleetKinds kinds_in(const pool::Job& job,
                    const std::function<vehicle::Programs(vehicle::Programs)>& locate = std::identity()) {
  FleetKinds kinds;
  for (const pool::Json& plan : job.plan.at("kinds")) {
    FleetKind& kind = kinds[plan.at("item").get<int>()];
    kind.given = plan.at("given");
    if (plan.contains("keep_s")) kind.given.keep_s = plan.at("keep_s").get<double>();
    kind.job.vehicle = vehicle::parse_vehicle(plan.at("vehicle").get<std::string>());
    const vehicle::Programs programs = programs_in(kind.job.vehicle);
    set_programs(kind.job.vehicle, locate(programs));
    kind.job.scenario = vehicle::parse_scenario(plan.at("scenario").get<std::string>(), kind.job.vehicle,
                                                "the job's scenario");
    kind.job.protocol = kind.given.protocol;
    kind.job.eager = kind.given.eager;
    kind.job.every_bit = kind.given.every_bit;
    kind.options = kind.given.options(kind.job, {provenance::version(), inputs_in(plan.at("provenance"))});
    kind.options.home = {job.plan.value("folder", ""), programs};
  }
  return kinds;
}

fleet::Member pooled_member(const pool::Job& job, const FleetKinds& kinds, std::uint64_t item) {
  fleet::Member member = member_of(kinds, static_cast<int>(item));
  member.compared = Nanos{job.plan.at("compared_ns").get<std::int64_t>()};
  return member;
}

// Of each vehicle file that names programs.
pool::Trace rehearsal_flight(const FleetKinds& kinds, const std::filesystem::path& scratch) {
  pool::Trace all;
  std::set<std::string> flown;
  for (const auto& [item, kind] : kinds) {
    if (programs_in(kind.job.vehicle).empty() || !flown.insert(kind.given.vehicle).second) continue;
    fleet::Member member{kind.job, kind.options, kNever};
    member.job.scenario = {};
    member.job.scenario.duration = std::min(kind.job.scenario.duration, pool::kLongestRehearsal);
    const pool::Trace one = fleet::pooled::TracingFlight(member, {}, {}, scratch).wait();
    all.history += one.history;
    for (const std::string& failure : one.failures) all.add_failure(failure, one.words);
  }
  return all;
}

}  // namespace

fleet::Member member_of(const FleetKinds& kinds, int item) {
  const FleetKind& kind = kinds.at(kinds.contains(item) ? item : kEveryOther);
  fleet::Member member{kind.job, kind.options};
  member.job.scenario.seed = (member.job.scenario.seed + item) & INT64_MAX;
  member.options.began = link::WallClock::now();
  if (member.options.home) member.options.home->folder /= fleet::folder_name(item);
  return member;
}

pool::Job pool_job_of(const FleetKinds& kinds, std::span<const std::string> send, Nanos compared,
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
                                 {"start", pool::Json::array()}});
    if (kind.given.keep_s) job.plan["kinds"].back()["keep_s"] = *kind.given.keep_s;
  }
  job.plan["compared_ns"] = compared.count();
  if (programs.empty()) return job;
  pool::add_files(job, programs, send, [&] {
    for (pool::Json& plan : job.plan["kinds"])
      plan["start"] = campaign::nodes_in(campaign::start_programs(kinds.at(plan.at("item")).job, scratch));
    job.rehearsal = pool::rehearse([&] { return desk_with(scratch).rehearse(job); });
  });
  return job;
}

fleet::pooled::Desk desk_with(const std::filesystem::path& scratch) {
  return {[](const pool::Job& job, std::uint64_t item) { return pooled_member(job, kinds_in(job), item); },
          [=](const pool::Job& job) { return rehearsal_flight(kinds_in(job), scratch); }};
}

pool::Perform prepare_fleet(const pool::Job& job, const pool::Workplace& place) {
  const FleetKinds kinds = kinds_in(job, std::bind_front(pool::programs_at, place, job));
  std::map<int, std::function<void()>> starts;
  for (const pool::Json& plan : job.plan.at("kinds")) {
    const int item = plan.at("item");
    const auto start = [flown = kinds.at(item).job, place] {
      return campaign::start_programs(flown, place.scratch);
    };
    campaign::require_submitters_start(start(), plan.at("start"));
    starts[item] = start;
  }
  pool::reproduce(job.rehearsal, [&] { return rehearsal_flight(kinds, place.scratch); });
  const fleet::pooled::Stamps resumed = job.plan.at("resumed");
  // It waits out any outage, as its worker does, which ends it if the job ends.
  const auto connection = std::make_shared<pool::Connection>(
      place.settings, pool::make_credentials(place.settings), pool::Clock::duration::max());
  if (job.plan.contains(pool::kAgain)) {
    const fleet::pooled::Retrace wanted = job.plan[pool::kAgain].at("run");
    return [=](const pool::Task&) {
      return fleet::pooled::retrace(*connection, place, pooled_member(job, kinds, wanted.item), wanted);
    };
  }
  return [=](const pool::Task& task) {
    const int item = static_cast<int>(task.item);
    return fleet::pooled::fly_copy(*connection, place, task, pooled_member(job, kinds, task.item),
                                   resumed.contains(task.item) ? resumed.at(task.item) : "",
                                   starts.at(starts.contains(item) ? item : kEveryOther));
  };
}

}  // namespace kestrel::cli
