// The choices that the core's parts only read.
#pragma once

#include "deploy/core_load.hpp"
#include "protocol/core/plan.hpp"

namespace kestrel::deploy {

inline constexpr Nanos kRecovery = std::chrono::milliseconds(200);  // for a node to rejoin in

inline bool is_stock(const protocol::core::Plan& plan) { return plan.adapters.missing != 0; }

// A view that only admits nodes waits for the next beat, unless that would take much of the time to rejoin.
constexpr bool joins_take_a_round(Nanos beat) { return beat > std::chrono::milliseconds(5); }

// Within a clock's lease, at the most. A slow bus has more, or a joiner would wait too long for a dead
// source's heir.
std::int64_t source_changes(Nanos pace);

// Of a plan that is otherwise whole. `patient_from`: the shortest deadline that goes after a joiner's frames.
protocol::core::Policy policy_of(const protocol::core::Plan& plan, const Load& load, Nanos patient_from);

}  // namespace kestrel::deploy
