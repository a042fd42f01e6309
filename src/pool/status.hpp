// `kestrel pool status` and `kestrel pool cancel`.
#pragma once

#include "pool/job.hpp"
#include "pool/settings.hpp"

namespace kestrel::pool {

// Its `servers`, `machines` and `jobs`, and any `trouble` that keeps the jobs from being read.
Json survey(const Settings& settings);
void print_survey(const Json& survey);

// `prefix` is the start of one job's id. Returns all of it. Throws InputError or Unavailable.
std::string cancel(const Settings& settings, const std::string& prefix);

}  // namespace kestrel::pool
