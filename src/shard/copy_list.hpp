// The file in a durable copy's root that says what the copy was made with. It is there while the copy is
// whole, and has the only record of its programs' changes.
#pragma once

#include <optional>

#include "shard/changes.hpp"

namespace kestrel::shard {

// Both are synced.
void write_copy_list(const std::filesystem::path& root, const Given& given);
void remove_copy_list(const std::filesystem::path& root);

std::optional<Given> read_copy_list(const std::filesystem::path& root);

}  // namespace kestrel::shard
