// Whether a vehicle fits on one bus at all, with no fault but the loss of the other.
#pragma once

#include <optional>
#include <string>

#include "analysis/rounds.hpp"

namespace kestrel::analysis {

// The share of one bus that the messages, their rounds, life-signs and disk announcements ask for.
double one_bus_demand(const Rounds& rounds);

constexpr bool overloads(double demand) { return demand >= 1; }
// One sentence, if it does.
std::optional<std::string> overload_text(double demand);

}  // namespace kestrel::analysis
