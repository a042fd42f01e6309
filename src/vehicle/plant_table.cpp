#include "vehicle/plant_table.hpp"

#include <fmt/format.h>

#include <limits>

namespace kestrel::vehicle {

using namespace std::chrono_literals;

Plant read_plant(const TomlTable& table, const Vehicle& vehicle) {
  table.allow_only({"program", "step_ms", "log_ms", "inputs", "outputs"});
  table.require({"program", "step_ms"});
  Plant plant{.program = table.texts("program"), .step = table.time("step_ms", 1ms, 10us).value()};
  plant.log_period = table.time("log_ms", 1ms, 10us).value_or(plant.log_period);
  if (plant.program.empty() || plant.program[0].empty())
    table.fail("program", "program must start with the file to run");
  if (vehicle.find_node(kPlantName))
    table.fail("program", "with a [plant], no node can be named \"plant\", since that names its log");
  for (const std::string_view key : {"inputs", "outputs"}) {
    plant.inputs = plant.values.size();
    for (const std::string& name : table.texts(key)) {
      if (plant.values.size() == kMaxPlantValues)
        table.fail(key, fmt::format("more than {} inputs and outputs", kMaxPlantValues));
      if (plant.find(name)) table.fail(key, "a second value is named " + toml_string(name));
      plant.values.push_back(checked_name(table, key, name));
    }
  }
  return plant;
}

Force read_force(const TomlTable& table, const Vehicle& vehicle) {
  table.allow_only({"value", "to", "at_ms", "for_ms"});
  table.require({"value"});
  if (!vehicle.plant)
    table.fail("value", fmt::format("vehicle {} has no [plant]", toml_string(vehicle.name)));
  const std::vector<std::string_view> names(vehicle.plant->values.begin(), vehicle.plant->values.end());
  constexpr double kLargest = std::numeric_limits<double>::max();
  return {table.choice("value", names).value(), table.number("to", -kLargest, kLargest),
          table.time("at_ms", 1ms).value_or(0ns), table.time("for_ms", 1ms, 1ns)};
}

std::string to_toml(const Plant& plant) {
  const auto first_output = plant.values.begin() + static_cast<std::ptrdiff_t>(plant.inputs);
  return fmt::format("\n[plant]\nprogram = {}\nstep_ms = {}\nlog_ms = {}\ninputs = {}\noutputs = {}\n",
                     toml_list(plant.program), toml_time(plant.step, 1ms), toml_time(plant.log_period, 1ms),
                     toml_list({plant.values.begin(), first_output}),
                     toml_list({first_output, plant.values.end()}));
}

std::string to_toml(const Force& force, const Plant& plant) {
  std::string out = fmt::format("\n[[force]]\nvalue = {}\nat_ms = {}\n",
                                toml_string(plant.values[force.value]), toml_time(force.at, 1ms));
  if (force.to) out += fmt::format("to = {}\n", *force.to);
  if (force.length) out += fmt::format("for_ms = {}\n", toml_time(*force.length, 1ms));
  return out;
}

}  // namespace kestrel::vehicle
