// Shows whether a file has been changed.
#pragma once

#include <sys/stat.h>

#include <array>
#include <cstdint>
#include <filesystem>

namespace kestrel::os {

// It has the inode and its time of change, which no program can set. The rest covers a change that comes
// within one tick of that clock. It lacks the size, which is all that a power loss alters in an unsynced
// file.
// On tmpfs a write through a mapping changes no time, so there it has a digest of the contents too.
using FileStamp = std::array<std::int64_t, 6>;

inline std::int64_t nanoseconds_in(const timespec& time) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec);
}

FileStamp stamp_of(const std::filesystem::path& file, const struct stat& status);

inline mode_t mode_in(const FileStamp& stamp) { return static_cast<mode_t>(stamp[3]); }

}  // namespace kestrel::os
