// When a computer holds *musters*, and whom it then calls. In a muster each quiet member's gates show in one
// bit that it is alive. That is only a hint: it decides who must send a life-sign, and the log does the rest.
//
// Musters take the first slot of each cycle. An omission can forge or erase any answers of one, so they go on
// until each member has either answered or been missing k + 1 times. Without faults that takes k + 1.
//
// Every computer loads the frame that starts one, and then its call, so a dead computer costs no time. A
// muster follows the call too, and gives the others time to take theirs back. Both frames outrank the beats,
// so no computer's vouch for the next beat can pass before it has had its say.
#pragma once

#include "protocol/core/bus/transmitter.hpp"
#include "protocol/core/order/machine.hpp"

namespace kestrel::protocol::core {

inline constexpr int kMostMustersNeeded = 5;

// Its two length codes take turns, since a run of like frames is a babbler's. Both need few stuff bits.
inline can::Frame muster_frame(const Plan& plan, Seat seat, bool second) {
  return {.id = plan.id(Kind::muster, 2 * seat),
          .remote = true,
          .dlc = static_cast<std::uint8_t>(second ? 6 : 5)};
}

class Musterer {
 public:
  Musterer(const Context& context, const Machine& machine, Transmitter& transmitter)
      : context_(context), machine_(machine), transmitter_(transmitter) {}

  // It has a new log.
  void begin();
  // A broken watchdog or endless forgeries could answer for a node for ever. So those that are `doubted` for
  // lack of a pulse take turns to be called, one in each cycle in which nobody is missing.
  void on_beat(NodeSet doubted = 0);
  // A frame that a muster follows.
  void on_frame(bool own);
  void on_result(const can::Event& event);
  // Only while it has a vote. `beats`: its vouch for the next beat is waiting for the bus.
  void poll(bool beats);

  // The next beat begins the musters.
  [[nodiscard]] bool is_next() const {
    return context_.plan.musters.nodes != 0 && machine_.roster().slot() + 1 == context_.plan.quiet_beats;
  }
  [[nodiscard]] bool counting() const { return count_.open; }
  // On Topic::muster, before poll() can have anything new to do.
  [[nodiscard]] int events_to_come() const;

 private:
  // Of one cycle's musters.
  struct Count {
    bool open = false;
    int frames = 0;
    int votes = 0;                                          // those that had a sound cable
    int results_due = 0;                                    // of the last frame
    std::optional<NodeSet> missing{};                       // on its first sound cable
    NodeSet on_one_cable = 0;                               // have answered only there, in some muster
    std::array<NodeSet, kMostMustersNeeded> missed_over{};  // set i has been missing more than i times
  };

  [[nodiscard]] NodeSet missing_in(const can::Event& result) const;
  [[nodiscard]] NodeSet missing_on_both(NodeSet one, NodeSet other) const;
  [[nodiscard]] int most_failed() const { return std::max(context_.plan.crashes, 1); }
  // Whom to call, or nothing if another muster is to go first.
  [[nodiscard]] std::optional<NodeSet> outcome(bool beats) const;
  void vote(NodeSet missing);
  void close(NodeSet suspects);

  const Context& context_;
  const Machine& machine_;
  Transmitter& transmitter_;
  Count count_;
  NodeSet suspects_ = 0;
  NodeSet beyond_cut_ = 0;  // have outlived a call, and been missing on one cable ever since
  NodeSet checked_ = 0;     // the doubted node whose turn this cycle is
  NodeSet last_checked_ = 0;
  bool second_ = false;
};

}  // namespace kestrel::protocol::core
