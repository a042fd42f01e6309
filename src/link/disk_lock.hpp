// Keeps two lives of a computer from sharing its disk, where no one launcher is the parent of both.
#pragma once

#include <filesystem>

#include "link/channel.hpp"

namespace kestrel::link {

inline constexpr const char* kLivesFile = ".kestrel-lives";

// For the life that the bus has just seated, until it closes the result. It kills an earlier life that still
// has the disk, and throws LinkError if that one does not end.
Fd lock_disk(const std::filesystem::path& folder, int node, const Channel& bus);

}  // namespace kestrel::link
