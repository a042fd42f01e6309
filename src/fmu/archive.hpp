// An FMU's file, which is a zip archive.
#pragma once

#include <filesystem>

namespace kestrel::fmu {

// Throws vehicle::InputError unless every member is whole, and has been written inside the folder.
void unpack(const std::filesystem::path& file, const std::filesystem::path& folder);

}  // namespace kestrel::fmu
