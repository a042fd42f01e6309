// Shows whether a file has been touched, without reading it.
#pragma once

#include <sys/stat.h>

#include <array>
#include <cstdint>

namespace kestrel::os {

// It has the inode and its time of change, which no program can set. The rest covers a change that comes
// within one tick of that clock. It lacks the size, which is all that a power loss alters in an unsynced
// file.
using FileStamp = std::array<std::int64_t, 5>;

inline std::int64_t nanoseconds_in(const timespec& time) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec);
}

inline FileStamp stamp_of(const struct stat& file) {
  return {static_cast<std::int64_t>(file.st_ino), nanoseconds_in(file.st_ctim), nanoseconds_in(file.st_mtim),
          file.st_mode, static_cast<std::int64_t>(file.st_nlink)};
}

inline mode_t mode_in(const FileStamp& stamp) { return static_cast<mode_t>(stamp[3]); }

}  // namespace kestrel::os
