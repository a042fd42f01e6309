// A run of a campaign whose vehicle names programs, and so needs processes and a folder.
#pragma once

#include <filesystem>

#include "campaign/isolation.hpp"
#include "sim/simulation.hpp"
#include "verify/verdict.hpp"

namespace kestrel::campaign {

bool has_programs(const vehicle::Vehicle& vehicle);

// For a child process: runs the job in a folder under `scratch`, which it then removes, and returns what
// `digest` makes of the verdict. Throws if the run ends without one.
Json run_on_processes(const sim::Job& job, const std::filesystem::path& scratch,
                      const std::function<Json(const verify::Verdict&)>& digest);

}  // namespace kestrel::campaign
