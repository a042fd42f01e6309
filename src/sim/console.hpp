// The running bus's side of `kestrel inject` and `kestrel status`.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "link/acceptor.hpp"
#include "sim/live_run.hpp"
#include "sim/vitals.hpp"
#include "verify/checker.hpp"

namespace kestrel::sim {

// The names, from a bit for each verify::Promise.
std::vector<std::string> promises_in(std::uint32_t bits);

// As the text of a request for the status: the bus is to wake no node, and go by what they last told it.
inline constexpr const char* kWakeNoNode = "wake no node";

struct Hold {
  std::string_view name;  // of a node, or the plant
  link::WallClock::duration waited{};
};

class Console {
 public:
  Console(link::Acceptor& acceptor, Simulation& simulation, const Job& job, const Vitals& vitals,
          verify::Checker& checker)
      : acceptor_(acceptor), simulation_(simulation), job_(job), vitals_(vitals), checker_(checker) {}

  // Answers whoever has greeted the bus with either request.
  // A run that is `stopped` has asked its nodes already, and a debugger may have one of them by now.
  void answer_requests(bool stopped = false);
  // In the middle of that node's turn: answers `status` alone, and asks no node.
  void answer_while_held(Hold hold);
  // What a fleet's `status` and progress line show of this vehicle. It asks no node.
  void publish(Progress& progress, Nanos elapsed, bool stopped = false);
  void set_lag(Nanos lag) {
    lag_ = lag;
    worst_lag_ = std::max(worst_lag_, lag);
  }

 private:
  [[nodiscard]] nlohmann::ordered_json status(bool stopped) const;
  [[nodiscard]] nlohmann::ordered_json describe_node(NodeId node,
                                                     std::span<const record::Fault> faults) const;
  std::string inject(const link::Hello& request);

  link::Acceptor& acceptor_;
  Simulation& simulation_;
  const Job& job_;
  const Vitals& vitals_;
  verify::Checker& checker_;
  Nanos lag_{};
  Nanos worst_lag_{};
  Nanos gauges_due_ = kLongAgo;
};

// Says what came of it.
std::string inject_by_hand(Simulation& simulation, const vehicle::Fault& fault);

}  // namespace kestrel::sim
