// The programs of each vehicle work in their own copy of the command's directory, so that no vehicle reads
// another's files. See journal/a-runs-own-files.md.
#pragma once

#include "fleet/fleet.hpp"

namespace kestrel::fleet {

// As sim::run. What the programs have written is then in the run's folder, where a resume finds it.
int run_in_own_directory(const sim::Job& job, const sim::RunOptions& options);
// Where the copy for a run in that folder is, while it lasts.
std::filesystem::path own_directory_of(const std::filesystem::path& run);
// For a run in that folder that was killed: puts those files there, and removes the copy.
void close_own_directory(const std::filesystem::path& run);

}  // namespace kestrel::fleet
