// Copies that are no more open to other users than their originals. All throw std::system_error.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <vector>

#include "os/fd.hpp"

namespace kestrel::os {

// Of a link itself.
struct stat status_of(const std::filesystem::path& path);

// An empty folder, which its owner can always fill and remove.
void copy_folder(const struct stat& original, const std::filesystem::path& to);
// With the original's times. `from` is that file, or another that has the wanted contents.
void copy_file(const Fd& from, const struct stat& original, const std::filesystem::path& to);

// Returns once these files and folders of one volume would outlast a power loss.
void sync_all(const std::vector<std::filesystem::path>& paths);

}  // namespace kestrel::os
