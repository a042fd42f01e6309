// Flights of programs whose traces a pool's machines compare. See pool/comparison.hpp.
#pragma once

#include "campaign/trial.hpp"

namespace kestrel::campaign {

// Of one run that has programs, with its failures.
Specimen specimen_in(const Tally& trial, std::uint64_t run);

// A short flight without faults, and no longer than the job's own.
pool::Trace rehearsal_flight(const vehicle::Vehicle& vehicle, const std::string& protocol, Nanos duration,
                             const std::filesystem::path& scratch);

}  // namespace kestrel::campaign
