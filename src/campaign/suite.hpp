// The numbered runs of one campaign. Run n is the same job on every machine.
#pragma once

#include <optional>
#include <string>

#include "campaign/placements.hpp"
#include "campaign/trial.hpp"

namespace kestrel::campaign {

struct Spec {
  std::string protocol{deploy::kDefaultProtocol};
  bool exhaustive = false;
  bool every_pair = false;
  bool relentless = false;
  std::uint64_t first_seed = 1;
  std::uint64_t seeds = 1000;
  std::string vehicle;           // a vehicle file's text; empty for random vehicles
  std::int64_t duration_ns = 0;  // zero: as long as each run's faults need
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Spec, protocol, exhaustive, every_pair, relentless, first_seed, seeds,
                                   vehicle, duration_ns)

class Suite {
 public:
  // Throws InputError for an unknown protocol, or a given vehicle that it cannot carry.
  explicit Suite(Spec spec);

  [[nodiscard]] std::uint64_t size() const { return placements_ ? placements_->size() : spec_.seeds; }
  [[nodiscard]] sim::Job job(std::uint64_t run) const;
  [[nodiscard]] std::string_view unit() const { return placements_ ? "placement" : "seed"; }
  [[nodiscard]] std::uint64_t number_of(std::uint64_t run) const {
    return placements_ ? run : spec_.first_seed + run;
  }
  [[nodiscard]] std::string name_of(std::uint64_t run) const;
  [[nodiscard]] std::string description() const;
  [[nodiscard]] bool runs_programs() const;
  [[nodiscard]] const Spec& spec() const { return spec_; }

  // Shards deal in batches of runs, which keeps their ledgers short.
  [[nodiscard]] shard::Job shard_job() const;
  [[nodiscard]] Tally run_batch(std::uint64_t batch, const std::filesystem::path& scratch) const;

 private:
  [[nodiscard]] std::uint64_t batch_size() const;

  Spec spec_;
  std::optional<vehicle::Vehicle> vehicle_;
  std::optional<Placements> placements_;
  std::optional<bool> proved_;  // if all runs have one vehicle
};

}  // namespace kestrel::campaign
