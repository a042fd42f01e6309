// Whether `kestrel fleet --pool` follows the fleet that its folder has, or begins another.
#pragma once

#include "fleet/fleet.hpp"
#include "fleet/pooled/papers.hpp"

namespace kestrel::fleet::pooled {

// The folder's charter, if this command has begun that fleet and not finished it. `job` then becomes the one
// that was submitted, whatever has been edited since. Throws InputError if another fleet is in the way.
std::optional<Charter> charter_to_follow(const Spec& spec, pool::Job& job, pool::Connection& connection);

// Whether these very words began the folder's fleet, which has neither ended nor been stopped.
bool is_flying_for_this_command(const std::filesystem::path& folder, pool::Connection& connection);

// Sets aside what the folder has, completes the job's plan, and writes the papers.
Charter new_charter(const Spec& spec, pool::Job& job, bool standby);

}  // namespace kestrel::fleet::pooled
