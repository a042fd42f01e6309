#include "cli/fault_arguments.hpp"

#include <fmt/format.h>

#include "vehicle/input_error.hpp"

namespace kestrel::cli {

std::vector<Argument> FaultArguments::after(std::vector<Argument> others) {
  others.insert(others.end(),
                {{"--proof", &narrowing_.proof, "Cover the vehicle's [proof], in place of its whole [bound]"},
                 {"--omissions", &narrowing_.omissions, "Cover this many in a window, up to the declared k"},
                 {"--crashes", &narrowing_.crashes, "Cover this many failed nodes, up to the declared f"},
                 {"--faults", &model_, "The fault model: all, crashes or few-crashes"},
                 {"--one-bus-out,--long-dead-bus", &narrowing_.one_bus_out,
                  "One bus is dead from power-on, and does not fail at the worst moment"}});
  return others;
}

analysis::Narrowing FaultArguments::narrowing() const {
  analysis::Narrowing narrowing = narrowing_;
  if (!model_) return narrowing;
  const auto& names = vehicle::kFaultModelNames;
  const auto* found = std::ranges::find(names, *model_);
  if (found == names.end()) {
    throw vehicle::InputError(
        fmt::format("--faults: unknown model {:?}; choose from {}", *model_, fmt::join(names, ", ")));
  }
  narrowing.model = static_cast<vehicle::FaultModel>(found - names.begin());
  return narrowing;
}

}  // namespace kestrel::cli
