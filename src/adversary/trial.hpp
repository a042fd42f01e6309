// One short run, and what the search needs to know to make the next one worse.
#pragma once

#include <optional>
#include <vector>

#include "adversary/budget.hpp"
#include "sim/in_memory.hpp"

namespace kestrel::adversary {

// What to make as slow as possible.
struct Target {
  std::optional<int> class_index;  // the delivery of that class, or else the removal of a failed node
};

struct Trial {
  vehicle::Scenario scenario;
  Nanos worst{};  // as the checker measured it; 0 if the run left the bound or the budget
  std::uint64_t violations = 0;
  Nanos from{};  // the stretch in which that time was spent
  Nanos to{};
  Nanos power_on{};  // in vehicle time
  std::vector<record::Attempt> attempts;
};

Trial run_trial(sim::Job job, const deploy::Deployment& deployment, Target target, const Budget& budget);

// The frames of its slowest stretch, as comment lines.
std::string describe_frames(const vehicle::Vehicle& vehicle, const deploy::Deployment& deployment,
                            const Trial& trial);

}  // namespace kestrel::adversary
