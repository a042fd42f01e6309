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
inline verify::Verdict misread(sim::Job job, const record::Attempt& attempt, std::span<const int> flips,
                               NodeSet seen_by, std::vector<record::Observer*> observers = {}) {
  job.scenario.duration =
      std::min<Nanos>(job.scenario.duration, attempt.start + std::chrono::milliseconds(100));
  add_flips(job.scenario, attempt.bus, attempt.start, flips, seen_by & ~attempt.senders);
  sim::Extras extras;
  extras.observers = std::move(observers);
  return sim::run_in_memory(job, extras);
}

// A run on one bus, and who is to misread its frames: a majority of the computers.
struct EscapeCase {
  sim::Job job;
  NodeSet seen_by = 0;
};

inline std::vector<EscapeCase> escape_cases() {
  return {{job_of("six-nodes", "campaign/one_bus.toml"), 0b11},
          {job_of("kestrel-9", "campaign/one_bus.toml"), 0b111}};
}

// The case `two-flips-wrong-data` without its flips. Its second fault leaves a sender error-passive.
struct PassiveCase {
  PassiveCase() {
    std::erase_if(job.scenario.faults,
                  [](const auto& fault) { return fault.kind == vehicle::FaultKind::flip; });
  }

  // Each message that it sends before its error counter is down to the limit again.
  [[nodiscard]] std::vector<record::Attempt> frames() const {
    const vehicle::Fault& fault = job.scenario.faults.back();
    std::vector<record::Attempt> sent = distinct_frames(job);
    std::erase_if(sent, [&](const record::Attempt& attempt) {
      return attempt.purpose != can::Purpose::data || attempt.senders != only(fault.node) ||
             attempt.start < fault.at + *fault.length;
    });
    sent.resize(std::min<std::size_t>(sent.size(), 8));
    return sent;
  }

  sim::Job job = job_of("six-nodes", "cases/two-flips-wrong-data/scenario.toml");
};

inline bool delivered_wrong_data(const verify::Verdict& verdict) {
  return std::ranges::any_of(verdict[verify::Promise::agreement].first,
                             [](const auto& violation) { return violation.check == "not-submitted"; });
}

}  // namespace kestrel::campaign
