#pragma once

#include "flatsat/node.hpp"
#include "link/node_process.hpp"

namespace kestrel::api {

// Runs a program's application as the node that its environment names, on a real interface or a simulated
// bus.
inline void serve(node::Application& application) {
  if (const auto placement = flatsat::Placement::from_environment())
    return flatsat::run(*placement, application);
  link::serve_program(application);
}

}  // namespace kestrel::api
