// `kestrel node --can`.
#pragma once

#include "flatsat/node.hpp"

namespace kestrel::cli {

// Runs one life of the node, with its program or else with generated traffic. Returns the exit status.
int run_on_can(flatsat::Placement placement, const vehicle::Vehicle& vehicle);

}  // namespace kestrel::cli
