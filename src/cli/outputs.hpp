// No output option overwrites an input, a record or a disk.
#pragma once

#include <filesystem>
#include <span>
#include <string_view>

#include "record/run.hpp"

namespace kestrel::cli {

// Throws vehicle::InputError if `file`, by any path, is one of those. An empty one is no output.
void require_harmless(std::string_view option, const std::filesystem::path& file,
                      std::span<const record::Input> inputs = {});

}  // namespace kestrel::cli
