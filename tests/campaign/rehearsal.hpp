// Runs that two flipped bits are aimed at, for the tests with and without can::fragile.
#pragma once

#include <set>
#include <tuple>

#include "campaign/crc_escape.hpp"
#include "sim/in_memory.hpp"
#include "vehicle/scenario_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::campaign {

inline sim::Job job_of(const std::string& vehicle, const std::string& scenario) {
  const std::filesystem::path root = KESTREL_SOURCE_DIR;
  sim::Job job;
  job.vehicle = vehicle::load_vehicle(root / "vehicles" / (vehicle + ".toml"));
  job.scenario = vehicle::load_scenario(root / "tests" / scenario, job.vehicle);
  return job;
}

// The first undisturbed attempt of each distinct frame, in order.
inline std::vector<record::Attempt> distinct_frames(const sim::Job& job) {
  struct Collector : record::Observer {
    void on_attempts(std::span<const record::Attempt> attempts) override {
      for (const record::Attempt& attempt : attempts) {
        const can::Frame& frame = attempt.frame;
        if (attempt.clean() && attempt.start > Nanos{0} &&
            seen.emplace(frame.arbitration_key(), frame.dlc, frame.data).second)
          firsts.push_back(attempt);
      }
    }
    std::set<std::tuple<std::uint32_t, int, can::Bytes>> seen;
    std::vector<record::Attempt> firsts;
  } collector;
  sim::Extras extras;
  extras.observers.push_back(&collector);
  sim::run_in_memory(job, extras);
  return collector.firsts;
}

// The verdict when `seen_by` misread that attempt.
inline verify::Verdict misread(sim::Job job, const record::Attempt& attempt, wire::Flips flips,
                               NodeSet seen_by) {
  job.scenario.duration =
      std::min<Nanos>(job.scenario.duration, attempt.start + std::chrono::milliseconds(100));
  add_flips(job.scenario, attempt.bus, attempt.start, flips, seen_by & ~attempt.senders);
  return sim::run_in_memory(job);
}

// A case of tests/cases without its flips, which were aimed at other frames, and who saw them.
struct EscapeCase {
  sim::Job job;
  NodeSet seen_by = 0;
};

inline std::vector<EscapeCase> escape_cases() {
  std::vector<EscapeCase> cases{{job_of("six-nodes", "cases/crc-escape-6/scenario.toml")},
                                {job_of("kestrel-9", "cases/crc-escape-48/scenario.toml")}};
  for (auto& [job, seen_by] : cases) {
    seen_by = job.scenario.faults.back().nodes;
    std::erase_if(job.scenario.faults,
                  [](const auto& fault) { return fault.kind == vehicle::FaultKind::flip; });
  }
  return cases;
}

}  // namespace kestrel::campaign
