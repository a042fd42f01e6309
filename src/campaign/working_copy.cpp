#include "campaign/working_copy.hpp"

#include <unistd.h>

#include <algorithm>
#include <deque>
#include <vector>

#include "campaign/relay.hpp"
#include "provenance/provenance.hpp"
#include "shard/ledger.hpp"
#include "store/run_folder.hpp"

namespace kestrel::campaign {
namespace {

namespace fs = std::filesystem;

// Each run pays for these. What does not fit is linked, and so can still be read.
constexpr std::size_t kMostEntries = 2000;
constexpr std::size_t kMostCopies = 256;
constexpr std::uintmax_t kLargestCopy = 1 << 20;
constexpr std::uintmax_t kMostCopiedBytes = 8 << 20;

bool links_blank_files = false;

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
  return name != ".git" && name != "__pycache__" && may_be_written(folder) && !shard::is_claimed(folder) &&
         !exists(store::mark_of(folder, "run")) && !exists(store::mark_of(folder, "fleet"));
}

}  // namespace

WorkingCopy::WorkingCopy(fs::path root) : root_(std::move(root)), path_(copy_of(fs::current_path())) {
  create_directories(path_);
  copy_contents(fs::current_path());
  link_surroundings(fs::current_path());
}

void WorkingCopy::enter() const {
  fs::current_path(path_);
  ::setenv("PWD", path_.c_str(), 1);
}

void WorkingCopy::share_blank_files() { links_blank_files = true; }

fs::path WorkingCopy::copy_of(const fs::path& real) const { return root_ / real.relative_path(); }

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
    copies_[copy] = last_write_time(copy);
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
      if (is_link && is_relayed(entry)) continue;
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

void WorkingCopy::keep_changes(const fs::path& folder) const {
  remove_all(folder);
  std::vector<fs::path> written;
  for (const fs::directory_entry& entry :
       fs::recursive_directory_iterator(root_, fs::directory_options::skip_permission_denied)) {
    if (entry.is_symlink() || !entry.is_regular_file()) continue;
    const auto copy = copies_.find(entry);
    if (copy == copies_.end() || copy->second != entry.last_write_time()) written.push_back(entry);
  }
  for (const fs::path& file : written) {
    fs::path place = folder;
    for (const fs::path& step : file.lexically_relative(path_)) place /= step == ".." ? "parent" : step;
    if (place.parent_path().filename() == "__pycache__") continue;
    create_directories(place.parent_path());
    rename(file, place);
  }
}

}  // namespace kestrel::campaign
