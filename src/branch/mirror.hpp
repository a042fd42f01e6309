// Gives each branch a copy of the programs' folders, under the very names that those remember.
#pragma once

#include <filesystem>
#include <map>
#include <stdexcept>

#include "os/file_stamp.hpp"

namespace kestrel::branch {

// It holds what a copy would not be the same as.
struct Uncopyable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class Mirror {
 public:
  // Of `usual`, which must be canonical. It makes two more folders beside that.
  explicit Mirror(std::filesystem::path usual);

  // Moves the folder to moved(), and puts a copy in its place. The last copy is used again, as far as it can
  // be.
  // Throws Uncopyable, and has then moved nothing.
  void put_up();
  void take_down();
  [[nodiscard]] const std::filesystem::path& usual() const { return usual_; }
  [[nodiscard]] const std::filesystem::path& moved() const { return moved_; }
  // The stamp that a file had when the one with this stamp was copied from it; if none was, this one.
  [[nodiscard]] os::FileStamp original_of(const os::FileStamp& stamp) const;

 private:
  struct Original {
    os::FileStamp stamp;
    bool had_settled;  // so any later change would alter that
  };

  void bring_up_to_date(const std::filesystem::path& from, const std::filesystem::path& to);
  [[nodiscard]] bool is_copy_of(const std::filesystem::path& copy, const os::FileStamp& original) const;

  std::filesystem::path usual_;
  std::filesystem::path moved_;
  std::filesystem::path spare_;
  std::int64_t settled_ns_ = 0;  // a file that changed before this time cannot change again within that tick
  std::map<os::FileStamp, Original> originals_;  // by the stamps of their copies
};

}  // namespace kestrel::branch
