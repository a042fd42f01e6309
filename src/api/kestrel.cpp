#include "kestrel.hpp"

#include <cerrno>
#include <cstdio>

#include "link/node_process.hpp"
#include "link/plant_process.hpp"

namespace kestrel {
namespace {

int exit_status_of(const std::function<void()>& serve) {
  try {
    serve();
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s: %s\n", program_invocation_short_name, error.what());
    return 2;
  }
}

}  // namespace

int run(node::Application& application) {
  return exit_status_of([&] { link::serve_program(application); });
}

int run(node::Plant& plant) {
  return exit_status_of([&] { link::serve_plant(plant); });
}

}  // namespace kestrel
