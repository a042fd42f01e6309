#include "os/file_copy.hpp"

#include <fcntl.h>
#include <sys/sendfile.h>

#include <array>

namespace kestrel::os {
namespace {

void copy_rights(const struct stat& original, const Fd& copy, mode_t more) {
  mode_t mode = (original.st_mode & ACCESSPERMS) | more;
  // The members of another group get what everybody has.
  if (::fchown(copy.get(), -1, original.st_gid) != 0) mode &= ~S_IRWXG | (mode << 3);
  ::fchmod(copy.get(), mode);  // some volumes have no modes, and it then stays as it was made
}

Fd opened(const std::filesystem::path& path, int flags) {
  return Fd(checked(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR), path.c_str()));
}

}  // namespace

struct stat status_of(const std::filesystem::path& path) {
  struct stat status {};
  checked(::lstat(path.c_str(), &status), path.c_str());
  return status;
}

void copy_folder(const struct stat& original, const std::filesystem::path& to) {
  if (::mkdir(to.c_str(), S_IRWXU) != 0 && errno != EEXIST) checked(-1, to.c_str());
  copy_rights(original, opened(to, O_DIRECTORY | O_NOFOLLOW), S_IRWXU);
}

void copy_file(const Fd& from, const struct stat& original, const std::filesystem::path& to) {
  const Fd copy = opened(to, O_WRONLY | O_CREAT | O_EXCL);
  constexpr std::size_t kMostAtOnce = 1 << 30;
  off_t done = 0;
  while (checked(static_cast<int>(TEMP_FAILURE_RETRY(::sendfile(copy.get(), from.get(), &done, kMostAtOnce))),
                 to.c_str()) != 0)
    continue;
  copy_rights(original, copy, 0);
  checked(::futimens(copy.get(), std::array{original.st_atim, original.st_mtim}.data()), to.c_str());
}

// To sync the whole volume waits for what others have written too, but a million syncs would take an hour.
void sync_all(const std::vector<std::filesystem::path>& paths) {
  constexpr std::size_t kMostSyncs = 1000;
  if (paths.size() > kMostSyncs) {
    checked(::syncfs(opened(paths.front(), O_RDONLY).get()), paths.front().c_str());
    return;
  }
  for (const std::filesystem::path& path : paths) {
    const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    // Some network shares cannot sync a folder, and nobody can sync a file that they may not read.
    if (file ? ::fsync(file.get()) != 0 && errno != EINVAL : errno != EACCES) checked(-1, path.c_str());
  }
}

}  // namespace kestrel::os
