// How a vehicle fares, in one word. It gives the vehicle its colour on the page, and is a label of the
// metrics.
#pragma once

#include "fleet/roll.hpp"

namespace kestrel::watch {

// The worst first.
inline constexpr auto kConditions =
    std::to_array<std::string_view>({"failed", "stopped", "troubled", "lagging", "waiting", "ok"});

std::string_view condition_of(const fleet::Line& line);

}  // namespace kestrel::watch
