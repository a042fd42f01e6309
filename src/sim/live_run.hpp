// A run with a folder, which can be watched, paced, interrupted and resumed.
#pragma once

#include <atomic>
#include <filesystem>

#include "sim/affinity.hpp"
#include "sim/core_leases.hpp"
#include "sim/gauges.hpp"
#include "sim/health.hpp"
#include "sim/lockstep.hpp"
#include "sim/simulation.hpp"
#include "sim/spare_cores.hpp"
#include "vehicle/programs.hpp"
#include "verify/verdict.hpp"

namespace kestrel::sim {

enum class Nodes : std::uint8_t {
  shared_memory,  // a process each, started for the run
  unix_socket,    // likewise, with every turn going through the socket
  tcp,            // likewise, over TCP on the loopback interface
  in_process,
  by_hand,  // whoever attaches
};

// In memory that a bus process shares with its fleet.
struct Progress {
  std::atomic<std::int64_t> elapsed_ns;  // in this part
  std::atomic<Nanos> vehicle_time;
  std::atomic<std::uint64_t> accepted;
  std::atomic<std::uint64_t> refused;
  std::atomic<std::uint64_t> violations;
  std::atomic<std::uint32_t> broken;  // a bit for each verify::Promise
  std::atomic<bool> program_failed;
  std::atomic<bool> under_way;  // the rest means nothing until then
  std::atomic<link::WallClock::time_point> heard_at;
  std::atomic<Health> health;
  std::atomic<Nanos> last_accept;
  std::atomic<NodeSet> view;
  std::atomic<NodeId> leader;
  std::atomic<NodeSet> holding_up;  // the node for which the bus has long been waiting, if any
  SharedGauges gauges;
  CoreGrant core;
};

static_assert(std::atomic<Health>::is_always_lock_free);

struct RunOptions {
  std::filesystem::path folder;
  // For a run that is made for another machine: the names there, which its record is to have.
  struct Home {
    std::filesystem::path folder;
    vehicle::Programs programs;
  };
  std::optional<Home> home;
  Nodes nodes = Nodes::shared_memory;
  bool resume = false;
  bool realtime = false;
  Nanos keep = kNever;                       // of bus time, in the record
  bool pin = true;                           // keep the vehicle's processes on one core
  SpareCores::Options cores;                 // by default it takes none, and starts no threads for them
  std::string listen;                        // HOST:PORT, for TCP peers
  std::chrono::milliseconds muster{60'000};  // how long to wait for nodes that are started by hand
  std::chrono::milliseconds stall_limit{30'000};
  NodeSet debugged = 0;      // these may hold up the bus for as long as they like
  Nanos stop_at = kNever;    // the vehicle time at which to hold it
  Nanos earliest_restart{};  // of a resume that is replayed, or in lockstep
  // If there are any, it runs only when and where `progress` grants.
  std::span<SharedCore> shared_cores{};
  std::span<CoreWish> core_queue{};
  const Lockstep* lockstep = nullptr;  // of its fleet
  std::size_t fleet_place = 0;         // in those two
  // A shell command that runs that job from its files, if it has any.
  std::function<std::string(const Job&)> command_for;
  record::Provenance provenance;
  Progress* progress = nullptr;                            // instead of printing progress and the verdict
  std::function<void(const verify::Verdict&)> on_verdict;  // in the bus process
  // Called in the bus process. Its visits come each millisecond of a run that is paced.
  std::function<Attendant()> make_guest;
  // In place of a guest: one that does nothing that a replay would not. The run is not paced while its visits
  // return false.
  struct {
    Tap tap;
    std::function<void(const record::Event&)> on_event;
    std::function<bool(Simulation&)> visit;
    std::function<bool()> has_cut_it_short = [] { return false; };
    OnMark on_mark{};
  } escort;
  link::WallClock::time_point began = link::WallClock::now();
};

inline constexpr int kExitNothingFlown = 2;
inline constexpr int kExitInterrupted = 130;

// Checking invariants shows a wrong step of the core where it is taken. It costs about a tenth of the time,
// so it is off unless asked for, as the tests do. See journal/safety-net.md.
bool checks_invariants(const RunOptions& options);

// Returns the exit status. Unless the nodes are in this process or started by hand, this process becomes
// their launcher, and forks the bus.
int run(const Job& job, const RunOptions& options);

}  // namespace kestrel::sim
