#include "shard/stand_ins.hpp"

#include <fcntl.h>

#include "os/file_copy.hpp"
#include "os/file_stamp.hpp"
#include "shard/copy_plan.hpp"

namespace kestrel::shard {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCircle = "not-copied";
constexpr const char* kBaitsCircle = "strayed";

void forget_uses(const fs::path& link) {
  constexpr std::array<timespec, 2> kLongAgo{{{0, 0}, {0, UTIME_OMIT}}};
  ::utimensat(AT_FDCWD, link.c_str(), kLongAgo.data(), AT_SYMLINK_NOFOLLOW);
}

bool was_followed(const fs::path& link) { return os::status_of(link).st_atim.tv_sec != 0; }

bool was_used_in(const fs::path& folder) {
  return was_followed(folder / kCircle) && !was_followed(folder / kBaitsCircle);
}

}  // namespace

StandIns::StandIns(const fs::path& folder, const fs::path& bait) : folder_(folder) {
  // A volume that is mounted with noatime stamps nothing.
  if (!make_circles()) {
    std::string in_memory = "/dev/shm/kestrel-XXXXXX";
    os::checked(::mkdtemp(in_memory.data()) != nullptr ? 0 : -1, "/dev/shm");
    folder_ = in_memory;
    is_in_memory_ = true;
    if (!make_circles()) {
      remove_all(folder_);
      throw CopyError("neither " + folder.string() + " nor /dev/shm keeps times of access, which a copy of " +
                      "the working directory needs");
    }
  }
  create_symlink(folder_ / kBaitsCircle, bait);
}

StandIns::~StandIns() {
  if (std::error_code left; is_in_memory_) remove_all(folder_, left);
}

bool StandIns::make_circles() const {
  bool works = true;
  for (const char* name : {kCircle, kBaitsCircle}) {
    const fs::path circle = folder_ / name;
    fs::create_symlink(name, circle);
    forget_uses(circle);
    works &= ::access(circle.c_str(), F_OK) != 0 && was_followed(circle);
    forget_uses(circle);
    works &= !was_followed(circle);
  }
  return works;
}

void StandIns::make(const fs::path& place) {
  // It needs a link of its own that can be stamped.
  const fs::path way = is_in_memory_ ? folder_ / std::to_string(made_++) : folder_;
  if (is_in_memory_) fs::create_symlink(".", way);
  create_symlink(way / kCircle, place);
}

bool StandIns::were_used() const { return was_used_in(folder_); }

bool StandIns::were_used(const fs::path& bait) {
  std::error_code none;
  // Beside it, they may have been moved with it.
  for (const fs::path& folder : {bait.parent_path(), read_symlink(bait, none).parent_path()}) {
    if (folder.is_absolute() && is_symlink(folder / kCircle, none)) return was_used_in(folder);
  }
  return false;
}

bool StandIns::is_one(const fs::path& target) { return target.is_absolute() && target.filename() == kCircle; }

bool StandIns::seems_used(const fs::path& link) const {
  struct stat status {};
  if (::lstat(link.c_str(), &status) != 0) return false;  // first, since to read a link stamps it too
  std::error_code no_link;
  const fs::path target = read_symlink(link, no_link);
  if (!is_one(target)) return false;
  if (is_in_memory_) status = os::status_of(target.parent_path());
  return os::nanoseconds_in(status.st_atim) != os::nanoseconds_in(status.st_mtim);
}

}  // namespace kestrel::shard
