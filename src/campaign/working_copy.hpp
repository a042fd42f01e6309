// A working directory for one run, in which its programs find all that the real one has, and change nothing
// for any other run. See journal/a-runs-own-files.md.
#pragma once

#include <filesystem>
#include <map>

namespace kestrel::campaign {

class WorkingCopy {
 public:
  // Of this process's working directory. It is made under `root`, which the caller removes.
  explicit WorkingCopy(std::filesystem::path root);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // Makes it this process's working directory.
  void enter() const;
  // Moves what the programs have written to that folder, in place of what it holds.
  void keep_changes(const std::filesystem::path& folder) const;

  // For a pool's worker, whose blank files are decoys that must see each read. From now on they are linked.
  static void share_blank_files();

 private:
  [[nodiscard]] std::filesystem::path copy_of(const std::filesystem::path& real) const;
  void copy_contents(const std::filesystem::path& top);
  void link_surroundings(const std::filesystem::path& top) const;

  std::filesystem::path root_;
  std::filesystem::path path_;
  std::map<std::filesystem::path, std::filesystem::file_time_type> copies_;
};

}  // namespace kestrel::campaign
