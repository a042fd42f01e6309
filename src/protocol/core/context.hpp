// What every part of one node's stack shares.
#pragma once

#include <algorithm>

#include "protocol/core/plan.hpp"
#include "protocol/core/timers.hpp"
#include "protocol/stack.hpp"

namespace kestrel::protocol::core {

inline constexpr int kClockTermBits = 24;
constexpr std::uint32_t term_after(std::uint32_t term) { return (term + 1) % (1U << kClockTermBits); }

// The agreed state after a round. Only the Learner changes it.
struct Tip {
  RoundId id;             // era 0 until the node has had a snapshot
  Digest digest = 0;      // of the era's whole history
  Position position = 0;  // of the next entry
  NodeSet view = 0;
  Seat leader = 0;  // owns the next round's first ballot
  RoundNo last_removal = 0;
  std::uint32_t clock_term = 0;  // how often the shared clock has changed its source

  [[nodiscard]] bool known() const { return id.era != 0; }
};

struct Context {
  Context(const Plan& vehicle_plan, NodeId node, Ports node_ports, Marks& node_marks)
      : plan(vehicle_plan), timing(vehicle_plan.timing), ports(node_ports), marks(node_marks), self(node) {
    const auto found = std::ranges::find(plan.computers, node);
    if (found != plan.computers.end()) seat = static_cast<Seat>(found - plan.computers.begin());
  }

  // After a stall it learns from what is in its queues, but it is too late to reply.
  [[nodiscard]] bool stale() const { return delay > timing.hold; }
  [[nodiscard]] bool is_computer() const { return seat != kNoSeat; }
  [[nodiscard]] bool is_bid(Ballot ballot) const { return ballot > 0 && ballot <= bidders; }
  // Computers take their turns in this order, in which the leader's own place is 0.
  [[nodiscard]] int place_after(Seat leader) const { return (seat + plan.seats() - leader) % plan.seats(); }

  Nanos now{};    // on the node's own clock, as all times are unless they are called vehicle time
  Nanos delay{};  // for which the event in hand has waited
  const Plan& plan;
  const Timing& timing;
  Ports ports;
  Marks& marks;
  NodeId self;
  Seat seat = kNoSeat;
  std::uint8_t bidders = static_cast<std::uint8_t>(plan.bidders());
  Timers timers;
};

}  // namespace kestrel::protocol::core
