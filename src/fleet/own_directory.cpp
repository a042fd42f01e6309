#include "fleet/own_directory.hpp"

#include "link/launcher.hpp"
#include "shard/working_copy.hpp"

namespace kestrel::fleet {

namespace fs = std::filesystem;

// Beside the run's folder, which is copied and sent whole. The copy has links to all that is around it.
fs::path own_directory_of(const fs::path& run) {
  return absolute(run).parent_path() / ('.' + run.filename().string() + shard::WorkingCopy::kSuffix);
}

int run_in_own_directory(const sim::Job& job, const sim::RunOptions& options) {
  if (!job.vehicle.plant && job.vehicle.programmed_nodes() == 0) return sim::run(job, options);
  const fs::path run = absolute(options.folder);
  options.resume ? close_own_directory(run) : void(remove_all(own_directory_of(run)));
  const shard::WorkingCopy copy(own_directory_of(run), options.resume ? run / link::kWorkingFiles : "");
  link::start_programs_in(copy.path());
  try {
    const int status = sim::run(job, options);
    close_own_directory(run);
    return status;
  } catch (...) {
    close_own_directory(run);
    throw;
  }
}

void close_own_directory(const fs::path& run) {
  if (exists(run)) shard::WorkingCopy::keep_changes(own_directory_of(run), run / link::kWorkingFiles);
  remove_all(own_directory_of(run));
}

}  // namespace kestrel::fleet
