// Moves and deletes a run's files. Mount points stay where they are, and only their contents go.
#pragma once

#include <filesystem>

namespace kestrel::store {

// Renames a file or folder. If it is a relative link, or has some in it, they lead where they did.
void move_with_links(const std::filesystem::path& from, const std::filesystem::path& to);
void clear(const std::filesystem::path& path);

}  // namespace kestrel::store
