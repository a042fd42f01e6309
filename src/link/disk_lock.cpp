#include "link/disk_lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "disk/medium.hpp"

namespace kestrel::link {

// Each node has one byte of a file beside the disks, which users move and replace. Unlike flock, a record
// lock names its holder, and does not pass to a program's forked workers.
Fd lock_disk(const std::filesystem::path& folder, int node, const Channel& bus) {
  using ByteLock = struct flock;
  constexpr std::chrono::seconds kTimeToDie{3};
  std::error_code shown_by_open;
  std::filesystem::create_directories(folder, shown_by_open);
  Fd file(::open((folder / kLivesFile).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  const WallClock::time_point deadline = WallClock::now() + kTimeToDie;
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    ByteLock byte{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = node, .l_len = 1, .l_pid = 0};
    // A computer flies on with a disk that is full or failing, and so it does where no lock can be had.
    if (::fcntl(file.get(), F_SETLK, &byte) == 0 || (errno != EAGAIN && errno != EACCES)) return file;
    if (bus.hung_up()) std::raise(SIGKILL);  // this is the earlier life
    // One on another machine, or in another container, has no id here.
    if (::fcntl(file.get(), F_GETLK, &byte) == 0 && byte.l_type != F_UNLCK && byte.l_pid > 0)
      ::kill(byte.l_pid, SIGKILL);
    if (WallClock::now() < deadline) continue;
    throw LinkError(fmt::format("an earlier life still has {}; end that process, and restart the node",
                                disk::disk_folder(folder, node).string()));
  }
}

}  // namespace kestrel::link
