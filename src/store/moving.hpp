// Moves and deletes a run's files. Mount points stay where they are, and only their contents go.
#pragma once

#include <filesystem>
#include <functional>

namespace kestrel::store {

// Moves a file or folder, also to another file system, and never over a file. If it is a relative link, or
// has some in it, they lead where they did.
void move_with_links(const std::filesystem::path& from, const std::filesystem::path& to);
// Whether there is nothing at or under `path` but folders that can be listed, and plain files that are known.
bool holds_only(const std::filesystem::path& path,
                const std::function<bool(const std::filesystem::path&)>& is_known);
// Only for what has been copied, or has passed that test.
void clear(const std::filesystem::path& path);

}  // namespace kestrel::store
