// One copy of a vehicle, on one of the pool's machines.
#pragma once

#include "fleet/pooled/messages.hpp"

namespace kestrel::fleet::pooled {

// Gives a Landing, or null if another copy has this task or has finished the vehicle.
// `stamp` is that of the run that it resumes, if any (see Charter). `control` is for pool::require_fitness().
Json fly_copy(pool::Connection& connection, const pool::Workplace& place, const pool::Task& task,
              const Member& member, const std::string& stamp, const std::function<void()>& control);

}  // namespace kestrel::fleet::pooled
