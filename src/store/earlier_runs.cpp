#include "store/earlier_runs.hpp"

#include <fmt/format.h>

#include <charconv>
#include <map>
#include <ranges>

#include "link/disk_lock.hpp"
#include "link/launcher.hpp"
#include "record/outline.hpp"
#include "store/check_note.hpp"
#include "store/disk_marks.hpp"
#include "store/move_note.hpp"
#include "store/moving.hpp"
#include "store/run_folder.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::store {
namespace {

namespace fs = std::filesystem;

// The verdict goes first, so that a move that is cut short leaves none beside half a run.
constexpr std::array kRunFiles{"summary.json",
                               "report.html",
                               kCheckNote,
                               "record.kr",
                               record::kVolumeFolder,
                               kJournalFile,
                               "disks",
                               kSpareDisks,
                               "logs",
                               "id",
                               "token",
                               link::kLivesFile,
                               link::kProgramFiles,
                               link::kWorkingFiles};

std::map<std::uint64_t, fs::path, std::greater<>> numbered_shelves(const fs::path& folder) {
  std::map<std::uint64_t, fs::path, std::greater<>> shelves;
  std::error_code none;
  for (const fs::path& path : fs::directory_iterator(folder / kShelves, none)) {
    const std::string name = path.filename();
    std::uint64_t number = 0;
    if (*std::from_chars(name.data(), name.data() + name.size(), number).ptr == '\0') shelves[number] = path;
  }
  return shelves;
}

// What a run makes before it has anything to record. Nothing else is ever deleted.
bool is_scaffolding(const fs::path& folder, const fs::path& file) {
  if (file_size(file) == 0 || file == folder / "token") return true;
  if (file == folder / "id") return !read_id(folder).empty();
  if (file == folder / record::kRecordFile) return !record::has_begun(file);
  return is_mark(file);
}

}  // namespace

bool is_run_file(const fs::path& name) { return std::ranges::count(kRunFiles, name.string()) != 0; }

bool worth_keeping(const fs::path& folder) {
  return !std::ranges::all_of(kRunFiles, [&](const char* name) {
    return holds_only(folder / name, std::bind_front(is_scaffolding, folder));
  });
}

void drop_shelf(const fs::path& shelf, std::string_view kind) {
  remove_if_vacant(shelf, kind);
  ::rmdir(shelf.parent_path().c_str());  // unless it holds others, or is a link or a volume
}

bool holds_run(const fs::path& folder) {
  return record::has_begun(folder / record::kRecordFile) || !std::ranges::all_of(disks_in(folder), is_blank);
}

fs::path make_shelf(const fs::path& folder, std::string_view kind) {
  if (exists(symlink_status(folder / kShelves)) && !is_directory(folder / kShelves)) {
    throw vehicle::InputError(fmt::format(
        "{} leads to no folder, so the earlier run cannot be set aside there", (folder / kShelves).string()));
  }
  fs::create_directories(folder / kShelves);
  const auto shelves = numbered_shelves(folder);
  // A fleet's shards may be at it together.
  for (std::uint64_t number = shelves.empty() ? 1 : shelves.begin()->first + 1;; ++number) {
    fs::path shelf = folder / kShelves / fmt::format("{:03}", number);
    if (!fs::create_directory(shelf)) continue;
    claim_folder(shelf, kind);
    return shelf;
  }
}

std::vector<fs::path> shelves_of(const fs::path& folder) {
  std::vector<fs::path> shelves;
  for (const auto& [number, shelf] : numbered_shelves(folder)) shelves.push_back(shelf);
  return shelves;
}

void move_run(const fs::path& from, const fs::path& to) {
  std::vector<const char*> moved;
  try {
    for (const char* name : kRunFiles) {
      if (!exists(symlink_status(from / name))) continue;
      move_with_links(from / name, to / name);
      moved.insert(moved.begin(), name);
    }
  } catch (const std::runtime_error&) {
    for (const char* name : moved) move_with_links(to / name, from / name);
    throw;
  }
  remove_pids(from);
  vehicle::sync_to_disk(to);
  vehicle::sync_to_disk(from);
}

void move_rest_of_run(const fs::path& from, const fs::path& to) {
  for (const char* name : kRunFiles | std::views::reverse) {
    remove_draft_of(from / name);
    if (exists(symlink_status(from / name))) move_with_links(from / name, to / name, Onto::its_copy);
  }
  vehicle::sync_to_disk(to);
  vehicle::sync_to_disk(from);
}

fs::path set_aside(const fs::path& folder, std::string_view kind) {
  if (!worth_keeping(folder)) {
    for (const char* name : kRunFiles) clear(folder / name);
    remove_pids(folder);
    return {};
  }
  fs::path shelf = make_shelf(folder, kind);
  std::optional<MoveNote> note;
  try {
    note.emplace(folder, shelf);
    move_run(folder, shelf);
  } catch (const std::runtime_error&) {
    drop_shelf(shelf, kind);
    if (note && !exists(shelf)) note->close();
    throw;
  }
  note->close();
  fmt::print(stderr, "kestrel: the earlier run in {} is set aside in {}\n", folder.string(), shelf.string());
  return shelf;
}

void bring_back(const fs::path& folder, std::string_view kind, const fs::path& shelf) {
  set_aside(folder, kind);
  MoveNote note(folder, shelf);
  move_rest_of_run(shelf, folder);
  drop_shelf(shelf, kind);
  note.close();
  fmt::print(stderr, "kestrel: the run in {} is back in {}\n", shelf.string(), folder.string());
}

void take_back_moves(const fs::path& folder, std::string_view kind) {
  heed_move_notes(folder, kind, [&](const fs::path& shelf) {
    move_rest_of_run(shelf, folder);
    drop_shelf(shelf, kind);
  });
}

}  // namespace kestrel::store
