// Which file a name or a descriptor stands for, and how long it is.
//
// Unlike stat, this does not ask for its times. Once those have been seen, Linux gives the next write a time
// of its own, and without a journal the next sync must then write the inode too (journal/the-hosts-disk.md).
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <optional>

namespace kestrel::os {

struct FileIdentity {
  dev_t device = 0;
  ino_t inode = 0;
  std::size_t size = 0;

  [[nodiscard]] bool is(const FileIdentity& other) const {
    return device == other.device && inode == other.inode;
  }
};

// With no name, it is that of the descriptor.
inline std::optional<FileIdentity> identify(int descriptor, const char* name = "") {
  struct statx status {};
  if (::statx(descriptor, name, AT_EMPTY_PATH, STATX_INO | STATX_SIZE, &status) != 0) return std::nullopt;
  return FileIdentity{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino, status.stx_size};
}

inline std::optional<FileIdentity> identify(const std::filesystem::path& path) {
  return identify(AT_FDCWD, path.c_str());
}

}  // namespace kestrel::os
