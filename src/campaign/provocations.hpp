// Scenarios for the recoveries that random faults seldom reach: carries and vetoes.
#pragma once

#include <optional>

#include "sim/simulation.hpp"
#include "vehicle/random.hpp"

namespace kestrel::campaign {

enum class Provocation : std::uint8_t { none, forks, misreadings };

// Throws InputError, with the choices, for any other name.
Provocation provocation_named(std::string_view name);
std::string_view provocation_name(Provocation provocation);

// No faults, except that one bus may be dead throughout.
vehicle::Scenario calm_scenario(const vehicle::Vehicle& vehicle, std::optional<Nanos> duration,
                                vehicle::Random& random);
// Computers miss different frames, so that no log has a majority. Further faults strike during the carry.
vehicle::Scenario forking_scenario(const vehicle::Vehicle& vehicle, std::optional<Nanos> duration,
                                   vehicle::Random& random);
// Rehearses the job, and garbles some of its messages so that they pass every check at some of the computers.
// No other fault is added, since only a sender's assent could close some of those cases (docs/corruption.md).
void provoke_misreadings(sim::Job& job, vehicle::Random& random);

}  // namespace kestrel::campaign
