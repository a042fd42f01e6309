// A program may do without a file that has not travelled, and silently give another result. So on a worker,
// blank files stand in for those that stayed behind, to show whether any is read.
#pragma once

#include "pool/job.hpp"

namespace kestrel::pool {

// On the submitter's machine: those in and under the job's folders, the nearest first.
std::vector<std::string> unsent_files(const Job& job);

class Decoys {
 public:
  explicit Decoys(const Workplace& place);

  // Wherever there is no file yet.
  void lay(const std::vector<std::string>& unsent);
  // The submitter's files whose decoys have been read since the last call, unless they were written first.
  std::vector<std::string> take_reads();

 private:
  [[nodiscard]] std::filesystem::path decoy_of(const std::string& file) const;
  void lay_one(const std::string& file);
  void watch(const std::string& file);

  const Workplace& place_;
  os::Fd events_;
  std::map<int, std::string> files_;  // by watch
};

}  // namespace kestrel::pool
