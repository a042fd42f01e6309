// A program may do without a file that has not travelled, and silently give another result. So on a worker,
// blank files stand in for those that stayed behind, to show whether any is read.
#pragma once

#include "pool/job.hpp"

namespace kestrel::pool {

// On the submitter's machine: the files in and under the job's own folders, and then those in the folders
// above them. The nearest come first.
std::vector<std::string> unsent_files(const Job& job);

class Decoys {
 public:
  explicit Decoys(const Workplace& place);

  // Wherever there is no file yet.
  void lay(const Job& job);
  // The submitter's files whose decoys have been read since the last call, unless they were replaced first.
  // It calls `meanwhile` while it waits for more.
  std::vector<std::string> take_reads(const std::function<void()>& meanwhile);

 private:
  // With one event for each file, the kernel's queue cannot overflow.
  class Watch {
   public:
    explicit Watch(std::uint32_t kinds);
    void add(const std::string& file, const std::filesystem::path& decoy);
    // Those whose first event has been a read.
    std::set<std::string> take_reads();

   private:
    std::uint32_t kinds_;
    os::Fd events_;
    std::map<int, std::string> files_;
  };

  [[nodiscard]] std::filesystem::path decoy_of(const std::string& file) const;
  void lay_one(const std::string& file);
  // False if there were no new ones.
  bool gather_reads();

  const Workplace& place_;
  std::set<std::filesystem::path> folders_on_path_;
  std::set<std::string> burst_;
  Watch uses_;
  Watch reads_;  // which also shows one after an append
};

}  // namespace kestrel::pool
