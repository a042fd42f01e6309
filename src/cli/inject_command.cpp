#include <fmt/format.h>

#include "cli/bus_address.hpp"
#include "link/acceptor.hpp"
#include "vehicle/scenario_file.hpp"

namespace kestrel::cli {
namespace {

class InjectCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {bus_argument(address_),
            {"FAULT", &words_, "A scenario fault's kind, then its fields as KEY=VALUE; at_ms counts from now",
             kRequired}};
  }

  int run() override {
    fmt::print("{}\n", link::ask(address_, {.role = link::Role::inject,
                                            .token = bus_token(),
                                            .text = vehicle::fault_text(words_)}));
    return kExitOk;
  }

 private:
  std::string address_;
  std::vector<std::string> words_;
};

const bool kListed = list<InjectCommand>("inject", "Apply a fault to a running vehicle",
                                         "kestrel inject runs/bench crash node=leader restart_after_ms=200");

}  // namespace
}  // namespace kestrel::cli
