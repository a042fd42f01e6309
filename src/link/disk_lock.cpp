#include "link/disk_lock.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <csignal>

#include "can/units.hpp"
#include "disk/medium.hpp"
#include "os/retry.hpp"

namespace kestrel::link {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBadge = "kestrel-life";
constexpr std::chrono::seconds kLockPatience{3};

bool has_badge(pid_t pid) {
  const fs::path badge = fmt::format("/memfd:{} (deleted)", kBadge);
  std::error_code hidden;
  for (fs::directory_iterator file(fmt::format("/proc/{}/fd", pid), hidden), end; file != end;
       file.increment(hidden)) {
    if (read_symlink(file->path(), hidden) == badge) return true;
  }
  return false;
}

// The handle comes before the proof, so that the signal cannot reach a later process with the same id.
void kill_if_a_life(pid_t holder, const os::FileLock& lock, int byte) {
  const Fd process(static_cast<int>(::syscall(SYS_pidfd_open, holder, 0)));
  if (process && has_badge(holder) && lock.holder_of_byte(byte) == holder)
    ::syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0);
}

// Returns who is still in the way, in words, or nothing once the byte is locked.
std::string await_byte(os::FileLock& lock, int byte, const std::function<void(pid_t)>& on_holder = {}) {
  pid_t holder = 0;
  const auto take = [&] {
    if (lock.try_lock_byte(byte)) return true;
    holder = lock.holder_of_byte(byte).value_or(0);
    if (on_holder) on_holder(holder);
    return false;
  };
  if (os::retry(std::chrono::milliseconds(1), kLockPatience, take)) return {};
  if (holder == 0) return "a process in another container or machine";
  return has_badge(holder) ? "an earlier life" : fmt::format("process {}", holder);
}

// It differs once the disk has been written. Nothing if that cannot be told.
std::optional<std::string> state_of(const fs::path& disk) try {
  const std::vector<disk::SegmentId> segments = disk::segments_in(disk);
  if (segments.empty()) return "";
  const fs::path newest = disk::segment_file(disk, segments.back());
  return fmt::format("{} {} {}", segments.back(), file_size(newest),
                     last_write_time(newest).time_since_epoch().count());
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

void require_disk_locks(const fs::path& folder) {
  os::FileLock lock(folder / kLivesFile);
  if (const std::string holder = await_byte(lock, kMaxNodes); !holder.empty()) {
    throw LinkError(fmt::format("{} has locked {}; try again when it has finished", holder,
                                (folder / kLivesFile).string()));
  }
}

DiskLock::DiskLock(const fs::path& folder, int node, const std::function<bool()>& is_dropped)
    : folder_(folder), node_(node), badge_(checked(::memfd_create(kBadge, MFD_CLOEXEC), "memfd_create")) {
  try {
    fs::create_directories(folder);
    os::FileLock lock(folder / kLivesFile);
    const std::string holder = await_byte(lock, node, [&](pid_t pid) {
      if (is_dropped()) std::raise(SIGKILL);
      kill_if_a_life(pid, lock, node);
    });
    if (!holder.empty()) {
      throw LinkError(fmt::format("{} still has the lock of {}; end that process, and restart the node",
                                  holder, disk::disk_folder(folder, node).string()));
    }
    lock_ = std::move(lock);
  } catch (const std::system_error& error) {
    fmt::print(stderr, "kestrel: {} will not be written until it can be locked: {}\n",
               disk::disk_folder(folder, node).string(), error.what());
    disk_at_start_ = state_of(disk::disk_folder(folder, node));
  }
}

bool DiskLock::is_held() try {
  if (lock_ || !disk_at_start_) return static_cast<bool>(lock_);
  os::FileLock lock(folder_ / kLivesFile);
  if (!lock.try_lock_byte(node_)) return false;
  if (std::exchange(disk_at_start_, std::nullopt) == state_of(disk::disk_folder(folder_, node_)))
    lock_ = std::move(lock);
  return static_cast<bool>(lock_);
} catch (const std::system_error&) {
  return false;
}

}  // namespace kestrel::link
