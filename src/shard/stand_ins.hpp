// What has not been copied is a link that leads round in a circle, so that nothing can be read or written
// through it. The kernel stamps each link that it follows, which shows that a program has tried.
#pragma once

#include <filesystem>

namespace kestrel::shard {

class StandIns {
 public:
  // It keeps its circles in that folder. `bait` is made where no program comes.
  StandIns(const std::filesystem::path& folder, const std::filesystem::path& bait);
  StandIns(const StandIns&) = delete;
  StandIns& operator=(const StandIns&) = delete;
  ~StandIns();

  void make(const std::filesystem::path& place);
  // It cannot tell once something else, such as a backup, has gone through all the folders.
  [[nodiscard]] bool were_used() const;

  // Likewise, for those that a killed process has left.
  static bool were_used(const std::filesystem::path& bait);

  // From a link's target.
  static bool is_one(const std::filesystem::path& target);
  // Good enough to name one, once were_used(). False for anything else.
  [[nodiscard]] bool seems_used(const std::filesystem::path& link) const;

 private:
  [[nodiscard]] bool make_circles() const;

  std::filesystem::path folder_;
  bool is_in_memory_ = false;
  std::size_t made_ = 0;
};

}  // namespace kestrel::shard
