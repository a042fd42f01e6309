// What a review board asks of a vehicle whatever the run: its bound, its identifiers and what is proved.
#pragma once

#include "report/run_data.hpp"

namespace kestrel::report {

// The plan is this version's. The proofs are left out if `made_by`, or its `identifiers`, say that another
// ran.
Json design_of(const vehicle::Vehicle& vehicle, const std::string& protocol, const std::string& made_by,
               std::optional<std::vector<record::Identifier>> identifiers);

}  // namespace kestrel::report
