// A run is many files, so it cannot go between its folder and a shelf in one step. Meanwhile the folder has
// an empty file, `moving-NNN`, which is named after the shelf. Whoever finds one that no process holds brings
// all that is on that shelf back.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "os/file_lock.hpp"

namespace kestrel::store {

class MoveNote {
 public:
  MoveNote(const std::filesystem::path& folder, const std::filesystem::path& shelf);
  // Once everything is at one of the two places.
  void close();

 private:
  std::filesystem::path file_;
  std::filesystem::path shelf_;
  os::FileLock lock_;
};

// Calls `empty_shelf` for each such note in a folder of that `kind`, unless another run is using the folder.
void heed_move_notes(const std::filesystem::path& folder, std::string_view kind,
                     const std::function<void(const std::filesystem::path&)>& empty_shelf);
// Throws vehicle::InputError if the path leads to or into a shelf that has a note.
void require_whole_shelf(const std::filesystem::path& path);

}  // namespace kestrel::store
