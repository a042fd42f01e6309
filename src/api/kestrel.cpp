#include "kestrel.hpp"

#include "failure.hpp"
#include "link/plant_process.hpp"
#include "serve.hpp"

namespace kestrel {
namespace {

int exit_status_of(const std::function<void()>& serve) {
  return api::report_failure_of(serve) ? api::kExitFailed : 0;
}

}  // namespace

int run(node::Application& application) {
  return exit_status_of([&] { api::serve(application); });
}

int run(node::Plant& plant) {
  return exit_status_of([&] { link::serve_plant(plant); });
}

}  // namespace kestrel
