// Turns a capture of the buses into the history that a listening node would have had, with the core's own
// code.
#pragma once

#include <cstdio>
#include <filesystem>

#include "vehicle/vehicle.hpp"

namespace kestrel::trace {

// Writes JSON Lines to `out`, and tells standard error of each gap. Throws vehicle::InputError, also if
// nothing could be decoded.
void decode_capture(const vehicle::Vehicle& vehicle, const std::filesystem::path& capture,
                    const std::vector<std::string>& interfaces, std::FILE* out);

}  // namespace kestrel::trace
