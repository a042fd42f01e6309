// A working directory for one run, in which its programs find all that the real one has, and change nothing
// for any other run. See journal/a-runs-own-files.md.
#pragma once

#include <filesystem>
#include <map>
#include <set>

namespace kestrel::shard {

class WorkingCopy {
 public:
  // Other copies leave a root alone if its name ends so.
  static constexpr const char* kSuffix = ".working";

  // Of this process's working directory, with what keep_changes() has put in `earlier`. It is made under
  // `root`, which the caller removes.
  explicit WorkingCopy(std::filesystem::path root, const std::filesystem::path& earlier = {});

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // Makes it this process's working directory.
  void enter() const;
  // Whether that is a link into some copy, as a campaign's Relay makes them. No other run may follow it.
  static bool is_link_into_one(const std::filesystem::path& path);
  // Moves what programs have written in the copy under `root` to that folder, in place of what it holds.
  // That copy may be one that a killed process has left.
  static void keep_changes(const std::filesystem::path& root, const std::filesystem::path& folder);

  // For a pool's worker, whose blank files are decoys that must see each read. From now on they are linked.
  static void share_blank_files();

 private:
  [[nodiscard]] std::filesystem::path copy_of(const std::filesystem::path& real) const;
  void copy_contents(const std::filesystem::path& top);
  void link_surroundings(const std::filesystem::path& top) const;
  void restore_changes(const std::filesystem::path& folder);

  std::filesystem::path root_;
  std::filesystem::path path_;
  std::map<std::string, std::int64_t> copies_;  // when each was written, by its path from `path_`
  std::set<std::string> names_;                 // likewise: of all that it was given, links and folders too
};

}  // namespace kestrel::shard
