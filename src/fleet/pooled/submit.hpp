// `kestrel fleet --pool`.
#pragma once

#include "fleet/pooled/examiner.hpp"

namespace kestrel::fleet::pooled {

// `make_job` is called once the folder exists. If that holds the same job, unfinished, this follows it.
// Returns the exit status.
int run(const Spec& spec, const std::shared_ptr<pool::Client>& client, bool standby, const Desk& desk,
        const std::function<pool::Job()>& make_job);

// Follows the job that the folder has, although the inputs now have this `flaw`.
int follow(const Spec& spec, const std::shared_ptr<pool::Client>& client, const Desk& desk,
           std::string_view flaw);

}  // namespace kestrel::fleet::pooled
