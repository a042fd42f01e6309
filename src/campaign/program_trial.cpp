#include "campaign/program_trial.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "shard/working_copy.hpp"
#include "sim/live_run.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::campaign {

namespace fs = std::filesystem;

namespace {

fs::path make_folder(const fs::path& under, std::string_view prefix) {
  std::string folder = absolute(under) / fmt::format("{}XXXXXX", prefix);
  link::checked(::mkdtemp(folder.data()) != nullptr ? 0 : -1, under.c_str());
  return folder;
}

}  // namespace

bool has_programs(const vehicle::Vehicle& vehicle) {
  return vehicle.plant || vehicle.programmed_nodes() != 0;
}

std::optional<sim::Job> earlier_run(const sim::Job& job) {
  constexpr int kBitTimes = 80'000;  // for a few syncs
  if (std::ranges::none_of(job.vehicle.nodes, &vehicle::Node::retired)) return std::nullopt;
  sim::Job earlier{job.vehicle, vehicle::Scenario(), job.protocol};
  std::vector<vehicle::Stream>& streams = earlier.vehicle.streams;
  if (streams.size() > 1 && !streams.back().retired && !streams.back().is_report &&
      job.vehicle.states.empty())
    streams.pop_back();
  for (vehicle::Stream& stream : streams) stream.retired = false;
  for (vehicle::Node& node : earlier.vehicle.nodes) node.retired = false;
  earlier.scenario.seed = job.scenario.seed;
  earlier.scenario.age = job.scenario.age;
  earlier.scenario.duration = kBitTimes * job.vehicle.bit_time();
  return earlier;
}

fs::path make_run_folder(const fs::path& scratch) { return make_folder(scratch, kRunPrefix); }

void remove_run_folder(const fs::path& folder) {
  std::error_code left;  // for the next campaign to remove
  remove_all(folder, left);
  if (left != std::errc::permission_denied) return;
  // A program has closed a folder to its owner.
  for (fs::recursive_directory_iterator next(folder, left); next != end(next); next.increment(left)) {
    if (is_directory(next->symlink_status(left))) permissions(*next, fs::perms::owner_all, left);
  }
  remove_all(folder, left);
}

Json run_in_folder(const sim::Job& job, const std::optional<sim::Job>& earlier, const Scratch& scratch,
                   const std::function<Json(const verify::Verdict&)>& digest,
                   std::span<record::Observer* const> observers, const sim::OnMark& on_mark) {
  // The replay shows what the programs print.
  os::checked(::dup2(os::Fd(::open("/dev/null", O_WRONLY | O_CLOEXEC)).get(), STDOUT_FILENO), "/dev/null");
  allow_programs_their_memory();
  const fs::path folder = make_run_folder(scratch.folder);
  const std::shared_ptr<void> removed(nullptr, [&](void*) { remove_run_folder(folder); });
  const fs::path result = folder / "trial.json";
  sim::RunOptions options;
  options.folder = folder / "run";
  options.escort.on_mark = on_mark;
  std::optional<shard::WorkingCopy> copy;
  const fs::path outputs = scratch.outputs.empty() ? "" : absolute(scratch.outputs);
  if (has_programs(job.vehicle))
    copy.emplace(folder / kWorkingFolder, programs_in(job.vehicle), shard::WorkingCopy::Options{});
  // As a branch has. It is not in the run's folder, whose path may be too long for a socket's.
  std::error_code none;
  const fs::path shared_tmp = copy ? fs::temp_directory_path(none) : "";
  const fs::path tmp = shared_tmp.empty() || ::access(shared_tmp.c_str(), W_OK) != 0
                           ? ""
                           : make_folder(shared_tmp, "kestrel-");
  const std::shared_ptr<void> tmp_removed(nullptr, [&](void*) { remove_run_folder(tmp); });
  if (!tmp.empty()) ::setenv("TMPDIR", tmp.c_str(), 1);
  if (earlier) {
    options.nodes = sim::Nodes::in_process;
    sim::run(*earlier, options);  // the resumed run's verdict covers it
    options.resume = true;
  }
  Nanos disturbed_at = kNever;
  options.command_for = [&](const sim::Job& as_run) {
    disturbed_at = kNever;
    for (const vehicle::Fault& fault : as_run.injections) disturbed_at = std::min(disturbed_at, fault.at);
    return std::string();
  };
  options.on_verdict = [&](verify::Verdict verdict) {
    for (const record::ProgramFailure& failure : verdict.program_failures) {
      if (failure.is_kill()) disturbed_at = std::min(disturbed_at, failure.at);
    }
    // Another try would hide it.
    const auto came_first = [&](const record::ProgramFailure& failure) {
      const bool is_check = failure.cause == "assertion" || failure.cause == "state";
      return failure.at < disturbed_at || (is_check && failure.at == disturbed_at);
    };
    if (disturbed_at != kNever && std::ranges::none_of(verdict.program_failures, came_first))
      verdict.end.counters[kDisturbed] = 1;
    for (record::Observer* observer : observers) record::Reader(options.folder).replay(*observer);
    vehicle::write_text(result, digest(verdict).dump(-1, ' ', false, Json::error_handler_t::replace));
  };
  const int status = sim::run(job, options);
  const std::string text = fs::exists(result) ? vehicle::read_text(result) : "";
  if (copy) copy->require_sufficient();
  if (copy && !outputs.empty()) copy->keep_changes(outputs);
  if (text.empty())
    throw std::runtime_error(fmt::format("the run ended with status {}, and no verdict", status));
  return Json::parse(text);
}

void remove_abandoned_runs(const fs::path& scratch) {
  for (const fs::path& path : fs::directory_iterator(scratch)) {
    if (path.filename().string().starts_with(kRunPrefix)) remove_run_folder(path);
  }
}

}  // namespace kestrel::campaign
