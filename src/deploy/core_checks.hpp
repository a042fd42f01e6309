// Whether a frame that was misread past the CRC also gets past the default protocol's own checks.
#pragma once

#include "deploy/deployment.hpp"
#include "protocol/core/plan.hpp"

namespace kestrel::deploy {

// A hash that covers more than this frame cannot be tried here, and counts as failed.
bool passes_checks(const protocol::core::Plan& plan, const Misreading& misreading);

}  // namespace kestrel::deploy
