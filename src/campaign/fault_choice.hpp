// Which faults a campaign may draw.
#pragma once

#include <set>
#include <span>
#include <string>

#include "vehicle/fault_kind.hpp"

namespace kestrel::campaign {

using Kinds = std::set<vehicle::FaultKind>;

// All but `restart` and `repair`, which only end another fault.
Kinds every_kind();
// Every kind if there are no names. Throws InputError for one that a campaign cannot draw.
Kinds kinds_named(std::span<const std::string> names);
std::string names_of(const Kinds& kinds);

}  // namespace kestrel::campaign
