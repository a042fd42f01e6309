// The chain protocol as a deployment.
#pragma once

#include "deploy/deployment.hpp"

namespace kestrel::deploy {

std::unique_ptr<Deployment> make_core_deployment(const vehicle::Vehicle& vehicle);
std::unique_ptr<Deployment> remake_core_deployment(const vehicle::Vehicle& vehicle, const PlanChoices& known);
std::string plan_source(const vehicle::Vehicle& vehicle);

}  // namespace kestrel::deploy
