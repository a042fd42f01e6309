// A whole run as one call, in this process and with no files: for campaigns and tests.
#pragma once

#include "link/local_crew.hpp"
#include "sim/simulation.hpp"
#include "verify/verdict.hpp"

namespace kestrel::sim {

struct Extras {
  std::vector<record::Observer*> observers;  // beside the checker
  link::MakeApplication make_application;
  const deploy::Deployment* deployment = nullptr;  // in place of deploying the job's protocol afresh
  Attendant attendant{};
};

// The verdict's `end` holds the marks and the counters, "late_wakes" among them. After a late wake the
// run is repeated, unless the attendant has an on_late_wake. The observers see it once; the other extras must
// do the same each time.
verify::Verdict run_in_memory(Job job, Extras extras = {});

}  // namespace kestrel::sim
