// Keeps two lives of a computer from sharing its disk, where no one launcher is the parent of both.
#pragma once

#include <functional>
#include <optional>

#include "link/channel.hpp"
#include "os/file_lock.hpp"

namespace kestrel::link {

// Each node has one byte of it. It lies beside the disks, since users move and replace those.
inline constexpr const char* kLivesFile = ".kestrel-lives";

// Before any computer starts in this folder: throws unless their disks can be locked.
void require_disk_locks(const std::filesystem::path& folder);

// For the life that the bus has just seated.
class DiskLock {
 public:
  // Kills an earlier life that still has the disk, and no other process. Throws LinkError if the lock does
  // not come free. If this life `is_dropped` meanwhile, it is the earlier one, and dies.
  DiskLock(const std::filesystem::path& folder, int node, const std::function<bool()>& is_dropped);

  // If not, no lock could be had, as on a failing file system, and this life must not write its disk.
  // Each call then tries again, unless another life has changed the disk since this one began.
  [[nodiscard]] bool is_held();

 private:
  std::filesystem::path folder_;
  int node_;
  std::optional<std::string> disk_at_start_;  // while it may yet get the lock
  Fd badge_;                                  // shows a later life that this process is one
  os::FileLock lock_;
};

}  // namespace kestrel::link
