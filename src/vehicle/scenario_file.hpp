// Scenario files. Readers throw InputError as "FILE:LINE: cause".
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "vehicle/input_error.hpp"
#include "vehicle/scenario.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::vehicle {

Scenario load_scenario(const std::filesystem::path& file, const Vehicle& vehicle);
// `source` names the text in messages.
Scenario parse_scenario(std::string_view text, const Vehicle& vehicle, std::string_view source = "scenario");
// The body of one [[fault]] table, as TOML.
Fault parse_fault(std::string_view text, const Vehicle& vehicle);
// Command-line words as such a body: {"crash", "node=imu-a", "restart_after_ms=200"}; lists are "side=a,b".
std::string fault_text(std::span<const std::string> words);

// The parsers give back an equal value.
std::string to_toml(const Scenario& scenario, const Vehicle& vehicle);
std::string to_toml(const Fault& fault, const Vehicle& vehicle);

// The value of `after`.
std::string to_toml(const Trigger& event);

}  // namespace kestrel::vehicle
