#include "store/moving.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <vector>

#include "vehicle/text_file.hpp"

namespace kestrel::store {
namespace {

namespace fs = std::filesystem;

// The relative links at or under `path` that lead out of it, each with where to.
std::map<fs::path, fs::path> links_out_of(const fs::path& path) {
  std::map<fs::path, fs::path> links;
  const auto note = [&](const fs::path& link) {
    if (!is_symlink(link) || read_symlink(link).is_absolute()) return;
    const fs::path target = (link.parent_path() / read_symlink(link)).lexically_normal();
    if (link == path || *target.lexically_relative(path).begin() == "..") links[link] = target;
  };
  note(path);
  if (is_directory(symlink_status(path))) {
    for (const fs::path& inside :
         fs::recursive_directory_iterator(path, fs::directory_options::skip_permission_denied))
      note(inside);
  }
  return links;
}

bool is_mount_point(const fs::path& path) {
  struct statx about {};
  ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, 0, &about);
  return (about.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

// Whether it is a mount point, or a folder with one in it, which must stay where it is.
bool holds_mount(const fs::path& path) {
  if (!is_directory(symlink_status(path))) return false;
  std::error_code unreadable;
  return is_mount_point(path) || std::any_of(fs::directory_iterator(path, unreadable), {}, holds_mount);
}

// Less what belongs to the volume itself.
std::vector<fs::path> contents_of(const fs::path& folder) {
  std::vector<fs::path> contents(fs::directory_iterator(folder), {});
  if (is_mount_point(folder)) std::erase(contents, folder / "lost+found");
  return contents;
}

// Synced. A file that is there already is kept.
void copy_missing(const fs::path& from, const fs::path& to) {
  if (is_directory(symlink_status(from))) {
    fs::create_directory(to);
    for (const fs::path& inside : contents_of(from)) copy_missing(inside, to / inside.filename());
  } else if (!exists(symlink_status(to))) {
    fs::copy(from, to, fs::copy_options::copy_symlinks);
    if (!is_symlink(to)) last_write_time(to, last_write_time(from));
  }
  if (!is_symlink(to)) vehicle::sync_to_disk(to);
}

// One of the two is whole at every moment, and `from` is if this throws.
void copy_and_clear(const fs::path& from, const fs::path& to) {
  bool copied = false;
  try {
    copy_missing(from, to);
    vehicle::sync_to_disk(to.parent_path());
    copied = true;
    clear(from);
  } catch (const std::runtime_error&) {
    if (copied) copy_missing(to, from);
    clear(to);
    throw;
  }
}

// False if only a copy can get it there, as from one volume to another, or out of a container's image.
bool try_rename(const fs::path& from, const fs::path& to) {
  if (holds_mount(from) || holds_mount(to)) return false;
  std::error_code error;
  fs::rename(from, to, error);
  if (error && error != std::errc::cross_device_link)
    throw std::system_error(error, "cannot move " + from.string() + " to " + to.string());
  return !error;
}

}  // namespace

bool holds_only(const fs::path& path, const std::function<bool(const fs::path&)>& is_known) try {
  const fs::file_status status = symlink_status(path);
  if (!is_directory(status)) return !exists(status) || (is_regular_file(status) && is_known(path));
  return std::ranges::all_of(contents_of(path),
                             [&](const fs::path& one) { return holds_only(one, is_known); });
} catch (const fs::filesystem_error&) {
  return false;
}

void clear(const fs::path& path) {
  if (holds_mount(path)) {
    std::ranges::for_each(contents_of(path), clear);
  } else {
    fs::remove_all(path);
  }
}

void move_with_links(const fs::path& from, const fs::path& to) {
  fs::create_directories(to.parent_path());
  const fs::path source = canonical(from.parent_path()) / from.filename();
  const fs::path destination = canonical(to.parent_path()) / to.filename();
  const std::map<fs::path, fs::path> links = links_out_of(source);
  if (!holds_only(destination, [](const fs::path&) { return false; }))
    throw std::runtime_error("cannot move " + from.string() + ", since " + to.string() + " is in the way");
  if (!try_rename(source, destination)) copy_and_clear(source, destination);
  for (const auto& [was, target] : links) {
    const fs::path link = was == source ? destination : destination / was.lexically_relative(source);
    const fs::path fresh = link.string() + ".new";
    fs::create_symlink(target.lexically_relative(link.parent_path()), fresh);
    fs::rename(fresh, link);
  }
}

}  // namespace kestrel::store
