#include <fmt/format.h>

#include <set>

#include "cli/outputs.hpp"
#include "cli/run_arguments.hpp"
#include "disk/damage.hpp"
#include "link/layout.hpp"
#include "os/output.hpp"
#include "provenance/provenance.hpp"
#include "sim/admission.hpp"
#include "sim/interrupt.hpp"
#include "sim/recorded_parts.hpp"
#include "vehicle/programs.hpp"
#include "vehicle/revision.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::cli {
namespace {

void take_programs(vehicle::Vehicle& recorded, const vehicle::Vehicle& given) {
  for (vehicle::Node& node : recorded.nodes) {
    const std::optional<NodeId> same = given.find_node(node.name);
    if (same && !node.retired) node.program = given.nodes[*same].program;
  }
  if (recorded.plant && given.plant && recorded.plant->fmu.has_value() == given.plant->fmu.has_value())
    recorded.plant->program = given.plant->program;
}

// The run may have been started in another working directory.
void find_arguments(sim::RecordedPart& part) {
  for (record::Input& input : part.provenance.inputs) {
    const std::string there = part.outset.directory / input.file;
    std::error_code unreadable;
    if (input.role != "program" || there == input.file || !std::filesystem::exists(there, unreadable) ||
        provenance::input(input.role, input.file).sha256 == input.sha256)
      continue;
    for_each_program(part.job.vehicle, [&](auto& words) { std::ranges::replace(words, input.file, there); });
    input.file = there;
  }
}

// The vehicle and scenario come from the record, and the programs from where they are now.
record::Provenance provenance_of(const sim::RecordedPart& part) {
  record::Provenance made{provenance::version(), part.provenance.inputs};
  std::erase_if(made.inputs, [](const record::Input& input) { return input.role == "program"; });
  std::ranges::move(provenance::programs_of(part.job.vehicle), std::back_inserter(made.inputs));
  return made;
}

void name_doubts(std::span<const sim::RecordedPart> parts) {
  std::set<std::string> doubts;
  for (const sim::RecordedPart& part : parts) {
    if (part.provenance.version != provenance::version())
      doubts.insert("another version of Kestrel recorded it");
    if (part.inexact) doubts.insert("a real signal, disk or client had a part in it");
    if (!programs_in(part.job.vehicle).empty() && !link::can_fix_addresses())
      doubts.insert("this machine gives programs other addresses in each run");
    if (!part.finished)
      doubts.insert(fmt::format("its record breaks off at {:.3f} s", Seconds(part.to).count()));
    for (const record::Input& program : provenance::programs_of(part.job.vehicle)) {
      if (std::ranges::count(part.provenance.inputs, program.sha256, &record::Input::sha256) == 0)
        doubts.insert(program.file + " is not the file that it ran");
    }
    for_each_program(part.job.vehicle, [&](const std::vector<std::string>& words) {
      for (const record::Input& input : part.provenance.inputs) {
        if (std::error_code unreadable;
            std::ranges::count(words, input.file) != 0 && !std::filesystem::exists(input.file, unreadable))
          doubts.insert(input.file + ", which a program was given, is not there");
      }
    });
  }
  for (const std::string& doubt : doubts)
    fmt::print(stderr, "kestrel: the replay may differ from the run: {}\n", doubt);
}

class ReplayCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    std::vector<Argument> all{
        {"DIR", &recorded_, "The folder of a run", kRequired},
        {"--stop-at", &stop_at_s_,
         "Hold it at this vehicle time, in seconds, until `kestrel step` or `continue`"},
        {"--programs", &programs_,
         "A vehicle file whose programs to run, if they have moved or been mended"}};
    given_.add_host_arguments(all);
    given_.add_node_arguments(all);
    all.push_back(given_.cores_argument());
    given_.add_single_vehicle_arguments(all);
    return all;
  }

  int run() override {
    os::outlive_output();
    given_.gate.validate();
    std::vector<sim::RecordedPart> parts = sim::recorded_parts(recorded_);
    // Up to 0.7.0 gateways made no reports, so the streams that a resume added now come after those.
    for (std::size_t part = 1; part < parts.size() && !parts[part].job.vehicle.segments.empty(); ++part)
      parts[part].job.vehicle = vehicle::carry_over(parts[part - 1].job.vehicle, parts[part].job.vehicle);
    sim::Job& last = parts.back().job;
    std::ranges::copy(given_.injected_faults(last.vehicle), std::back_inserter(last.injections));
    // All that can refuse it comes before the first part.
    std::vector<sim::RunOptions> options;
    options.reserve(parts.size());
    for (sim::RecordedPart& part : parts) options.push_back(prepare(part));
    if (stop_at_s_) {
      const Nanos stop_at = time_argument(*stop_at_s_, "--stop-at");
      const auto part = std::ranges::lower_bound(parts, stop_at, {}, &sim::RecordedPart::to);
      if (part == parts.end()) {
        throw vehicle::InputError(fmt::format("--stop-at {} is past the end of {}, which is at {:.6f} s",
                                              *stop_at_s_, recorded_.string(),
                                              Seconds(parts.back().to).count()));
      }
      options[part - parts.begin()].stop_at = stop_at;
    }
    name_doubts(parts);
    int status = kExitOk;
    for (std::size_t part = 0; part < parts.size() && status <= kExitBroken; ++part) {
      if (sim::interrupted()) return status == kExitOk ? sim::kExitInterrupted : status;
      options[part].resume = part > 0;
      options[part].earliest_restart = parts[part].outset.restart;
      for_each_node(parts[part].outset.blank_disks, [&](NodeId node) {
        disk::wipe(*disk::file_medium(disk::disk_folder(options[part].folder, node)));
      });
      options[part].began = link::WallClock::now();
      status = run_vehicle(parts[part].job, options[part], given_);
    }
    return status;
  }

 private:
  sim::RunOptions prepare(sim::RecordedPart& part) const {
    programs_.empty() ? find_arguments(part)
                      : take_programs(part.job.vehicle, vehicle::load_vehicle(programs_));
    given_.set_manner_of(part.job);
    sim::RunOptions options = given_.options(part.job);
    options.provenance = provenance_of(part);
    options.command_for = nullptr;  // the files may be gone
    require_harmless_later("--junit", given_.junit, options.provenance.inputs);
    try {
      sim::admit(part.job, options);
    } catch (const vehicle::InputError& error) {
      if (given_.in_process || !programs_.empty()) throw;
      throw vehicle::InputError(
          fmt::format("{}; if it has moved, give its vehicle file as --programs", error.what()));
    }
    return options;
  }

  RunArguments given_;
  std::filesystem::path recorded_;
  std::filesystem::path programs_;
  std::optional<double> stop_at_s_;
};

const bool kReplayListed =
    list<ReplayCommand>("replay", "Run a recorded run again, and stop it where you like",
                        "kestrel replay runs/mission --out runs/again --stop-at 0.32");

}  // namespace
}  // namespace kestrel::cli
