#include "store/moving.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <vector>

#include "vehicle/text_file.hpp"

namespace kestrel::store {
namespace {

namespace fs = std::filesystem;

// A file has this ending until it has been copied whole.
constexpr const char* kDraft = ".kestrel-draft";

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

void relink(const fs::path& link, const fs::path& target) {
  const fs::path fresh = link.string() + kDraft;
  fs::remove(fresh);
  fs::create_symlink(target, fresh);
  fs::rename(fresh, link);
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
  if (from.extension() == kDraft) return;
  if (is_directory(symlink_status(from))) {
    // What was private stays so.
    if (fs::create_directory(to)) fs::permissions(to, status(from).permissions() | fs::perms::owner_all);
    for (const fs::path& inside : contents_of(from)) copy_missing(inside, to / inside.filename());
    vehicle::sync_to_disk(to);
  } else if (exists(symlink_status(to))) {
    return;
  } else if (is_symlink(from)) {
    fs::copy_symlink(from, to);
  } else {
    const fs::path draft = to.string() + kDraft;
    fs::remove(draft);
    fs::copy_file(from, draft);
    last_write_time(draft, last_write_time(from));
    vehicle::sync_to_disk(draft);
    fs::rename(draft, to);
  }
}

// Whether they differ in anything that both have.
bool differ(const fs::path& one, const fs::path& other) {
  const fs::file_type type = symlink_status(other).type();
  if (type != symlink_status(one).type()) return type != fs::file_type::not_found;
  if (type == fs::file_type::symlink) return read_symlink(one) != read_symlink(other);
  if (type == fs::file_type::directory) {
    return std::ranges::any_of(
        contents_of(one), [&](const fs::path& inside) { return differ(inside, other / inside.filename()); });
  }
  std::ifstream first(one, std::ios::binary);
  std::ifstream second(other, std::ios::binary);
  using Bytes = std::istreambuf_iterator<char>;
  return !first || !second || !std::equal(Bytes(first), Bytes(), Bytes(second), Bytes());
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
    fs::remove(to.string() + kDraft);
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

void move_with_links(const fs::path& from, const fs::path& to, Onto onto) {
  fs::create_directories(to.parent_path());
  const fs::path source = canonical(from.parent_path()) / from.filename();
  const fs::path destination = canonical(to.parent_path()) / to.filename();
  if (!holds_only(destination, [](const fs::path&) { return false; })) {
    if (onto == Onto::nothing || differ(source, destination))
      throw std::runtime_error("cannot move " + from.string() + ", since " + to.string() + " is in the way");
    copy_missing(source, destination);
    vehicle::sync_to_disk(destination.parent_path());
    return clear(source);
  }
  // The links are absolute on the way, so that they are right wherever a kill leaves them.
  const std::map<fs::path, fs::path> links = links_out_of(source);
  const auto make_relative = [&](const fs::path& place) {
    for (const auto& [was, target] : links) {
      const fs::path link = was == source ? place : place / was.lexically_relative(source);
      if (read_symlink(link).is_absolute()) relink(link, target.lexically_relative(link.parent_path()));
    }
  };
  try {
    for (const auto& [link, target] : links) relink(link, target);
    if (!try_rename(source, destination)) copy_and_clear(source, destination);
  } catch (const std::runtime_error&) {
    make_relative(source);
    throw;
  }
  make_relative(destination);
}

void copy_whole(const fs::path& from, const fs::path& to) { copy_missing(from, to); }

void remove_draft_of(const fs::path& path) { fs::remove(path.string() + kDraft); }

}  // namespace kestrel::store
