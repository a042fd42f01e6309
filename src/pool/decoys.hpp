// A program may do without a file that has not travelled, and silently give another result. So while a worker
// first starts the programs, blank files stand in for those that stayed behind, to show whether any is read.
#pragma once

#include "pool/job.hpp"

namespace kestrel::pool {

// On the submitter's machine: those in and under the job's folders, the nearest first.
std::vector<std::string> unsent_files(const Job& job);

class Decoys {
 public:
  Decoys(const Workplace& place, const std::vector<std::string>& unsent);
  Decoys(const Decoys&) = delete;
  Decoys& operator=(const Decoys&) = delete;
  ~Decoys();

  // Throws Refused if one has been read, unless a program had written it first.
  void require_unread() const;

 private:
  const Workplace& place_;
  os::Fd events_;
  std::map<int, std::filesystem::path> folders_;                  // the submitter's, by watch
  std::set<std::string> files_;                                   // likewise
  std::set<std::filesystem::path, std::greater<>> made_folders_;  // the deepest first
};

}  // namespace kestrel::pool
