#include "shard/working_copy.hpp"

#include <unistd.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <vector>

#include "provenance/provenance.hpp"
#include "shard/ledger.hpp"
#include "store/run_folder.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::shard {
namespace {

namespace fs = std::filesystem;

// Each run pays for these. What does not fit is linked, and so can still be read.
constexpr std::size_t kMostEntries = 2000;
constexpr std::size_t kMostCopies = 256;
constexpr std::uintmax_t kLargestCopy = 1 << 20;
constexpr std::uintmax_t kMostCopiedBytes = 8 << 20;

// In the root.
constexpr const char* kTree = "kestrel-copy";
constexpr const char* kList = "copies";  // it is there while the tree is whole
constexpr const char* kKept = "kept";
constexpr const char* kParent = "parent";             // among the changes, for ".."
constexpr const char* kDeleted = ".kestrel-deleted";  // likewise: names, each ended by a zero byte

bool links_blank_files = false;

std::int64_t written_at(const fs::path& file) { return last_write_time(file).time_since_epoch().count(); }

// Sorted, so that every run is given the same copies. It stops once it has over `most`.
std::vector<fs::directory_entry> entries_of(const fs::path& folder, std::size_t most = SIZE_MAX) {
  std::vector<fs::directory_entry> entries;
  std::error_code unreadable;
  for (fs::directory_iterator next(folder, unreadable); next != end(next) && entries.size() <= most;
       next.increment(unreadable))
    entries.push_back(*next);
  std::sort(entries.begin(), entries.end());
  return entries;
}

bool may_be_written(const fs::path& path) { return ::access(path.c_str(), R_OK | W_OK) == 0; }

bool may_hold_state(const fs::path& folder) {
  const std::string name = folder.filename();
  return name != ".git" && name != "__pycache__" && !name.ends_with(WorkingCopy::kSuffix) &&
         may_be_written(folder) && !is_claimed(folder) && !exists(store::mark_of(folder, "run")) &&
         !exists(store::mark_of(folder, "fleet"));
}

void gather_changes(const fs::path& root, const Json& list) {
  const fs::path top = root / list.at("top").get<std::string>();
  const Json& copies = list.at("copies");
  std::string deleted;
  for (const std::string name : list.at("names"))
    deleted += exists(symlink_status(top / name)) ? "" : name + '\0';
  // A call that was killed has moved files away since it wrote that.
  if (!exists(root / kKept) && !deleted.empty()) {
    create_directories(root / kKept);
    vehicle::write_text(root / kKept / kDeleted, deleted);
  }
  std::vector<fs::path> written;
  for (const fs::directory_entry& entry :
       fs::recursive_directory_iterator(root / kTree, fs::directory_options::skip_permission_denied)) {
    if (entry.is_symlink() || !entry.is_regular_file()) continue;
    const auto copy = copies.find(entry.path().lexically_relative(top).string());
    if (copy == copies.end() || *copy != written_at(entry)) written.push_back(entry);
  }
  for (const fs::path& file : written) {
    fs::path place = root / kKept;
    for (const fs::path& step : file.lexically_relative(top)) place /= step == ".." ? kParent : step;
    if (place.parent_path().filename() == "__pycache__") continue;
    create_directories(place.parent_path());
    rename(file, place);
  }
}

}  // namespace

WorkingCopy::WorkingCopy(fs::path root, const fs::path& earlier)
    : root_(std::move(root)), path_(copy_of(fs::current_path())) {
  create_directories(path_);
  copy_contents(fs::current_path());
  link_surroundings(fs::current_path());
  if (is_directory(earlier)) restore_changes(earlier);
  // As CBOR, since a file's name need not be UTF-8.
  std::ofstream list(root_ / kList);
  Json::to_cbor({{"top", path_.lexically_relative(root_).string()}, {"copies", copies_}, {"names", names_}},
                list);
  if (!list.flush()) throw std::system_error(errno, std::generic_category(), root_);
}

void WorkingCopy::enter() const {
  fs::current_path(path_);
  ::setenv("PWD", path_.c_str(), 1);
}

bool WorkingCopy::is_link_into_one(const fs::path& path) {
  std::error_code no_link;
  const fs::path target = read_symlink(path, no_link);
  return std::ranges::find(target, fs::path(kTree)) != target.end();
}

void WorkingCopy::share_blank_files() { links_blank_files = true; }

fs::path WorkingCopy::copy_of(const fs::path& real) const { return root_ / kTree / real.relative_path(); }

// The nearest come first.
void WorkingCopy::copy_contents(const fs::path& top) {
  std::size_t entries_left = kMostEntries;
  std::uintmax_t bytes_left = kMostCopiedBytes;
  const auto copy_file_of = [&](const fs::directory_entry& file) {
    std::error_code failed;
    const std::uintmax_t size = file.file_size(failed);
    if (failed || copies_.size() == kMostCopies || size > std::min(kLargestCopy, bytes_left) ||
        (size == 0 && links_blank_files) || !may_be_written(file) || provenance::is_code(file))
      return false;
    const fs::path copy = copy_of(file);
    if (!copy_file(file, copy, failed)) {
      remove(copy);
      return false;
    }
    bytes_left -= size;
    last_write_time(copy, file.last_write_time(failed), failed);
    copies_[copy.lexically_relative(path_)] = written_at(copy);
    return true;
  };
  for (std::deque<fs::path> folders{top}; !folders.empty(); folders.pop_front()) {
    const fs::path& folder = folders.front();
    const auto entries = entries_of(folder, folder == top ? SIZE_MAX : entries_left);
    if (folder != top && entries.size() > entries_left) {
      create_symlink(folder, copy_of(folder));
      continue;
    }
    if (folder != top) entries_left -= entries.size();
    create_directory(copy_of(folder));
    for (const fs::directory_entry& entry : entries) {
      std::error_code gone;
      const bool is_link = entry.is_symlink(gone);
      if (is_link && is_link_into_one(entry)) continue;
      names_.insert(entry.path().lexically_relative(top));
      if (!is_link && entry.is_directory(gone) && may_hold_state(entry)) {
        folders.push_back(entry);
      } else if (is_link || !copy_file_of(entry)) {
        create_symlink(entry, copy_of(entry));
      }
    }
  }
}

// For paths that begin with "..".
void WorkingCopy::link_surroundings(const fs::path& top) const {
  for (fs::path inner = top; inner.has_relative_path(); inner = inner.parent_path()) {
    for (const fs::directory_entry& entry : entries_of(inner.parent_path())) {
      if (entry.path() != inner) create_symlink(entry, copy_of(entry));
    }
  }
}

void WorkingCopy::restore_changes(const fs::path& folder) {
  std::ifstream deleted(folder / kDeleted);
  // Only names of the copy itself, so that nothing is deleted through a link.
  for (std::string name; std::getline(deleted, name, '\0');) {
    if (names_.contains(name)) remove_all(path_ / name);
  }
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(folder)) {
    if (!file.is_regular_file() || file.path() == folder / kDeleted) continue;
    fs::path place = path_;
    bool above = true;
    for (const fs::path& step : file.path().lexically_relative(folder)) {
      above &= step == kParent && place != root_ / kTree;
      place = above ? place.parent_path() : place / step;
    }
    create_directories(place.parent_path());
    remove(place);
    copy_file(file, place);
    copies_.erase(place.lexically_relative(path_));
  }
}

// A kill at any step leaves what the next call needs.
void WorkingCopy::keep_changes(const fs::path& root, const fs::path& folder) {
  std::ifstream file(root / kList);
  if (const Json list = Json::from_cbor(file, true, false); !list.is_discarded()) {
    gather_changes(root, list);
    remove_all(folder);
    remove(root / kList);
  }
  if (!exists(root / kKept)) return;
  create_directories(folder.parent_path());
  std::error_code elsewhere;  // on another volume
  rename(root / kKept, folder, elsewhere);
  if (elsewhere)
    copy(root / kKept, folder, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
}

}  // namespace kestrel::shard
