// A plan as C++ constants, for firmware that has no heap to derive it in.
#pragma once

#include <string>

#include "protocol/core/plan.hpp"

namespace kestrel::deploy {

// A header that defines kestrel::plan::kPlan.
std::string to_source(const protocol::core::Plan& plan);
// The same with every identifier's use listed, so that it does not depend on how they are packed.
std::string spelled_out(const protocol::core::Plan& plan);

}  // namespace kestrel::deploy
