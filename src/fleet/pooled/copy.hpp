// One copy of a vehicle, on one of the pool's machines.
#pragma once

#include "fleet/pooled/messages.hpp"

namespace kestrel::fleet::pooled {

// Gives a Landing, or null if another copy has this task or has finished the vehicle.
// `stamp` is that of the run that it resumes, if any (see Charter).
Json fly_copy(pool::Connection& connection, const pool::Workplace& place, const pool::Task& task,
              const Member& member, const std::string& stamp);

}  // namespace kestrel::fleet::pooled
