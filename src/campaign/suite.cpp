#include "campaign/suite.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "campaign/crc_escape.hpp"
#include "campaign/disk_turns.hpp"
#include "campaign/fault_mix.hpp"
#include "campaign/program_trial.hpp"
#include "campaign/vehicle_generator.hpp"
#include "vehicle/revision.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::campaign {
namespace {

constexpr std::uint64_t kFaultDraws = 1;
constexpr double kNoGuardianShare = 0.1;
constexpr double kDisksInTurnShare = 0.15;
constexpr double kCrcEscapeShare = 0.04;
constexpr std::uint64_t kWantedBatches = 20'000;

vehicle::Vehicle generated(std::string_view shape, std::uint64_t seed, std::string_view protocol) {
  vehicle::Random random(seed);
  Recipe recipe = recipe_of(shape, random);
  if (protocol != deploy::kDefaultProtocol) recipe.long_share = 0;
  return generate_vehicle(recipe, std::string(shape), random);
}

constexpr std::uint64_t kLifeDraws = 0x6C69'6665;

// Some vehicles have a pulse line, and some have been resumed after a stream or a node was removed.
void vary_over_its_life(vehicle::Vehicle& vehicle, vehicle::Random random) {
  if (random.chance(0.1)) vehicle.hardware.time_source = vehicle::TimeSource::pulse;
  if (vehicle.streams.empty() || !random.chance(0.1)) return;
  vehicle::Vehicle earlier = vehicle;
  vehicle::Stream gone = random.pick(vehicle.streams);
  gone.name = "gone.stream";
  if (earlier.nodes.size() < kMaxNodes && random.chance(0.5)) {
    gone.sender = static_cast<NodeId>(earlier.nodes.size());
    earlier.nodes.push_back({"gone", "sensor", {}});
  }
  earlier.streams.insert(earlier.streams.begin(), gone);
  vehicle = vehicle::carry_over(earlier, vehicle);
}

}  // namespace

Suite::Suite(Spec spec) : spec_(std::move(spec)) {
  if (spec_.exhaustive) placements_.emplace(spec_.protocol, spec_.every_pair);
  if (!spec_.vehicle.empty()) vehicle_ = vehicle::parse_vehicle(spec_.vehicle);
  deploy::deploy(vehicle_.value_or(generated("nodes-3", 1, spec_.protocol)), spec_.protocol);
  if (placements_) proved_ = is_proved(placements_->job(0));
  if (vehicle_) proved_ = is_proved({*vehicle_, {}, spec_.protocol});
}

sim::Job Suite::job(std::uint64_t run) const {
  if (placements_) return placements_->job(run);
  const std::uint64_t seed = spec_.first_seed + run;
  vehicle::Random random(seed, kFaultDraws);
  sim::Job job;
  job.protocol = spec_.protocol;
  job.vehicle = vehicle_ ? *vehicle_ : generated("random", seed, spec_.protocol);
  const auto duration = spec_.duration_ns != 0 ? std::optional(Nanos{spec_.duration_ns}) : std::nullopt;
  if (random.chance(kNoGuardianShare) && !vehicle_) job.vehicle.hardware.guardian = false;
  if (!vehicle_) vary_over_its_life(job.vehicle, vehicle::Random(seed, kLifeDraws));
  const auto in_turn = random.chance(kDisksInTurnShare)
                           ? disks_in_turn(job.vehicle, spare_capacity(job), duration, random)
                           : std::nullopt;
  job.scenario = in_turn ? *in_turn : random_scenario(job.vehicle, duration, random, spec_.relentless);
  // A rehearsal has generated traffic, so it cannot tell which frames programs will send.
  if (!runs_programs() && random.chance(kCrcEscapeShare)) aim_crc_escape(job, random);
  return job;
}

bool Suite::runs_programs() const { return vehicle_ && has_programs(*vehicle_); }

std::string Suite::name_of(std::uint64_t run) const { return fmt::format("{}-{}", unit(), number_of(run)); }

std::string Suite::description() const {
  if (placements_) return fmt::format("protocol {}, {}", spec_.protocol, placements_->description());
  return fmt::format("protocol {}, {}seeds {} to {} on {}", spec_.protocol,
                     spec_.relentless ? "relentless " : "", spec_.first_seed,
                     spec_.first_seed + spec_.seeds - 1, vehicle_ ? vehicle_->name : "random vehicles");
}

std::uint64_t Suite::batch_size() const {
  return std::clamp<std::uint64_t>(size() / kWantedBatches, 1, 1000);
}

shard::Job Suite::shard_job() const {
  return {"campaign", (size() + batch_size() - 1) / batch_size(), spec_};
}

Tally Suite::run_batch(std::uint64_t batch, const std::filesystem::path& scratch) const {
  Tally tally;
  for (std::uint64_t run = batch * batch_size(); run < std::min(size(), (batch + 1) * batch_size()); ++run) {
    const sim::Job drawn = job(run);
    const bool proved = proved_ ? *proved_ : is_proved(drawn);
    Tally trial = run_trial(drawn, scratch);
    trial.proved_runs = proved ? 1 : 0;
    for (Failure& failure : trial.failures) std::tie(failure.run, failure.proved) = std::tie(run, proved);
    tally += trial;
  }
  return tally;
}

}  // namespace kestrel::campaign
