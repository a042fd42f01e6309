#include "kestrel.hpp"

#include <fmt/format.h>

#include "c_vehicle.hpp"
#include "failure.hpp"
#include "link/plant_process.hpp"
#include "node/stray_failure.hpp"
#include "serve.hpp"

namespace kestrel {
namespace {

void exit_with_stray_failure(int status, void* /*unused*/) {
  const std::string* what = node::stray_failure();
  if (what == nullptr) return;
  std::fflush(nullptr);
  std::fprintf(stderr, "%s: %s\n", program_invocation_short_name, what->c_str());
  if (status == 0) std::_Exit(api::kExitFailed);
}

// As the library is loaded, so that it comes after all the program's own handlers and destructors.
[[gnu::constructor]] void watch_exit() { ::on_exit(exit_with_stray_failure, nullptr); }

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

void require_streams(const node::Host& host, const char* const* planned) {
  const api::CVehicle as_planned(host.vehicle(), planned);
  for (; *planned != nullptr; planned += 2) {
    if (as_planned.find_stream(*planned) == host.stream(*planned)) continue;
    throw std::runtime_error(fmt::format(
        "stream {} has another number than in this program's header: find it with Host::stream", *planned));
  }
}

}  // namespace kestrel
