// Gives each branch a copy of the programs' folders, under the very names that those remember.
#pragma once

#include <filesystem>
#include <stdexcept>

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

 private:
  void bring_up_to_date(const std::filesystem::path& from, const std::filesystem::path& to) const;

  std::filesystem::path usual_;
  std::filesystem::path moved_;
  std::filesystem::path spare_;
  // A file with an earlier time had stopped changing when it was last copied.
  std::filesystem::file_time_type settled_ = std::filesystem::file_time_type::min();
};

}  // namespace kestrel::branch
