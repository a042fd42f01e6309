#include <fmt/format.h>

#include "cli/bus_address.hpp"
#include "fleet/injection.hpp"
#include "fleet/roll.hpp"
#include "link/acceptor.hpp"
#include "os/output.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/scenario_file.hpp"

namespace kestrel::cli {
namespace {

class InjectCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {bus_argument(address_),
            {"FAULT", &words_, "A scenario fault's kind, then its fields as KEY=VALUE; at_ms counts from now",
             kRequired},
            {"--vehicle", &vehicles_, "In a fleet: the vehicles, by number or folder name, or all"}};
  }

  int run() override {
    os::outlive_output();  // a failure would be taken to mean that the fault did not strike
    if (fleet::is_fleet(address_))
      return fleet::inject(address_, vehicles_, vehicle::fault_text(words_)) ? kExitOk : kExitBadInput;
    if (!vehicles_.empty())
      throw vehicle::InputError(fmt::format("{}: --vehicle needs a fleet's folder", address_));
    fmt::print("{}\n", link::ask(address_, {.role = link::Role::inject,
                                            .token = bus_token(),
                                            .text = vehicle::fault_text(words_)}));
    return kExitOk;
  }

 private:
  std::string address_;
  std::vector<std::string> words_;
  std::vector<std::string> vehicles_;
};

const bool kInjectListed =
    list<InjectCommand>("inject", "Apply a fault to a running vehicle, or to those of a fleet",
                        "kestrel inject runs/bench crash node=leader restart_after_ms=200");

}  // namespace
}  // namespace kestrel::cli
