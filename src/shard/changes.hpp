// What programs have changed in a WorkingCopy, as a folder that a user can read and a resume can lay over
// the next copy. It has their files, folders and links, and some hidden notes. Those have the links too, so
// it is whole after a journey on which links are lost.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <vector>

#include "os/file_stamp.hpp"

namespace kestrel::shard {

// What a copy was made with.
struct Given {
  std::filesystem::path tree;  // stands for "/"
  std::filesystem::path top;   // the working directory, in that
  // By path from `tree`. Whatever has another stamp now has been changed.
  std::map<std::string, os::FileStamp> stamps;
};

// For a tree that is itself a copy: the stamp that a file's original has, unless it has been changed.
using OriginalStamp = std::function<os::FileStamp(const os::FileStamp&)>;

struct Gathered {
  std::vector<std::filesystem::path> made;  // the files and folders, for a sync
  std::filesystem::path moved_stand_in;     // any, from the working directory
};
// Adds the changes to that folder of the same volume, and makes it if there are any. The copy stays whole.
Gathered gather_changes(const Given& given, const std::filesystem::path& folder,
                        const OriginalStamp& original = {});

// The folders that those changes are in, from the working directory.
std::vector<std::filesystem::path> folders_of_changes(const std::filesystem::path& folder);
// Writes only inside the tree. What it restores counts as changed again.
void restore_changes(const std::filesystem::path& folder, Given& given);

}  // namespace kestrel::shard
