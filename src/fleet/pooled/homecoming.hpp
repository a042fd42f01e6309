// A finished vehicle's folder, on its way from a worker's shelf into the fleet's folder.
#pragma once

#include "fleet/pooled/papers.hpp"

namespace kestrel::fleet::pooled {

bool is_home(const std::filesystem::path& fleet, std::uint64_t item);

// Copies it to the papers. It changes nothing else until that copy is known to be whole. Throws
// pool::Unavailable.
void download(pool::Connection& connection, const std::filesystem::path& fleet, std::uint64_t item,
              const Landing& landing);
// Once the logbook has that landing. It also completes a move that was cut short, and does nothing if there
// is no whole copy.
void move_in(const std::filesystem::path& fleet, std::uint64_t item);
// In its place, if the vehicle does not count after all. See salvage().
void keep_download_as_salvage(const std::filesystem::path& fleet, std::uint64_t item);

// For a vehicle that was reported as lost, and stays so: copies its Logbook::stranded to the papers, and
// returns where. Throws pool::Unavailable.
std::filesystem::path salvage(pool::Connection& connection, const std::filesystem::path& fleet,
                              std::uint64_t item, const Landing& landing);

}  // namespace kestrel::fleet::pooled
