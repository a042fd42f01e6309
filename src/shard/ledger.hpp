// Splits a job of numbered items over machines. Each shard keeps a ledger of its finished items, so it can be
// resumed, and any set of ledgers merges into the results that one machine would have had.
#pragma once

#include <cstdint>
#include <cstdio>
#include <filesystem>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>
#include "os/file_lock.hpp"

namespace kestrel::shard {

using Json = nlohmann::json;

// Shard I of N takes the items I - 1, I - 1 + N, and so on.
struct Shard {
  int index = 1;  // 1 to count
  int count = 1;

  [[nodiscard]] bool has(std::uint64_t item) const { return std::cmp_equal(item % count + 1, index); }
  [[nodiscard]] std::string name() const { return std::to_string(index) + "/" + std::to_string(count); }
};

// "I/N". Shard 0 is shard N, so schedulers may count from either 0 or 1. Throws InputError.
Shard parse_shard(std::string_view text);

// A hash of the running executable. Results of another build must not be resumed or merged with these.
std::string this_program();

struct Job {
  std::string kind;  // "campaign" or "fleet"
  std::uint64_t items = 0;
  Json plan;  // everything that decides the results
  std::string program = this_program();

  // Where a machine keeps the programs makes no other job.
  bool operator==(const Job& other) const;
};

// What becomes of the results that a ledger already holds. A fleet's next part supersedes them.
enum class Earlier : std::uint8_t { resume, discard, supersede };

// How often a fleet has been resumed. A shard that was cut short may be resumed just to finish, so it is a
// range.
struct Resumes {
  int least = 0;
  int most = 0;
};

// FOLDER/shard-I-of-N.jsonl. Shards may share a folder. One process at a time holds a ledger.
class Ledger {
 public:
  // Starts or resumes. Throws InputError if the folder holds another job, or is not ours to write.
  // `unlisted` counts this resume where there is no earlier ledger to supersede.
  Ledger(const std::filesystem::path& folder, const Job& job, Shard shard, Earlier earlier = Earlier::resume,
         Resumes unlisted = {});

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // This shard's items that had no result when the ledger was opened, rising.
  [[nodiscard]] const std::vector<std::uint64_t>& pending() const { return pending_; }
  [[nodiscard]] const std::map<std::uint64_t, Json>& results() const { return results_; }
  // Whether it was there before, and not as another job's.
  [[nodiscard]] bool ran_before() const { return ran_before_; }
  // The results that it then had, if it has discarded them.
  [[nodiscard]] const std::map<std::uint64_t, Json>& discarded() const { return discarded_; }
  // As in Merged, when it was opened.
  [[nodiscard]] const std::vector<std::string>& damaged() const { return damaged_; }
  void record(std::uint64_t item, const Json& result);
  // Of an item that failed, and was then cut short. It is not run afresh, but its shard stays unfinished.
  void record_cut_short(std::uint64_t item, const Json& result);
  // The shard has had all the time that it was given, so merge() does not miss the rest, unless a line is
  // damaged.
  void record_time_up() { append({{"time_up", true}}); }

 private:
  void append(const Json& line);

  std::filesystem::path path_;
  bool ran_before_ = exists(path_);
  os::FileLock lock_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
  std::vector<std::uint64_t> pending_;
  std::map<std::uint64_t, Json> results_;
  std::map<std::uint64_t, Json> discarded_;
  std::vector<std::string> damaged_;
};

struct Merged {
  Job job;
  std::map<std::uint64_t, Json> results;  // by item
  std::vector<std::string> missing;       // "I/N" of each shard that is absent or unfinished
  std::vector<std::string> damaged;       // "FILE:LINE" of each line that could not be read
};

// Reads every ledger in the folders. Throws InputError if there is none, or if they are of different jobs or
// parts.
Merged merge(std::span<const std::filesystem::path> folders);
// Throws InputError unless the folder is new, empty, or was claimed before.
void claim_folder(const std::filesystem::path& folder);
bool is_claimed(const std::filesystem::path& folder);
std::filesystem::path ledger_of(const std::filesystem::path& folder, Shard shard);
// Throws InputError if there is no such folder.
std::set<std::filesystem::path> ledgers_in(const std::filesystem::path& folder);

}  // namespace kestrel::shard
