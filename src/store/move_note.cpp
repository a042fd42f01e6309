#include "store/move_note.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "store/earlier_runs.hpp"
#include "store/run_folder.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNote = "moving-";

fs::path note_for(const fs::path& folder, const fs::path& shelf) {
  return folder / (std::string(kNote) + shelf.filename().string());
}

std::vector<fs::path> shelves_with_notes(const fs::path& folder) {
  std::vector<fs::path> shelves;
  std::error_code unreadable;
  for (const fs::path& file : fs::directory_iterator(folder, unreadable)) {
    const std::string name = file.filename();
    if (name.starts_with(kNote) && name.size() > kNote.size() &&
        name.find_first_not_of("0123456789", kNote.size()) == std::string::npos)
      shelves.push_back(folder / kShelves / name.substr(kNote.size()));
  }
  return shelves;
}

}  // namespace

// It is locked before it has its name, since a fleet's shards share their folder.
MoveNote::MoveNote(const fs::path& folder, const fs::path& shelf)
    : file_(note_for(folder, shelf)), shelf_(shelf), lock_(file_.string() + ".new") {
  if (!lock_.try_lock(Sharing::alone)) refuse_busy(folder);
  fs::rename(file_.string() + ".new", file_);
  vehicle::sync_to_disk(folder);
}

void MoveNote::close() {
  if (exists(shelf_)) vehicle::sync_to_disk(shelf_);
  vehicle::sync_to_disk(file_.parent_path());
  fs::remove(file_);
  vehicle::sync_to_disk(file_.parent_path());
}

void heed_move_notes(const fs::path& folder, std::string_view kind,
                     const std::function<void(const fs::path&)>& empty_shelf) {
  if (std::error_code unreadable; !exists(mark_of(folder, kind), unreadable)) return;
  for (const fs::path& shelf : shelves_with_notes(folder)) {
    const fs::path file = note_for(folder, shelf);
    const os::Fd note(::open(file.c_str(), O_RDWR | O_CLOEXEC));
    if (!note || ::flock(note.get(), LOCK_EX | LOCK_NB) != 0 || !exists(file)) continue;
    const os::FileLock lock = try_lock(folder, kind, kind == "shards" ? Sharing::shared : Sharing::alone);
    if (!lock) continue;
    try {
      if (exists(shelf)) {
        empty_shelf(shelf);
      } else if (is_symlink(shelf.parent_path()) && !exists(shelf.parent_path())) {
        throw std::runtime_error("its volume is not there");
      }
    } catch (const std::runtime_error& error) {
      throw vehicle::InputError(
          fmt::format("a move to {} was cut short, and cannot be undone: {}", shelf.string(), error.what()));
    }
    vehicle::sync_to_disk(folder);
    fs::remove(file);
    vehicle::sync_to_disk(folder);
    fmt::print(stderr, "kestrel: a move to {} was cut short, so all of it is back in {}\n", shelf.string(),
               folder.string());
  }
}

void require_whole_shelf(const fs::path& path) {
  for (const fs::path& shelf : {path, path.parent_path()}) {
    const fs::path folder = shelf.parent_path().parent_path();
    std::error_code unreadable;
    if (shelf.parent_path().filename() != kShelves || !exists(note_for(folder, shelf), unreadable)) continue;
    throw vehicle::InputError(fmt::format("the move to {} is unfinished, so it is not whole; use {}",
                                          shelf.string(), folder.string()));
  }
}

}  // namespace kestrel::store
