// Answers the live page's questions about one vehicle. It runs on the machine that has the vehicle's folder,
// which for a fleet on a pool is a worker.
#pragma once

#include <filesystem>
#include <string>

#include "link/channel.hpp"

namespace kestrel::watch {

// How long a folder is given to become a run's, so that a run and its watcher can be started together.
inline constexpr std::chrono::seconds kPatienceAtStart{2};

// Both are JSON. Throws if the question is malformed, or the record cannot be read.
//
//   {"ask": "standing", "live": BOOL}   how far the record reaches, what has failed, and the status if it is
//   live
//   {"ask": "members"}                  the last view in the record
//   {"ask": "quantities", "find": TEXT} the first names that can be plotted and have that text in them
//   {"ask": "stretch", "from": US, "to": US, "step": US, "plot": [NAME, ...]}   see stretch.hpp
std::string inspect(const std::filesystem::path& folder, const std::string& question);

// The status of the run in that folder, as JSON. Its bus wakes no node for it. Throws link::LinkError.
std::string status_of(const std::filesystem::path& folder,
                      std::chrono::milliseconds patience = link::Channel::kForever);
// Whether that error means that no bus is there.
bool means_no_bus(const link::LinkError& error);

}  // namespace kestrel::watch
