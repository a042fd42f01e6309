#include <fmt/format.h>

#include "cli/bus_address.hpp"
#include "cli/run_arguments.hpp"
#include "os/output.hpp"
#include "sim/brake.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::cli {
namespace {

// The answer comes when the run has got there, however long that takes.
int request_step(const std::string& address, sim::StepRequest request) {
  os::outlive_output();
  const link::Hello hello{.role = link::Role::step, .token = bus_token(), .text = request.text()};
  try {
    fmt::print("{}\n", link::greet_bus(address, hello, link::Channel::kForever).second.text);
  } catch (const link::LinkError& error) {
    throw vehicle::InputError(fmt::format("{}: {}", address, error.what()));
  }
  return kExitOk;
}

class StepCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {bus_argument(address_),
            {"SECONDS", &seconds_, "How much vehicle time to let pass (default 0.001)"},
            {"--to", &to_s_, "Stop at this vehicle time instead"}};
  }

  int run() override {
    if (seconds_ && to_s_) throw vehicle::InputError("give SECONDS or --to, not both");
    if (to_s_) return request_step(address_, {time_argument(*to_s_, "--to")});
    return request_step(address_, {time_argument(seconds_.value_or(0.001), "SECONDS"), true});
  }

 private:
  std::string address_;
  std::optional<double> seconds_;
  std::optional<double> to_s_;
};

class ContinueCommand final : public Command {
 public:
  std::vector<Argument> arguments() override { return {bus_argument(address_)}; }
  int run() override { return request_step(address_, {}); }

 private:
  std::string address_;
};

const bool kStepListed = list<StepCommand>(
    "step", "Let a run or a replay go on for a moment, and hold it there", "kestrel step runs/again 0.005");
const bool kContinueListed = list<ContinueCommand>("continue", "Let a run that is held go on to its end",
                                                   "kestrel continue runs/again");

}  // namespace
}  // namespace kestrel::cli
