// What a record says about its run as a whole.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "record/saved.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::record {

// An 11-bit identifier, as the plan that ran assigned it.
struct Identifier {
  std::uint32_t id = 0;
  std::string kind;
  std::optional<StreamId> stream;
  NodeId owner = kNoNode;  // if only one node sends it
  bool data = false;       // a sender's own frame of a message

  bool operator==(const Identifier&) const = default;
};

struct Input {
  std::string role;  // vehicle, scenario, program or history
  std::string file;
  std::string sha256;
};

// What a result came from. The first releases recorded none of it.
struct Provenance {
  std::string version;
  std::vector<Input> inputs;
};

// The cause, and the node, of a run's failure to try a fault: the event that it was to follow never came.
inline constexpr std::string_view kUnfired = "trigger";
inline constexpr std::string_view kScenarioName = "scenario";

// A node's software failed by itself, or failed a check of its own.
struct ProgramFailure {
  Nanos at{};
  std::string node;  // empty if states differ, and none of them can be blamed
  std::uint32_t life = 1;
  std::string cause;  // exception, signal, exit, hang, link, assertion, state or kUnfired
  std::string error;

  // One sentence, which names the node.
  [[nodiscard]] std::string text() const;
  // By a signal that one process sends another. A run blames its plant even for those.
  [[nodiscard]] bool is_kill() const;

  KESTREL_SAVED(at, node, life, cause, error);
};

// The number of each node's latest life, or 0.
using Lives = std::array<std::uint32_t, kMaxNodes>;

// A random word for each start or resume of a run. The first names its log.
using Lineage = std::vector<std::string>;

struct RunInfo {
  vehicle::Vehicle vehicle;  // the latest, which has every node and stream of the earlier ones in its place
  std::string scenario;      // the scenario file's text, or empty
  std::string protocol;
  std::uint64_t seed = 0;
  std::string replay_command;             // quoted for a shell
  NodeSet first_nodes = ~NodeSet{0};      // the others were added when the run was resumed
  std::vector<Identifier> identifiers{};  // the first releases recorded none
  Provenance provenance{};
  Lineage lineage{};                               // empty up to 0.4.0
  NodeSet remote_disks = 0;                        // the computers whose disks are on other machines
  std::vector<ProgramFailure> program_failures{};  // of this part so far, in case it never gets to its end
  Nanos age{};                                     // see vehicle::Scenario
  std::uint64_t old_limit = 0;                     // see node::OldLimit
};

// What one start or resume of a run added to its record.
struct Part {
  std::string version;  // that wrote it; empty for the first releases
  Nanos to{};
  bool finished = false;                           // or else the run was killed, or is still going
  std::vector<ProgramFailure> program_failures{};  // those that no RunEnd has
  std::size_t words = 0;                           // of its lineage
  Nanos urgent_deadline{};                         // see Vehicle::urgent_deadline
  Nanos protected_deadline{};                      // likewise; 0 in an outline of 0.6.0
  bool gateways_report = false;  // its plan had identifiers for their reports, which came with 0.8.0
  // As it then was. Only a Reader knows it.
  std::shared_ptr<const vehicle::Vehicle> vehicle{};

  [[nodiscard]] bool is_before(const char* release) const {
    return ::strverscmp(version.c_str(), release) < 0;
  }

  KESTREL_SAVED_EXCEPT((vehicle), version, to, finished, program_failures, words, urgent_deadline,
                       protected_deadline, gateways_report);
};

// A long record is cut into files, which count from 0.
using Volume = std::uint64_t;

// Consecutive volumes that have been dropped, and the bus time that they covered.
struct Gap {
  Volume first = 0;
  Volume end = 0;
  Nanos from{};
  Nanos to{};
  bool uncopied = false;  // some were not dropped, but are missing from a copy of a run that was going on

  KESTREL_SAVED(first, end, from, to, uncopied);
};

// Such as "0.000 to 56.000 s and 58.000 to 90.000 s".
std::string to_text(std::span<const Gap> gaps);
// As in "--keep dropped".
std::string_view cause_of(std::span<const Gap> gaps);

// Written when a run ends in good order.
struct RunEnd {
  Nanos at{};           // bus time when the last node had stopped
  Nanos submits_end{};  // when submitting stopped
  double wall_s = 0;
  std::map<std::string, std::uint64_t> marks;      // how often each rare path of the protocol ran
  std::map<std::string, std::uint64_t> counters;   // the simulator's own, such as wake-ups and syncs
  std::vector<ProgramFailure> program_failures{};  // by time
  std::optional<Nanos> clock{};                    // what the nodes' clocks showed at `at`
  NodeSet never_started = 0;                       // in this part, as when a rig did not come
  std::map<std::string, std::uint64_t> reached{};  // likewise: how often programs made each mark

  KESTREL_SAVED(at, submits_end, wall_s, marks, counters, program_failures, clock, never_started, reached);
};

}  // namespace kestrel::record
