#include "branch/mirror.hpp"

#include <fcntl.h>

#include <set>

#include "os/file_copy.hpp"

namespace kestrel::branch {
namespace {

namespace fs = std::filesystem;

// Two writes that are closer than a tick of the kernel's clock may give a file the same time.
constexpr std::chrono::milliseconds kLongestTick{20};

}  // namespace

Mirror::Mirror(fs::path usual)
    : usual_(std::move(usual)), moved_(usual_.string() + "-moved"), spare_(usual_.string() + "-spare") {
  create_directory(spare_);
}

void Mirror::put_up() {
  settled_ns_ =
      std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch() - kLongestTick).count();
  bring_up_to_date(usual_, spare_);
  rename(usual_, moved_);
  rename(spare_, usual_);
}

void Mirror::take_down() {
  rename(usual_, spare_);
  rename(moved_, usual_);
}

os::FileStamp Mirror::original_of(const os::FileStamp& stamp) const {
  const auto found = originals_.find(stamp);
  return found == originals_.end() ? stamp : found->second.stamp;
}

bool Mirror::is_copy_of(const fs::path& copy, const os::FileStamp& original) const {
  const auto found = originals_.find(os::stamp_of(copy, os::status_of(copy)));
  return found != originals_.end() && found->second.had_settled && found->second.stamp == original;
}

void Mirror::bring_up_to_date(const fs::path& from, const fs::path& to) {
  std::set<std::string> copies;
  for (const fs::path& copy : fs::directory_iterator(to)) copies.insert(copy.filename());
  for (const fs::path& entry : fs::directory_iterator(from)) {
    const bool has_copy = copies.erase(entry.filename()) != 0;
    const fs::path place = to / entry.filename();
    const struct stat status = os::status_of(entry);
    if (S_ISDIR(status.st_mode)) {
      if (has_copy && !is_directory(symlink_status(place))) remove(place);
      ::mkdir(place.c_str(), S_IRWXU);
      ::chmod(place.c_str(), S_IRWXU);
      bring_up_to_date(entry, place);
      ::chmod(place.c_str(), status.st_mode);
      continue;
    }
    if (!(S_ISREG(status.st_mode) || S_ISLNK(status.st_mode)) || status.st_nlink > 1)
      throw Uncopyable("a program has made a hard link, a socket or a pipe among its files");
    const os::FileStamp stamp = os::stamp_of(entry, status);
    if (has_copy && is_copy_of(place, stamp)) continue;
    remove_all(place);
    if (S_ISLNK(status.st_mode)) {
      copy_symlink(entry, place);
    } else {
      os::copy_file(os::Fd(os::checked(::open(entry.c_str(), O_RDONLY | O_CLOEXEC), entry.c_str())), status,
                    place);
    }
    originals_[os::stamp_of(place, os::status_of(place))] = {
        stamp, os::nanoseconds_in(status.st_ctim) < settled_ns_};
  }
  for (const std::string& name : copies) remove_all(to / name);
  last_write_time(to, last_write_time(from));
}

}  // namespace kestrel::branch
