#include <fmt/format.h>
#include <sys/resource.h>

#include "cli/command.hpp"
#include "fleet/pooled/control.hpp"
#include "ground/station.hpp"
#include "link/address.hpp"
#include "os/output.hpp"
#include "sim/interrupt.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::cli {
namespace {

class LinkCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {
        {"DIR", &options_.folder, "The folder of a run or a fleet that is flying on this machine", kRequired},
        {"--as", &options_.node, "The node whose deliveries are the telemetry", kRequired},
        {"--commands", &options_.commands,
         "The UDP port of 127.0.0.1 that takes commands, or HOST:PORT; vehicle I adds I - 1", kRequired},
        {"--telemetry", &options_.telemetry, "HOST:PORT for telemetry and outcomes; vehicle I adds I - 1",
         kRequired},
        {"--stream", &options_.streams, "NAME,...: only the telemetry of these streams"},
        {"--allow-user", &options_.users, "NAME,...: other users of this machine who may command, or any"}};
  }

  int run() override {
    os::outlive_output();
    if (options_.folder.string().starts_with(link::kTcpScheme) ||
        fleet::pooled::is_on_pool(options_.folder)) {
      throw vehicle::InputError(
          fmt::format("{}: a link needs vehicles that fly on this machine; `kestrel inject` can send to any",
                      options_.folder.string()));
    }
    // Each vehicle takes three descriptors.
    rlimit files{};
    ::getrlimit(RLIMIT_NOFILE, &files);
    files.rlim_cur = files.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &files);
    sim::catch_interrupts();
    ground::serve(options_, sim::interrupted);
    return kExitOk;
  }

 private:
  ground::LinkOptions options_;
};

const bool kLinkListed =
    list<LinkCommand>("link", "Join a run or a fleet to a ground system, with CCSDS space packets over UDP",
                      "kestrel link runs/bench --as radio-1 --commands 10025 --telemetry 127.0.0.1:10015");

}  // namespace
}  // namespace kestrel::cli
