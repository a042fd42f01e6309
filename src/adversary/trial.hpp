// One short run, and what the search needs to know to make the next one worse.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "adversary/budget.hpp"
#include "analysis/analysis.hpp"
#include "sim/in_memory.hpp"

namespace kestrel::adversary {

// What to make as slow as possible.
struct Target {
  std::optional<int> class_index;  // the delivery of that class, or else the removal of a failed node
};

struct Trial {
  vehicle::Scenario scenario;
  Nanos worst{};  // within the bound, as the checker measured it; 0 if the run left the budget
  std::uint64_t violations = 0;
  std::string beaten{};  // a bound that it beat, in words
  Nanos from{};          // the stretch in which that time was spent
  Nanos to{};
  Nanos power_on{};  // in vehicle time
  std::vector<record::Attempt> attempts;
};

// Whatever the target, every time in the run is held to `bounds`.
Trial run_trial(sim::Job job, const deploy::Deployment& deployment, Target target, const Budget& budget,
                const analysis::Analysis* bounds = nullptr);

// The frames of its slowest stretch, as comment lines.
std::string describe_frames(const vehicle::Vehicle& vehicle, const deploy::Deployment& deployment,
                            const Trial& trial);

}  // namespace kestrel::adversary
