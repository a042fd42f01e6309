// A campaign's summary as JUnit suites.
#pragma once

#include "junit/junit.hpp"
#include "shard/ledger.hpp"

namespace kestrel::campaign {

enum class Cases : std::uint8_t { all, programs };

// A case for each promise (with Cases::all), the programs and the simulator, then a suite for each shard that
// is missing. `describe` gives the report's text on one failed check.
std::vector<junit::Suite> junit_suites(const shard::Json& summary,
                                       const std::function<std::string(const std::string&)>& describe,
                                       Cases cases);

// No run has tried the whole of the scenario, since each had a trigger that did not fire.
bool was_never_fired(const shard::Json& summary);

}  // namespace kestrel::campaign
