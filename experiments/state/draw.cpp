// draw VEHICLE SEED SECONDS RELENTLESS: prints the scenario that `kestrel campaign` flies for that seed.
#include <iostream>

#include "campaign/suite.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/text_file.hpp"

int main(int /*count*/, char** arguments) {
  using namespace kestrel;
  campaign::Spec spec;
  spec.vehicle = vehicle::read_text(arguments[1]);
  spec.first_seed = std::stoull(arguments[2]);
  spec.duration_ns = static_cast<std::int64_t>(1e9 * std::stod(arguments[3]));
  spec.relentless = arguments[4][0] == '1';
  const sim::Job job = campaign::Suite(spec).job(0);
  std::cout << vehicle::to_toml(job.scenario, job.vehicle);
}
