// Chooses what a WorkingCopy has copies of.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "vehicle/input_error.hpp"

namespace kestrel::shard {

// A run cannot have the files that it needs, or keep those that it wrote. No program is to blame.
struct CopyError : vehicle::InputError {
  using InputError::InputError;
};

// In a copy's root, the folder that stands for "/".
inline constexpr const char* kCopiedTree = "kestrel-copy";

struct Planned {
  enum class As : std::uint8_t {
    stand_in,
    copy,    // of a file or a link, or of a folder, whose entries are then all planned
    itself,  // a device, pipe or socket, which holds no data
    nothing  // the results of this very command
  };

  As as = As::stand_in;
  struct stat status {};  // only for a copy
};
// By canonical path, so each folder comes before its entries. It begins with "/".
using CopyPlan = std::map<std::string, Planned>;

struct Wishes {
  std::vector<std::filesystem::path> whole;  // however large
  // Folders, of which as much is copied as every run can afford. The first is the working directory.
  std::vector<std::filesystem::path> near;
};

// For a copy under `root`. Throws CopyError if those that are wanted whole are too large.
CopyPlan plan_copy(const Wishes& wishes, const std::filesystem::path& root);

// By their spelling alone. A folder lies in itself.
bool lies_in(const std::filesystem::path& path, const std::filesystem::path& folder);

}  // namespace kestrel::shard
