// Finds what an option names.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string_view>

#include "vehicle/input_error.hpp"

namespace kestrel::vehicle {

// The index of the node or stream of that name. Throws InputError. The option is named after the kind by
// default.
std::size_t index_named(const auto& things, std::string_view name, std::string_view kind,
                        std::string_view option = {}) {
  const auto found = std::ranges::find_if(things, [&](const auto& thing) { return thing.name == name; });
  if (found == things.end())
    throw InputError(
        fmt::format("--{}: the run's vehicle has no {} {:?}", option.empty() ? kind : option, kind, name));
  return static_cast<std::size_t>(found - things.begin());
}

}  // namespace kestrel::vehicle
