// Gives each branch a copy of the programs' folders, under the very names that those remember.
#pragma once

#include <filesystem>

namespace kestrel::branch {

class Mirror {
 public:
  // Of `usual`, which must be canonical. It makes two more folders beside that.
  explicit Mirror(std::filesystem::path usual);

  // Moves the folder to moved(), and puts a copy in its place. The last copy is used again, as far as it can
  // be.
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
