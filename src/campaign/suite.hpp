// The numbered runs of one campaign. Run n is the same job on every machine.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "campaign/base.hpp"
#include "campaign/family.hpp"
#include "campaign/fault_choice.hpp"
#include "campaign/placements.hpp"
#include "campaign/provocations.hpp"
#include "campaign/trial.hpp"
#include "provenance/watch.hpp"
#include "vehicle/programs.hpp"

namespace kestrel::campaign {

// What the faults keep to.
enum class Scope : std::uint8_t { anything, bound, proof };

struct Spec {
  std::string protocol{deploy::kDefaultProtocol};
  bool exhaustive = false;
  bool every_pair = false;
  bool relentless = false;
  std::uint64_t first_seed = 1;
  std::uint64_t seeds = 1000;
  std::string vehicle;                                // a vehicle file's text; empty for random vehicles
  std::string vehicle_dir;                            // which its programs are relative to, if any is
  std::string vehicle_sha256;                         // of the file that it came from
  std::map<std::string, std::string> program_sha256;  // by path
  std::int64_t duration_ns = 0;                       // zero: as long as each run's faults need
  Scope scope = Scope::anything;
  Kinds kinds = every_kind();
  // In every run.
  bool no_guardian = false;
  bool no_monitor = false;
  bool any_recent = false;
  std::string scenario;  // a scenario file's text, or empty
  std::string scenario_sha256;
  std::vector<Variation> variations;
  bool no_random_faults = false;
  bool stock = false;  // the random vehicles have stock adapters
  bool fd = false;     // they have CAN FD
  Provocation provoke = Provocation::none;
  bool cross_link = false;
  Around around;  // if there are any, the faults are aimed at them
  // Aimed runs are ordinary ones. It is off since branches are many times quicker. Turn it on for a program
  // whose state a fork cannot copy, or to rule branching out as a cause (journal/branching-a-run.md).
  bool no_branch = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Spec, protocol, exhaustive, every_pair, relentless, first_seed, seeds,
                                   vehicle, vehicle_dir, vehicle_sha256, program_sha256, duration_ns, scope,
                                   kinds, no_guardian, no_monitor, any_recent, scenario, scenario_sha256,
                                   variations, no_random_faults, stock, fd, provoke, cross_link, around,
                                   no_branch)

using Deadline = std::optional<std::chrono::steady_clock::time_point>;
inline bool has_passed(Deadline deadline) {
  return deadline && std::chrono::steady_clock::now() >= *deadline;
}

// Throws InputError unless that name, from Suite::changed_program() or a Tally, is empty.
void refuse_if_changed(const std::string& program);

class Suite {
 public:
  // Throws InputError for an unknown protocol, a given vehicle that it cannot carry, or faults that
  // cannot be drawn.
  // On a pool's machine, `copies` are the programs as they are found there.
  explicit Suite(Spec spec, const std::optional<vehicle::Programs>& copies = {});

  [[nodiscard]] std::uint64_t size() const { return placements_ ? placements_->size() : spec_.seeds; }
  // Keeping to a scope takes trials, for which programs get a folder under `scratch`.
  [[nodiscard]] sim::Job job(std::uint64_t run, const std::filesystem::path& scratch = {}) const;
  [[nodiscard]] std::string_view unit() const { return placements_ ? "placement" : "seed"; }
  [[nodiscard]] std::uint64_t number_of(std::uint64_t run) const {
    return placements_ ? run : spec_.first_seed + run;
  }
  [[nodiscard]] std::string name_of(std::uint64_t run) const;
  [[nodiscard]] std::string description() const;
  [[nodiscard]] bool runs_programs() const;
  [[nodiscard]] vehicle::Programs programs() const;
  // See campaign::start_programs.
  [[nodiscard]] std::map<std::string, std::string> start_programs(const std::filesystem::path& scratch) const;
  // See campaign::rehearsal_flight.
  [[nodiscard]] pool::Trace rehearsal_flight(const std::filesystem::path& scratch) const;
  // The campaign's own first start of them. An argument that changes meanwhile is taken for their output.
  void start_programs_first(const std::filesystem::path& scratch);
  // The first of their files that is no longer the one in the Spec. Empty if there is none.
  [[nodiscard]] std::string changed_program() const;
  // A job's vehicle, with its programs named as in the user's file.
  [[nodiscard]] vehicle::Vehicle with_programs_as_written(vehicle::Vehicle vehicle) const;
  [[nodiscard]] const Spec& spec() const { return spec_; }

  // Shards deal in batches of runs, which keeps their ledgers short.
  [[nodiscard]] shard::Job shard_job() const;
  [[nodiscard]] std::string name_of_batch(std::uint64_t batch) const;
  // Empty unless all runs have one vehicle. Throws InputError if they are to keep to a [proof] that fails.
  [[nodiscard]] std::optional<Standing> common_standing() const;
  // Its runs that are not `finished`. After the deadline it starts none but the first.
  [[nodiscard]] Tally run_batch(std::uint64_t batch, const std::optional<Standing>& common,
                                const std::filesystem::path& scratch, Deadline deadline = {},
                                const RunSet& finished = {}) const;
  // The first, and the one after the last.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> runs_of(std::uint64_t batch) const;
  // The seed whose values of --vary that run has.
  [[nodiscard]] std::uint64_t varied_by(std::uint64_t run) const {
    return is_aimed() ? Family::first_seed_of(number_of(run)) : number_of(run);
  }
  // That aimed run's job, without the faults that are drawn for it.
  [[nodiscard]] sim::Job rehearsal_of(std::uint64_t run) const;
  [[nodiscard]] bool is_aimed() const { return !spec_.around.empty(); }
  // Flies one run that has programs.
  [[nodiscard]] Specimen specimen_of(std::uint64_t run, const std::filesystem::path& scratch) const;
  [[nodiscard]] Tally trial(const sim::Job& job, const Scratch& scratch) const;
  // Null unless the job has the campaign's one vehicle.
  [[nodiscard]] const deploy::Deployment* deployment_for(const sim::Job& job) const;
  // The run that the job resumes, if any.
  [[nodiscard]] std::optional<sim::Job> earlier_part(const sim::Job& job) const;
  // Whether the trial's run kept to the scope.
  [[nodiscard]] bool in_scope(const Tally& trial) const;

 private:
  struct Drawn {
    sim::Job job;
    std::optional<Tally> trial{};  // if drawing it took one
  };

  [[nodiscard]] Drawn draw(std::uint64_t run, const Scratch& scratch) const;
  // By run, each with its trial.
  using Flown = std::map<std::uint64_t, Drawn>;
  // Runs of one family. With `outputs`, what their programs write is kept.
  [[nodiscard]] Flown fly_aimed(const RunSet& runs, const std::filesystem::path& scratch, bool outputs,
                                Deadline deadline) const;
  // The first of those runs, or all if they are aimed. No program's file was written meanwhile.
  [[nodiscard]] Flown fly(const RunSet& runs, const std::filesystem::path& scratch, Deadline deadline) const;
  [[nodiscard]] Tally tally_of(std::uint64_t run, const Drawn& drawn,
                               const std::optional<Standing>& common) const;
  // How many runs the first batch lacks.
  [[nodiscard]] std::uint64_t batch_offset() const {
    return is_aimed() ? Family::place_of(spec_.first_seed) : 0;
  }
  [[nodiscard]] std::uint64_t batch_size() const;
  [[nodiscard]] vehicle::Proof limits_of(const vehicle::Vehicle& vehicle) const;
  [[nodiscard]] bool draws_everything() const {
    return spec_.scope == Scope::anything && spec_.kinds == every_kind();
  }
  [[nodiscard]] std::string_view shape_or(std::string_view usual) const {
    return spec_.stock ? "stock" : spec_.fd ? "fd" : usual;
  }
  void strip(vehicle::Hardware& hardware) const;
  // What goes with any faults that have been drawn.
  void complete(sim::Job& job, std::uint64_t seed) const;
  void draw_any_faults(sim::Job& job, vehicle::Random& random, std::uint64_t seed) const;
  void draw_provocation(sim::Job& job, vehicle::Random& random, std::uint64_t seed) const;
  void draw_chosen_faults(sim::Job& job, vehicle::Random& random) const;
  [[nodiscard]] std::optional<Nanos> duration() const;

  Spec spec_;
  bool on_pool_;
  provenance::Watch files_;  // of the programs, unless a pool has sent them
  std::optional<vehicle::Vehicle> vehicle_;
  std::optional<vehicle::Scenario> base_;
  std::optional<Placements> placements_;
  std::unique_ptr<deploy::Deployment> deployment_;  // of vehicle_, if there is one
};

}  // namespace kestrel::campaign
