#include "fleet/own_directory.hpp"

#include "link/launcher.hpp"
#include "shard/working_copy.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::fleet {

namespace fs = std::filesystem;

namespace {

// A program that lacked a file has neither passed nor failed.
void withdraw_verdict(const sim::RunOptions& options) {
  fs::remove(options.folder / "summary.json");
  if (options.progress != nullptr) options.progress->program_failed = false;
}

// An escort passes on what it hears at once, so a lack must be known first.
sim::RunOptions watching(const shard::WorkingCopy& copy, const sim::RunOptions& options,
                         const fs::path& lack_note) {
  if (!options.escort.visit) return options;
  const auto look = [&](bool has_news) {
    if (has_news) copy.pass_on_reads_of_decoys();
    if (!lack_note.empty() && exists(lack_note)) return;
    const std::string lack = copy.lack();
    if (lack.empty()) return;
    if (lack_note.empty()) throw shard::CopyError(lack);
    vehicle::write_text(lack_note, lack);
  };
  sim::RunOptions watched = options;
  watched.escort.visit = [&, look](sim::Simulation& simulation) {
    look(simulation.program_failed());
    return options.escort.visit(simulation);
  };
  watched.on_verdict = [&, look](const verify::Verdict& verdict) {
    look(true);
    options.on_verdict(verdict);
  };
  return watched;
}

}  // namespace

// Beside the run's folder, which is copied and sent whole.
fs::path own_directory_of(const fs::path& run) {
  return absolute(run).parent_path() / ('.' + run.filename().string() + ".working");
}

int run_in_own_directory(const sim::Job& job, const sim::RunOptions& options, const fs::path& lack_note) {
  if (!job.vehicle.plant && job.vehicle.programmed_nodes() == 0) return sim::run(job, options);
  const fs::path run = absolute(options.folder);
  close_own_directory(run);
  std::optional<shard::WorkingCopy> copy;
  int status = 0;
  try {
    copy.emplace(own_directory_of(run), programs_in(job.vehicle),
                 shard::WorkingCopy::Options{.earlier = options.resume ? run / link::kWorkingFiles : "",
                                             .is_durable = true});
    status = sim::run(job, watching(*copy, options, lack_note));
    if (lack_note.empty()) copy->require_sufficient();
    if (exists(run)) copy->keep_changes(run / link::kWorkingFiles);
  } catch (const shard::CopyError&) {
    if (copy) withdraw_verdict(options);
    close_own_directory(run);
    throw;
  } catch (...) {
    close_own_directory(run);
    throw;
  }
  close_own_directory(run);
  return status;
}

void close_own_directory(const fs::path& run) {
  if (exists(run)) shard::WorkingCopy::recover_changes(own_directory_of(run), run / link::kWorkingFiles);
  remove_all(own_directory_of(run));
}

}  // namespace kestrel::fleet
