#include "kestrel.hpp"

#include <fmt/format.h>

#include <list>

#include "c_vehicle.hpp"
#include "failure.hpp"
#include "lasting_hosts.hpp"
#include "link/plant_process.hpp"
#include "node/stray_failure.hpp"
#include "serve.hpp"

namespace kestrel {
namespace {

void report_late_checks(int status, void* /*unused*/) {
  link::send_late_states();
  const std::string* what = node::stray_failure();
  if (what == nullptr) return;
  std::fflush(nullptr);
  std::fprintf(stderr, "%s: %s\n", program_invocation_short_name, what->c_str());
  if (status == 0) std::_Exit(api::kExitFailed);
}

// As the library is loaded, so that it comes after all the program's own handlers and destructors.
[[gnu::constructor]] void watch_exit() { ::on_exit(report_late_checks, nullptr); }

template <class Lasting>
int exit_status_of(auto& program, auto serve) {
  const node::Running running(node::Code::kestrels);
  // Never freed, since the program's destructor may come at exit.
  static auto* const kHosts = new std::list<Lasting>;
  Lasting& lasting = kHosts->emplace_back(program);
  const auto fly = [&] {
    if (!flatsat::Placement::from_environment())
      node::stack_origin = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
    serve(lasting);
  };
  const bool failed = api::report_failure_of(fly).has_value();
  node::stack_origin = 0;
  lasting.end(failed);
  return failed ? api::kExitFailed : 0;
}

}  // namespace

int run(node::Application& application) { return exit_status_of<api::LastingNode>(application, api::serve); }

int run(node::Plant& plant) {
  return exit_status_of<api::LastingPlant>(plant, [](node::Plant& lasting) { link::serve_plant(lasting); });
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
