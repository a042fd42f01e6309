// How the core's parts hold the plan.
//
// Firmware that is compiled with KESTREL_CONSTANT_PLAN takes it from the header that `kestrel plan` prints.
// The compiler then folds it into the code, which saves 1.5 kB and 2 to 6% of the instructions. It is off
// because the simulator chooses its plan at run time. Turn it on for firmware that has one plan. See
// journal/fitting-a-cortex-m4.md.
#pragma once

#include "protocol/core/plan.hpp"
#ifdef KESTREL_CONSTANT_PLAN
#include <plan.hpp>
#endif

namespace kestrel::protocol::core {

#ifdef KESTREL_CONSTANT_PLAN
struct Planned {
  explicit Planned(const Plan& /*plan*/) {}

 protected:
  static constexpr const Plan& plan_ = plan::kPlan;
};
struct PlanAndTiming {
  explicit PlanAndTiming(const Plan& given) {
    if (&given != &plan) __builtin_trap();
  }
  static constexpr const Plan& plan = plan::kPlan;
  static constexpr const Timing& timing = plan.timing;
  static constexpr const Policy& policy = timing.policy;
};
#else
struct Planned {
  explicit Planned(const Plan& plan) : plan_(plan) {}

 protected:
  const Plan& plan_;
};
struct PlanAndTiming {
  explicit PlanAndTiming(const Plan& given) : plan(given), timing(given.timing), policy(timing.policy) {}
  const Plan& plan;
  const Timing& timing;
  const Policy& policy;
};
#endif

}  // namespace kestrel::protocol::core
