// A vehicle's [plant], and a scenario's [[force]] tables. Internal to vehicle/.
#pragma once

#include "vehicle/scenario.hpp"
#include "vehicle/toml_table.hpp"

namespace kestrel::vehicle {

// The vehicle's nodes must have been read.
Plant read_plant(const TomlTable& table, const Vehicle& vehicle);
Force read_force(const TomlTable& table, const Vehicle& vehicle);
// Only the keys `value` and `to`.
Force read_forced_value(const TomlTable& table, const Vehicle& vehicle);
std::string to_toml(const Plant& plant);
std::string to_toml(const Force& force, const Plant& plant);

}  // namespace kestrel::vehicle
