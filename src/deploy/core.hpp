// The default protocol as a deployment.
#pragma once

#include "deploy/deployment.hpp"

namespace kestrel::deploy {

std::unique_ptr<Deployment> make_core_deployment(const vehicle::Vehicle& vehicle);

}  // namespace kestrel::deploy
