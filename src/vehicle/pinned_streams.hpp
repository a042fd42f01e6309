// Kestrel numbers its own streams after those of the file, so a new stream would move them. A run's record
// keeps them in place. Firmware has none, and would read its old log wrongly.
#pragma once

#include <filesystem>

#include "vehicle/vehicle.hpp"

namespace kestrel::vehicle {

// Throws InputError unless the file from which that vehicle was loaded pins them all.
void require_pinned_streams(const Vehicle& vehicle, const std::filesystem::path& file);

}  // namespace kestrel::vehicle
