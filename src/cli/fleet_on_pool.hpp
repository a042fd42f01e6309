// A fleet's arguments, on their way to the pool's machines.
#pragma once

#include "cli/run_arguments.hpp"
#include "fleet/pooled/examiner.hpp"

namespace kestrel::cli {

// A vehicle file and a scenario, as some of a fleet's vehicles have them.
struct FleetKind {
  RunArguments given;
  sim::Job job;
  sim::RunOptions options{};
};
using FleetKinds = std::map<int, FleetKind>;  // by item
inline constexpr int kEveryOther = -1;

// With its own seed, but no folder.
fleet::Member member_of(const FleetKinds& kinds, int item);

inline constexpr const char* kFleetPoolKind = "fleet";
// Programs get a folder under `scratch` meanwhile. Throws InputError.
pool::Job pool_job_of(const FleetKinds& kinds, std::span<const std::string> send, Nanos compared,
                      const std::filesystem::path& scratch);
fleet::pooled::Desk desk_with(const std::filesystem::path& scratch);
pool::Perform prepare_fleet(const pool::Job& job, const pool::Workplace& place);

}  // namespace kestrel::cli
