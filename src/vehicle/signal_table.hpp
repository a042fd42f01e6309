// A stream's signals in a vehicle file. Internal to vehicle/.
#pragma once

#include "vehicle/signal.hpp"
#include "vehicle/toml_table.hpp"

namespace kestrel::vehicle {

// Reads the key `signals` of a [[stream]] of that many bytes.
std::vector<Signal> read_signals(const TomlTable& stream, int bytes);
// Empty if there are none.
std::string to_toml(std::span<const Signal> signals);

}  // namespace kestrel::vehicle
