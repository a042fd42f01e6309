// Reduces a failing run to a few faults on a small vehicle.
#pragma once

#include <functional>
#include <optional>

#include "sim/simulation.hpp"

namespace kestrel::campaign {

struct Rerun {
  std::optional<Nanos> failed_at;  // if it fails in the way being chased; zero if the time is not known
  std::int64_t steps = 0;          // the simulator's work
};
using StillFails = std::function<Rerun(const sim::Job&)>;

// No run starts once either is used up. Unlike a time limit, this gives the same result on every machine.
struct Allowance {
  int runs = 0;
  std::int64_t steps = 0;
};

// `job` must fail. The result does too.
sim::Job shrink(sim::Job job, const StillFails& still_fails, Allowance allowance);

}  // namespace kestrel::campaign
