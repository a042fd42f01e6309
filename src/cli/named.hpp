// Finds what an option names.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string_view>

#include "vehicle/input_error.hpp"

namespace kestrel::cli {

// The index of the node or stream of that name. Throws vehicle::InputError.
std::size_t index_named(const auto& things, std::string_view name, std::string_view kind) {
  const auto found = std::ranges::find_if(things, [&](const auto& thing) { return thing.name == name; });
  if (found == things.end())
    throw vehicle::InputError(fmt::format("--{0}: the run's vehicle has no {0} {1:?}", kind, name));
  return static_cast<std::size_t>(found - things.begin());
}

}  // namespace kestrel::cli
