#include "shard/changes.hpp"

#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "os/file_copy.hpp"
#include "shard/copy_plan.hpp"
#include "shard/stand_ins.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::shard {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

// Each word of a note ends with a zero byte. Paths are from the working directory.
constexpr const char* kDeletedNote = ".kestrel-deleted";
constexpr const char* kLinksNote = ".kestrel-links";  // each link, and then its target
// The folder that stands for "..", if the programs have one of the usual name.
constexpr const char* kAboveNote = ".kestrel-above";
constexpr const char* kUsualAbove = "parent";

Words read_note(const fs::path& file) {
  Words words;
  std::ifstream note(file);
  for (std::string word; std::getline(note, word, '\0');) words.push_back(word);
  return words;
}

struct Change {
  fs::path name;  // from the working directory
  fs::path file;
  struct stat status {};
};

void copy_change(const Change& change, const fs::path& place) {
  const bool is_closed = (change.status.st_mode & S_IRUSR) == 0;
  if (is_closed) ::chmod(change.file.c_str(), change.status.st_mode | S_IRUSR);
  const os::Fd file(os::checked(::open(change.file.c_str(), O_RDONLY | O_CLOEXEC), change.file.c_str()));
  if (is_closed) ::chmod(change.file.c_str(), change.status.st_mode);
  os::copy_file(file, change.status, place);
}

// Another name for the same file if the volume allows it, so that a large one costs nothing.
void give_second_name(const Change& change, const fs::path& place) {
  fs::remove_all(place);
  if (::link(change.file.c_str(), place.c_str()) != 0 && S_ISREG(change.status.st_mode))
    copy_change(change, place);
}

class Gatherer {
 public:
  Gatherer(const Given& given, fs::path folder, const OriginalStamp& original)
      : given_(given), folder_(std::move(folder)), original_(original) {}

  Gathered gather() {
    look_in("");
    Words deleted;
    for (const auto& [name, stamp] : given_.stamps) {
      if (!found_.contains(name) && !is_cache(name)) deleted.push_back(from_top(name));
    }
    if (changes_.empty() && deleted.empty()) return gathered_;
    while (std::ranges::any_of(changes_, [&](const Change& one) { return is_taken_for_above(one.name); }))
      above_ += '_';
    make_top();
    Words links;
    for (const Change& change : changes_) {
      const fs::path place = make_way_to(S_ISDIR(change.status.st_mode) ? change.name / "" : change.name);
      if (S_ISDIR(change.status.st_mode)) continue;
      if (S_ISLNK(change.status.st_mode)) {
        links.insert(links.end(), {change.name, target_of(change.file)});
        fs::remove(place);
        fs::create_symlink(links.back(), place);
        continue;
      }
      give_second_name(change, place);
      if (S_ISREG(change.status.st_mode)) gathered_.made.push_back(place);
    }
    write_note(kDeletedNote, deleted);
    write_note(kLinksNote, links);
    if (above_ != kUsualAbove) write_note(kAboveNote, {above_});
    return gathered_;
  }

 private:
  // Python makes it again.
  static bool is_cache(const fs::path& name) { return std::ranges::count(name, "__pycache__") != 0; }

  [[nodiscard]] fs::path from_top(const std::string& name) const {
    return (given_.tree / name).lexically_relative(given_.top);
  }

  void look_in(const std::string& folder) {
    for (const fs::path& file : fs::directory_iterator(given_.tree / folder)) {
      const std::string name = folder + file.filename().string();
      const struct stat status = os::status_of(file);
      const bool is_folder = S_ISDIR(status.st_mode);
      if (is_folder && (status.st_mode & S_IRWXU) != S_IRWXU) ::chmod(file.c_str(), status.st_mode | S_IRWXU);
      const auto given = given_.stamps.find(name);
      if (given != given_.stamps.end()) found_.insert(name);
      const os::FileStamp own = os::stamp_of(file, status);
      const os::FileStamp stamp = original_ ? original_(own) : own;
      const bool is_same =
          given != given_.stamps.end() &&
          (is_folder ? os::mode_in(given->second) == status.st_mode : given->second == stamp);
      if (!is_same && !is_cache(name)) {
        if (!S_ISLNK(status.st_mode) || !StandIns::is_one(read_symlink(file))) {
          changes_.push_back({from_top(name), file, status});
        } else if (given == given_.stamps.end() || given->second.front() != stamp.front()) {
          gathered_.moved_stand_in = from_top(name);
        }
      }
      if (is_folder) look_in(name + '/');
    }
  }

  // The next copy may be in another place.
  [[nodiscard]] fs::path target_of(const fs::path& link) const {
    const fs::path target = read_symlink(link);
    return lies_in(target, given_.tree) ? target.lexically_relative(link.parent_path()) : target;
  }

  [[nodiscard]] bool is_taken_for_above(const fs::path& name) const {
    const auto first = std::ranges::find_if(name, [](const fs::path& step) { return step != ".."; });
    return first != name.end() && *first == above_;
  }

  // Others may enter it only if they can reach the working directory.
  void make_top() {
    struct stat status = os::status_of(given_.top);
    for (fs::path above = given_.top; above != given_.tree; above = above.parent_path()) {
      const struct stat on_the_way = os::status_of(above);
      if ((on_the_way.st_mode & S_IXOTH) != 0) continue;
      const bool lets_group_in = (on_the_way.st_mode & S_IXGRP) != 0 && on_the_way.st_gid == status.st_gid;
      status.st_mode &= lets_group_in ? ~S_IRWXO : ~(S_IRWXG | S_IRWXO);
    }
    os::copy_folder(status, folder_);
    gathered_.made.push_back(folder_);
  }

  // Makes the folders of that path, and gives its place among the changes.
  fs::path make_way_to(const fs::path& name) {
    fs::path place = folder_;
    fs::path original = given_.top;
    for (const fs::path& step : name.parent_path()) {
      if (step == ".") continue;
      place /= step == ".." ? fs::path(above_) : step;
      original = step == ".." ? original.parent_path() : original / step;
      if (!made_folders_.insert(place).second) continue;
      os::copy_folder(os::status_of(original), place);
      gathered_.made.push_back(place);
    }
    return place / name.filename();
  }

  void write_note(const char* name, const Words& words) {
    if (words.empty()) return;
    fs::remove(folder_ / name);
    std::ofstream note(folder_ / name);
    for (const std::string& word : words) note << word << '\0';
    if (!note.flush()) os::checked(-1, folder_.c_str());
    gathered_.made.push_back(folder_ / name);
  }

  const Given& given_;
  fs::path folder_;
  const OriginalStamp& original_;
  std::set<std::string> found_;
  std::vector<Change> changes_;
  std::string above_ = kUsualAbove;
  std::set<fs::path> made_folders_;
  Gathered gathered_;
};

// Each folder comes before what it holds. The links are left to their note.
std::vector<Change> changes_in(const fs::path& folder) {
  const Words above_note = read_note(folder / kAboveNote);
  const fs::path above = above_note.empty() ? kUsualAbove : above_note.front();
  std::vector<Change> changes;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    const fs::path place = entry.path().lexically_relative(folder);
    if (entry.is_symlink() || place == kDeletedNote || place == kLinksNote || place == kAboveNote) continue;
    Change change{{}, entry, os::status_of(entry)};
    bool is_above = true;
    for (const fs::path& step : place.parent_path()) {
      is_above &= step == above;
      change.name /= is_above ? ".." : step;
    }
    change.name /= is_above && place.filename() == above && entry.is_directory() ? ".." : place.filename();
    changes.push_back(std::move(change));
  }
  return changes;
}

class Restorer {
 public:
  explicit Restorer(Given& given) : given_(given) {}

  void remove(const fs::path& name) const {
    // A given name has only real folders above it, since nothing has been restored yet.
    const fs::path place = place_of(name);
    if (given_.stamps.contains(place.lexically_relative(given_.tree)) && !lies_in(given_.top, place))
      fs::remove_all(place);
  }

  void put(const Change& change) {
    const fs::path place = make_room_for(change.name, S_ISDIR(change.status.st_mode));
    if (S_ISDIR(change.status.st_mode)) {
      if (!lies_in(given_.top, place)) os::copy_folder(change.status, place);
    } else if (const auto [first, is_first] = by_inode_.emplace(change.status.st_ino, place);
               !is_first && change.status.st_nlink > 1) {
      create_hard_link(first->second, place);
    } else if (S_ISREG(change.status.st_mode)) {
      copy_change(change, place);
    } else {
      os::checked(::mknod(place.c_str(), change.status.st_mode, change.status.st_rdev), place.c_str());
    }
  }

  void put_link(const fs::path& name, const fs::path& target) {
    create_symlink(target, make_room_for(name, false));
  }

 private:
  // As the kernel does, it stays at "/".
  [[nodiscard]] fs::path place_of(const fs::path& name) const {
    const fs::path real = ("/" / given_.top.lexically_relative(given_.tree) / name).lexically_normal();
    const fs::path place = given_.tree / real.relative_path();
    return place.has_filename() ? place : place.parent_path();
  }

  // It follows no link: whatever is in the way gives way.
  fs::path make_room_for(const fs::path& name, bool is_folder) {
    const fs::path place = place_of(name);
    if (place == given_.tree) return place;
    fs::path at = given_.tree;
    for (const fs::path& step : place.lexically_relative(given_.tree)) {
      at /= step;
      const bool wants_folder = is_folder || at != place;
      if (wants_folder && is_directory(symlink_status(at))) continue;
      fs::remove_all(at);
      if (const auto given = given_.stamps.find(at.lexically_relative(given_.tree));
          given != given_.stamps.end())
        given->second = {};
      if (wants_folder) create_directory(at);
    }
    return place;
  }

  Given& given_;
  std::map<ino_t, fs::path> by_inode_;
};

}  // namespace

Gathered gather_changes(const Given& given, const fs::path& folder, const OriginalStamp& original) {
  return Gatherer(given, folder, original).gather();
}

std::vector<fs::path> folders_of_changes(const fs::path& folder) {
  std::set<fs::path> folders;
  for (const Change& change : changes_in(folder)) {
    if (S_ISDIR(change.status.st_mode) && change.name.filename() != "..") folders.insert(change.name);
  }
  for (const fs::path name : read_note(folder / kDeletedNote)) {
    if (name.has_parent_path() && name.parent_path().filename() != "..") folders.insert(name.parent_path());
  }
  return {folders.begin(), folders.end()};
}

void restore_changes(const fs::path& folder, Given& given) {
  Restorer restorer(given);
  for (const std::string& name : read_note(folder / kDeletedNote)) restorer.remove(name);
  for (const Change& change : changes_in(folder)) restorer.put(change);
  const Words links = read_note(folder / kLinksNote);
  for (std::size_t at = 0; at + 1 < links.size(); at += 2) restorer.put_link(links[at], links[at + 1]);
}

}  // namespace kestrel::shard
