// Runs that flipped bits are aimed at, for the tests with and without can::fragile.
#pragma once

#include <fmt/format.h>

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

// What a run did, beyond its verdict.
struct Played : record::Observer {
  explicit Played(const sim::Job& job, std::vector<record::Observer*> observers = {},
                  sim::Attendant attendant = {}) {
    sim::Extras extras;
    extras.attendant = std::move(attendant);
    extras.observers = std::move(observers);
    extras.observers.push_back(this);
    verdict = sim::run_in_memory(job, extras);
  }

  void on_attempts(std::span<const record::Attempt> more) override {
    attempts.insert(attempts.end(), more.begin(), more.end());
  }
  void on_fault(const record::Fault& fault) override {
    if (fault.kind == vehicle::FaultKind::misled) misled |= only(fault.node);
    garbled |= fault.kind == vehicle::FaultKind::garbled;
  }

  verify::Verdict verdict;
  std::vector<record::Attempt> attempts;
  NodeSet misled = 0;
  bool garbled = false;  // most computers kept a frame with wrong contents
};

// The first undisturbed attempt of each distinct frame, in order.
inline std::vector<record::Attempt> distinct_frames(const sim::Job& job) {
  std::set<std::tuple<std::uint32_t, int, can::Bytes>> seen;
  std::vector<record::Attempt> firsts;
  for (const record::Attempt& attempt : Played(job).attempts) {
    const can::Frame& frame = attempt.frame;
    if (attempt.clean() && attempt.start > Nanos{0} &&
        seen.emplace(frame.arbitration_key(), frame.dlc, frame.data).second)
      firsts.push_back(attempt);
  }
  return firsts;
}

// On both buses, since a selector would otherwise have a true copy.
inline void flip_both(sim::Job& job, Nanos start, std::span<const int> flips, NodeSet seen_by) {
  add_flips(job.scenario, vehicle::BusChoice::both, start, flips, seen_by);
}

// The run in which `seen_by` misread that attempt.
inline Played misread(sim::Job job, const record::Attempt& attempt, std::span<const int> flips,
                      NodeSet seen_by, std::vector<record::Observer*> observers = {}) {
  job.scenario.duration =
      std::min<Nanos>(job.scenario.duration, attempt.start + std::chrono::milliseconds(100));
  flip_both(job, attempt.start, flips, seen_by & ~attempt.senders);
  return Played(job, std::move(observers));
}

// The sender and `others` stall just after that attempt, for longer than the next round takes, and so cannot
// veto it.
inline sim::Job without_veto(sim::Job job, const record::Attempt& attempt, NodeSet others = 0) {
  for_each_node((attempt.senders | others) & job.vehicle.all_nodes(), [&](NodeId node) {
    vehicle::Fault& pause = job.scenario.faults.emplace_back();
    pause.kind = vehicle::FaultKind::pause;
    pause.node = node;
    pause.at = attempt.end;
    pause.length = std::chrono::milliseconds(5);
  });
  return job;
}

// "promise/check: what", for each breach that the verdict keeps.
inline std::vector<std::string> breaches(const verify::Verdict& verdict) {
  std::vector<std::string> found;
  for (std::size_t promise = 0; promise < verdict.findings.size(); ++promise) {
    for (const verify::Violation& violation : verdict.findings[promise].first)
      found.push_back(
          fmt::format("{}/{}: {}", verify::kPromiseNames[promise], violation.check, violation.what));
  }
  return found;
}

inline std::vector<std::string> wrong_or_lost(const verify::Verdict& verdict) {
  std::vector<std::string> found = breaches(verdict);
  std::erase_if(found, [](const std::string& line) {
    return line.starts_with("timeliness/") || line.starts_with("membership/") ||
           line.starts_with("recovery/");
  });
  return found;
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

  // What it sends with success while its controller is error-passive. That is read off the wire, more often
  // than the shortest frame lasts.
  [[nodiscard]] std::vector<record::Attempt> frames() const {
    constexpr Nanos kLookPeriod = std::chrono::microseconds(40);
    const NodeId node = job.scenario.faults.back().node;
    std::set<Nanos> passive_at;
    const auto look = [&](sim::Simulation& simulation) {
      if (simulation.engine().wire().counters(node, 0).state == can::ErrorState::passive)
        passive_at.insert(simulation.vehicle_time());
    };
    std::vector<record::Attempt> sent = Played(job, {}, {kLookPeriod, look}).attempts;
    std::erase_if(sent, [&](const record::Attempt& attempt) {
      return attempt.bus != 0 || attempt.senders != only(node) || !attempt.clean() ||
             passive_at.upper_bound(attempt.start) == passive_at.upper_bound(attempt.start + kLookPeriod);
    });
    return sent;
  }

  // The next seed, and another time and length of the fault, so that it ends at another count and frame.
  void vary() {
    vehicle::Random random(++job.scenario.seed);
    vehicle::Fault& fault = job.scenario.faults.back();
    fault.at = random.between(Nanos{std::chrono::milliseconds(5)}, Nanos{std::chrono::milliseconds(25)});
    fault.length = random.between(Nanos{std::chrono::milliseconds(2)}, Nanos{std::chrono::milliseconds(9)});
  }

  sim::Job job = job_of("six-nodes", "corpus/order/two-flips-wrong-data/scenario.toml");
};

inline bool delivered_wrong_data(const verify::Verdict& verdict) {
  return std::ranges::any_of(verdict[verify::Promise::agreement].first,
                             [](const auto& violation) { return violation.check == "not-submitted"; });
}

}  // namespace kestrel::campaign
