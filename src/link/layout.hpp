// Where a program's code, stack and heap lie. A program may order things by their addresses, so these depend
// on the run's seed and the node, and on nothing else (journal/a-programs-addresses.md).
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "can/units.hpp"

namespace kestrel::link {

// A small number. No two nodes of a run have the same, so that replicas do not agree by luck.
using Layout = unsigned;

Layout layout_of_node(std::uint64_t seed, NodeId node);
Layout layout_of_plant(std::uint64_t seed);

// The last step before this process executes `file` with those arguments, since it pads the environment.
void adopt_layout(Layout layout, std::string_view file, std::span<char* const> arguments);
// In the program. It is 0 if no run has started it.
Layout own_layout();
// False where the system does not allow it, as in some containers.
bool can_fix_addresses();

}  // namespace kestrel::link
