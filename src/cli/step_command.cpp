#include <fmt/format.h>

#include "cli/bus_address.hpp"
#include "cli/run_arguments.hpp"
#include "link/acceptor.hpp"
#include "link/step_request.hpp"
#include "os/output.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::cli {
namespace {

// The answer comes when the run has got there, however long that takes.
int request_step(const std::string& address, const link::StepRequest& request) {
  os::outlive_output();
  const link::Hello hello{.role = link::Role::step, .token = bus_token(), .text = request.text()};
  try {
    const std::string answer = link::greet_bus(address, hello, link::Channel::kForever).second.text;
    fmt::print("{}\n", answer);
    return request.until.empty() || answer.starts_with('{') ? kExitOk : kExitBroken;
  } catch (const link::LinkError& error) {
    throw vehicle::InputError(fmt::format("{}: {}", address, error.what()));
  }
}

class StepCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {bus_argument(address_),
            {"SECONDS", &seconds_, "How much vehicle time to let pass (default 0.001)"},
            {"--to", &to_s_, "Stop at this vehicle time instead"},
            {"--until", &until_, "Stop as soon as a message of this stream is delivered, and print it"},
            {"--node", &node_, "With --until: delivered by this node, in place of any computer"}};
  }

  int run() override {
    if (seconds_ && to_s_) throw vehicle::InputError("give SECONDS or --to, not both");
    if (!node_.empty() && until_.empty()) throw vehicle::InputError("--node needs --until");
    link::StepRequest request{.from_now = !to_s_, .until = until_, .node = node_};
    if (to_s_) {
      request.time = time_argument(*to_s_, "--to");
    } else if (seconds_ || until_.empty()) {
      request.time = time_argument(seconds_.value_or(0.001), "SECONDS");
    }
    return request_step(address_, request);
  }

 private:
  std::string address_;
  std::optional<double> seconds_;
  std::optional<double> to_s_;
  std::string until_;
  std::string node_;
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
