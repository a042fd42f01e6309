// A working directory for one run. No relative path leads from it to a file of the user's: each name is a
// real copy, or a stand-in whose use is refused. See journal/a-runs-own-files.md.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "shard/changes.hpp"
#include "shard/copy_plan.hpp"
#include "shard/decoy_copies.hpp"
#include "shard/stand_ins.hpp"
#include "vehicle/programs.hpp"

namespace kestrel::shard {

// For every copy that this process and its forks make.
struct CopySettings {
  std::vector<std::string> sent;  // by --send
  std::set<std::string> decoys;   // on a pool's worker
};
CopySettings& copy_settings();

// All throw CopyError.
class WorkingCopy {
 public:
  struct Options {
    // What keep_changes() has kept of an earlier part.
    std::filesystem::path earlier{};
    // Whether recover_changes() must work, even after a power loss.
    bool is_durable = false;
    // If the root is itself copied for each branch of the run: a folder outside it.
    std::filesystem::path outside_branches{};
  };

  // Of this process's working directory. It is made under `root`, which the caller removes. From now on,
  // this process starts programs in it.
  WorkingCopy(const std::filesystem::path& root, const vehicle::Programs& programs, const Options& options);
  WorkingCopy(const WorkingCopy&) = delete;
  WorkingCopy& operator=(const WorkingCopy&) = delete;
  ~WorkingCopy();

  // Once a program has used a stand-in, words that say so. The run then shows nothing.
  [[nodiscard]] std::string lack() const;
  // Returns once a pool's worker can know of them all.
  void pass_on_reads_of_decoys() const;
  // Does that, and throws any lack.
  void require_sufficient() const;
  // Puts what they have changed in that folder, in place of what it holds.
  void keep_changes(const std::filesystem::path& folder, const OriginalStamp& original = {});
  // Likewise, for a durable copy that a killed process has left. It may itself be killed, and called again.
  static void recover_changes(const std::filesystem::path& root, const std::filesystem::path& folder);

 private:
  [[nodiscard]] std::filesystem::path copy_of(const std::filesystem::path& real) const;
  void make(const std::filesystem::path& real, const Planned& planned);
  void make_file(const std::filesystem::path& real, const struct stat& status);
  void make_durable() const;

  std::filesystem::path root_;
  Options options_;
  Given given_;
  std::optional<StandIns> stand_ins_;
  std::optional<DecoyCopies> decoys_;
  std::map<std::pair<dev_t, ino_t>, std::filesystem::path> linked_;  // the copies of files with several names
};

}  // namespace kestrel::shard
