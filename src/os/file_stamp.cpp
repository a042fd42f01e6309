#include "os/file_stamp.hpp"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <fstream>
#include <map>

namespace kestrel::os {
namespace {

bool is_in_memory(const std::filesystem::path& file, dev_t volume) {
  static std::map<dev_t, bool> known;
  const auto [found, is_new] = known.try_emplace(volume);
  if (struct statfs about{}; is_new && ::statfs(file.c_str(), &about) == 0)
    found->second = about.f_type == TMPFS_MAGIC || about.f_type == RAMFS_MAGIC;
  return found->second;
}

std::int64_t digest_of(const std::filesystem::path& file) {
  std::uint64_t digest = 0;
  std::ifstream bytes(file);
  for (std::array<char, 1 << 14> block{}; bytes.read(block.data(), block.size()).gcount() > 0;)
    digest =
        digest * 31 + std::hash<std::string_view>{}({block.data(), static_cast<std::size_t>(bytes.gcount())});
  return static_cast<std::int64_t>(digest);
}

}  // namespace

FileStamp stamp_of(const std::filesystem::path& file, const struct stat& status) {
  return {static_cast<std::int64_t>(status.st_ino),
          nanoseconds_in(status.st_ctim),
          nanoseconds_in(status.st_mtim),
          status.st_mode,
          static_cast<std::int64_t>(status.st_nlink),
          S_ISREG(status.st_mode) && is_in_memory(file, status.st_dev) ? digest_of(file) : 0};
}

}  // namespace kestrel::os
