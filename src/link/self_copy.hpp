// Makes a copy of a user's program that shares nothing with it. See journal/branching-a-run.md.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>

namespace kestrel::link {

struct SelfCopy {
  pid_t pid = -1;        // as fork() gives it. The parent must kill and reap a copy that has an obstacle.
  std::string obstacle;  // in the parent: why a copy would not do, such as "has threads"
};

// The program's folders have been moved to `moved`, and copies of them put back in `usual`. In the copy, its
// open files and its working directory are those. `own` are the descriptors that the caller sees to.
SelfCopy copy_self(std::span<const int> own, const std::filesystem::path& moved,
                   const std::filesystem::path& usual);

}  // namespace kestrel::link
