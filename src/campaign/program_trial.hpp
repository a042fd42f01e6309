// A run of a campaign that needs a folder: its vehicle names programs, or it resumes an earlier run.
#pragma once

#include <filesystem>

#include "campaign/isolation.hpp"
#include "campaign/scratch.hpp"
#include "sim/simulation.hpp"
#include "verify/verdict.hpp"

namespace kestrel::campaign {

bool has_programs(const vehicle::Vehicle& vehicle);

// The run that a generated vehicle's job resumes, if it has a retired node. That one has no
// faults, has everything that is now retired, and lacks the last stream.
std::optional<sim::Job> earlier_run(const sim::Job& job);

// Among the counters of a run in which a node was killed or stopped from outside.
inline constexpr const char* kDisturbed = "disturbed";

// A new one, with an absolute path.
std::filesystem::path make_run_folder(const std::filesystem::path& scratch);
void remove_run_folder(const std::filesystem::path& folder);

// For a child process: runs the job, after any earlier one, in a folder under `scratch`, which it then
// removes, and returns what `digest` makes of the verdict. Throws if the run ends without one. The observers
// have seen the record by then.
Json run_in_folder(const sim::Job& job, const std::optional<sim::Job>& earlier, const Scratch& scratch,
                   const std::function<Json(const verify::Verdict&)>& digest,
                   std::span<record::Observer* const> observers = {}, const sim::OnMark& on_mark = {});

// Those of a campaign that was killed. No other may be using that folder.
void remove_abandoned_runs(const std::filesystem::path& scratch);

}  // namespace kestrel::campaign
