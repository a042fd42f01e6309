// The hash by which nodes tell their own plan from any other.
#pragma once

#include "protocol/core/plan.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::deploy {

// Of every field of the plan, and of the vehicle's names.
std::uint64_t fingerprint_of(const protocol::core::Plan& plan, const vehicle::Vehicle& vehicle);

}  // namespace kestrel::deploy
