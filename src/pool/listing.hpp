// The list of a folder's files, in pages. A flight of some days has more than one message can carry, or than
// can be listed while its asker waits.
#pragma once

#include "pool/connection.hpp"
#include "pool/job.hpp"

namespace kestrel::pool {

struct Listed {
  std::uint64_t bytes = 0;
  mode_t mode = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Listed, bytes, mode)
// By their paths from the folder. A folder's path ends with a slash.
using Listing = std::map<std::string, Listed>;

struct Page {
  Listing files;
  bool is_last = false;
  bool is_forgotten = false;  // the listing is, and must be begun again
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Page, files, is_last, is_forgotten)

// As much as goes in one message, and is gathered well before its asker gives up.
class Helping {
 public:
  static constexpr auto kLongest = kLongestAnswer / 8;

  // Returns whether it is full.
  bool add(std::uint64_t bytes) {
    constexpr std::uint64_t kMostBytes = 512 << 10;
    constexpr std::uint64_t kBytesAround = 32;
    bytes_ += bytes + kBytesAround;
    return bytes_ >= kMostBytes || Clock::now() >= began_ + kLongest;
  }

 private:
  Clock::time_point began_ = Clock::now();
  std::uint64_t bytes_ = 0;
};

class Lister {
 public:
  // Each listing has a name of its own. Its pages are asked for in order from 0, and the latest may be asked
  // for again. They have what is under `part`, which is `folder` or a folder in it that need not exist.
  Page page(const std::string& listing, std::uint64_t number, const std::filesystem::path& folder,
            const std::filesystem::path& part);

 private:
  struct Cursor {
    std::filesystem::recursive_directory_iterator next;
    std::uint64_t pages = 0;  // so far
    Page latest{};
    Clock::time_point used{};
  };

  std::map<std::string, Cursor> cursors_;
};

}  // namespace kestrel::pool
