// Chooses phases: a seed and a duration under which the target's releases pile up.
#pragma once

#include "adversary/trial.hpp"
#include "vehicle/random.hpp"

namespace kestrel::adversary {

// What a whole climb keeps to. Its openings compete without faults, so they would never choose these.
struct Setting {
  std::vector<vehicle::Fault> at_power_on;  // a bus that is out, and nodes that are outside the view
  bool early = false;                       // the run ends after the first releases
  Nanos refill{};  // if not 0, an absent computer is back by then, and its disk is being refilled
};

// The first climbs have every computer and a run of ordinary length.
Setting draw_setting(const vehicle::Vehicle& vehicle, const Budget& budget, int climb,
                     vehicle::Random& random);

vehicle::Scenario opening(const vehicle::Vehicle& vehicle, Target target, const Setting& setting,
                          vehicle::Random& random);

}  // namespace kestrel::adversary
