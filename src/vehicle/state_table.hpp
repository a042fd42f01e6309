// A vehicle file's [[state]] tables. Internal to vehicle/.
#pragma once

#include "vehicle/toml_table.hpp"

namespace kestrel::vehicle {

// After all other streams. It adds the state's own, unless the file has them, as one that to_toml wrote does.
void add_state(Vehicle& vehicle, const TomlTable& table);
// Throws InputError if only some of a state's replicas have programs. Such a file is still good for a plan.
void require_unmixed_states(const Vehicle& vehicle);
std::string to_toml(const State& state, const Vehicle& vehicle);

}  // namespace kestrel::vehicle
