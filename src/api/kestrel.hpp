// The one header that a node's own program, or a plant, includes. Link it with Kestrel::Kestrel.
//
//   struct Mine : kestrel::node::Application { ... };
//   int main() { return kestrel::run<Mine>(); }
#pragma once

#include "node/application.hpp"
#include "node/plant.hpp"

namespace kestrel {

// Runs `application` as the node for which `kestrel run` started this process, until the run ends. Returns an
// exit status, after printing the cause if it is not 0.
int run(node::Application& application);
// Likewise, as the vehicle's plant.
int run(node::Plant& plant);

template <class Program>
int run() {
  Program program;
  return run(program);
}

}  // namespace kestrel
