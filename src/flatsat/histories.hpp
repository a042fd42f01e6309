// Puts the histories in a flatsat's folder together, as if one run had recorded them.
#pragma once

#include <filesystem>

#include "record/observer.hpp"

namespace kestrel::flatsat {

// Time 0 is the first view. The end of each life becomes a crash, and each later start a restart. The lines
// of `faults.jsonl`, in which the user may tell of faults that no node can see, are added too. Returns the
// failures of programs. Throws vehicle::InputError if a node is still running, or none has ever been a
// member.
std::vector<record::ProgramFailure> replay(const std::filesystem::path& folder,
                                           const vehicle::Vehicle& vehicle, record::Observer& observer);

}  // namespace kestrel::flatsat
