// Locks on files. Unlike a socket's name, they are seen from other containers and machines.
#pragma once

#include <filesystem>
#include <optional>

#include "os/fd.hpp"

namespace kestrel::os {

enum class Sharing : std::uint8_t { alone, shared };

// A lock lasts until its FileLock is destroyed. The calls that take one return false if another process is in
// the way. They throw std::system_error if no lock can be had at all, which must never pass for having it.
class FileLock {
 public:
  FileLock() = default;
  // Opens the file, or makes an empty one.
  explicit FileLock(const std::filesystem::path& file);
  explicit operator bool() const { return static_cast<bool>(file_); }

  // Of the whole file. Forked processes hold it too.
  [[nodiscard]] bool try_lock(Sharing sharing);
  // Of one byte, for this process alone. It loses that if it closes any descriptor of the same file.
  [[nodiscard]] bool try_lock_byte(int byte);
  // The id of the process that is in the way of that, or 0 if it is in another container or machine.
  [[nodiscard]] std::optional<pid_t> holder_of_byte(int byte) const;

 private:
  [[nodiscard]] bool is_taken(int result) const;

  std::filesystem::path path_;
  Fd file_;
};

}  // namespace kestrel::os
