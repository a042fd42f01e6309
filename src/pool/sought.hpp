// Decoys stand in only for the nearest of the submitter's files. So a worker also notes what else programs
// look for in vain, and the submitter sees whether they would have found it there.
#pragma once

#include <mutex>

#include "pool/job.hpp"
#include "pool/lookups.hpp"

namespace kestrel::pool {

// For one job on one worker. Threads may share it.
class SoughtNotes {
 public:
  explicit SoughtNotes(const Workplace& place) : place_(place) {}

  // Before any lookup.
  void begin(const Job& job);
  void note(pid_t runner, const Lookup& lookup);
  // Those of the runner's latest task. The job's first ones are always among them, since a program may have
  // kept a sign of them for later tasks.
  [[nodiscard]] Sought of(pid_t runner) const;
  void forget(pid_t runner);

 private:
  using Paths = std::set<std::filesystem::path>;

  [[nodiscard]] bool is_workers_own(const std::filesystem::path& path);

  const Workplace& place_;
  mutable std::mutex mutex_;
  std::filesystem::path home_;  // without links, as is the next
  std::filesystem::path root_;
  std::map<std::string, std::string> on_path_;
  std::int64_t submitted_ns_ = 0;
  Paths listed_freely_;
  Paths library_folders_;
  Paths first_;
  Paths made_;  // after they were missed
  std::map<pid_t, Paths> latest_;
};

// On the submitter's machine. If any of it was here, and the job has nothing in its place: a message that
// says so. Otherwise empty.
std::string file_sought_in_vain(const Job& job, const Sought& sought);

}  // namespace kestrel::pool
