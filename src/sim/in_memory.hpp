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
  bool invariants = true;  // throw as soon as a stack breaks one
};

// The verdict's `end` holds the marks and the counters.
verify::Verdict run_in_memory(const Job& job, Extras extras = {});

}  // namespace kestrel::sim
