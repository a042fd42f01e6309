// The one header that a node's own program, or a plant, includes. Link it with Kestrel::Kestrel.
//
//   struct Mine : kestrel::node::Application { ... };
//   int main() { return kestrel::run<Mine>(); }
#pragma once

#include "node/application.hpp"
#include "node/plant.hpp"
#include "node/state/replicated.hpp"

namespace kestrel {

// Runs `application` as the node for which `kestrel run` started this process, until the run ends. Returns an
// exit status, after printing the cause if it is not 0.
int run(node::Application& application);
// Likewise, as the vehicle's plant.
int run(node::Plant& plant);

// For on_start, with kestrel_planned_streams() from the header that `kestrel plan --c` prints. Throws
// std::runtime_error unless the streams have the numbers, sizes and signals that they have in that header.
void require_streams(const node::Host& host, const char* const* planned);

template <class Program>
int run() {
  Program program;
  return run(program);
}

}  // namespace kestrel
