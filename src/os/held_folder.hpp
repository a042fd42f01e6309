// A folder that a process goes on writing to by its path. If it is moved or deleted, that path may come to
// lead to somebody else's.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "os/fd.hpp"

namespace kestrel::os {

class HeldFolder {
 public:
  explicit HeldFolder(std::filesystem::path path)
      : path_(std::move(path)), folder_(checked(::open(path_.c_str(), O_PATH | O_CLOEXEC), path_.c_str())) {}

  [[nodiscard]] bool is_in_place() const {
    struct stat held {};
    struct stat named {};
    return ::fstat(folder_.get(), &held) == 0 && ::stat(path_.c_str(), &named) == 0 &&
           held.st_dev == named.st_dev && held.st_ino == named.st_ino;
  }
  void require_in_place() const {
    if (!is_in_place())
      throw std::runtime_error(path_.string() + " was moved or deleted while it was in use");
  }
  // To be asked for each use. It throws likewise.
  [[nodiscard]] const std::filesystem::path& path() const {
    require_in_place();
    return path_;
  }

 private:
  std::filesystem::path path_;
  Fd folder_;  // kept open, so that no other can get its inode
};

}  // namespace kestrel::os
