// How the refill of a running flatsat stands, by what the nodes in one folder have published.
#pragma once

#include <filesystem>

#include "protocol/stack.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::flatsat {

struct Status {
  NodeSet view = 0;
  // Neither figure is 0 unless every computer is a member, and one that runs here has counted it.
  protocol::Shortfall shortfall{};
};

// Throws vehicle::InputError if no node is running there.
Status status_of(const std::filesystem::path& folder, const vehicle::Vehicle& vehicle);

}  // namespace kestrel::flatsat
