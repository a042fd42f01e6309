// Moves and deletes a run's files. Mount points stay where they are, and only their contents go.
#pragma once

#include <filesystem>
#include <functional>

namespace kestrel::store {

// What a move may find at its destination. One that was cut short leaves all of a thing at one place, and
// perhaps a copy of some or all of it at the other.
enum class Onto : std::uint8_t { nothing, its_copy };

// Moves a file or folder, also to another file system, and never over a file. If it is a relative link, or
// has some in it, they lead where they did.
void move_with_links(const std::filesystem::path& from, const std::filesystem::path& to,
                     Onto onto = Onto::nothing);
// A synced copy in a new place, with links as they are.
void copy_whole(const std::filesystem::path& from, const std::filesystem::path& to);
// That which a move to this path has left, if it was cut short.
void remove_draft_of(const std::filesystem::path& path);
// Whether there is nothing at or under `path` but folders that can be listed, and plain files that are known.
bool holds_only(const std::filesystem::path& path,
                const std::function<bool(const std::filesystem::path&)>& is_known);
// Only for what has been copied, or has passed that test.
void clear(const std::filesystem::path& path);

}  // namespace kestrel::store
