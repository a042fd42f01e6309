// The programs of each vehicle work in their own copy of the command's directory, so that no vehicle reads
// another's files. See journal/a-runs-own-files.md.
#pragma once

#include "fleet/fleet.hpp"

namespace kestrel::fleet {

// As sim::run. What the programs have written is then in the run's folder, where a resume finds it.
// If they use what was not copied, it throws shard::CopyError, and leaves no summary. With `lack_note`, it
// says so in that file instead, before its escort can hear of any failure.
int run_in_own_directory(const sim::Job& job, const sim::RunOptions& options,
                         const std::filesystem::path& lack_note = {});
// Where the copy for a run in that folder is, while it lasts.
std::filesystem::path own_directory_of(const std::filesystem::path& run);
// For a run in that folder that was killed: puts those files there, and removes the copy. If it throws,
// the copy stays for the next command.
void close_own_directory(const std::filesystem::path& run);

}  // namespace kestrel::fleet
