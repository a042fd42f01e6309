// Who is in the pool. Each worker sends a heartbeat, which nothing stores, so this works without a quorum.
#pragma once

#include "pool/connection.hpp"
#include "pool/job.hpp"

namespace kestrel::pool {

inline constexpr std::chrono::seconds kHeartbeatPeriod{1};

struct Heartbeat {
  std::string name;  // HOST:FOLDER, which two containers may share
  std::string id;    // of the worker's process
  std::string version;
  std::string build;
  int cores = 0;
  std::string trouble;                                        // which keeps it from all work, if any does
  std::map<std::string, std::multiset<std::uint64_t>> tasks;  // that it has, by job
  std::map<std::string, std::string> refusals;                // why it cannot run a job, by queue
  int running = 0;                                            // on a core each
  int standing = 0;
  std::uint64_t finished = 0;
  double busy_s = 0;  // summed over its cores
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Heartbeat, name, id, version, build, cores, trouble, tasks,
                                                refusals, running, standing, finished, busy_s)

void send_heartbeat(Connection& connection, const Heartbeat& heartbeat);

// Why the machine will not run the job. Empty if it will.
std::string refusal_of(const Heartbeat& machine, const Posting& posting);

class Roster {
 public:
  explicit Roster(Connection& connection);

  // Those heard lately, by name.
  std::vector<Heartbeat> machines();

 private:
  Subscription heard_;
  std::map<std::string, std::pair<Heartbeat, Clock::time_point>> latest_;
};

}  // namespace kestrel::pool
