// The keys of a `send`. Internal to vehicle/.
#pragma once

#include "vehicle/scenario.hpp"
#include "vehicle/toml_table.hpp"

namespace kestrel::vehicle {

// Fills in its stream and its data, which the table may give as signals.
void read_send(Fault& send, const TomlTable& table, const Vehicle& vehicle);

}  // namespace kestrel::vehicle
