// What would get a vehicle proved, found by analysing changed copies of it.
#pragma once

#include "analysis/analysis.hpp"

namespace kestrel::analysis {

// Of the streams that can delay the first that is not proved, the one with the most frames in its deadline.
std::optional<StreamId> cause_of(const vehicle::Vehicle& vehicle, const Analysis& analysis);

// Changes to the vehicle, each of which proves every stream and the removal under those faults. Where
// none proves the removal, they say so and prove the streams.
std::vector<std::string> remedies(Analyzer& analyzer, const Faults& faults);

// The largest part of those faults that the vehicle is proved for as it is: most crashes first, then most
// omissions, then the wider model.
std::optional<Faults> largest_proof(Analyzer& analyzer, const Faults& faults, bool first_class_only = false);

}  // namespace kestrel::analysis
