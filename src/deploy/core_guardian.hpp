// What each node's bus guardian lets through.
#pragma once

#include "deploy/core_layout.hpp"

namespace kestrel::deploy {

// Sorted and disjoint.
std::vector<can::GuardianRule> core_guardian(const protocol::core::Plan& plan, NodeId node);

}  // namespace kestrel::deploy
