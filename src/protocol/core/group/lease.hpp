// For how long a computer may hold the members to their view, while a carry makes no headway.
//
// Only the log removes a member, and a carry that cannot succeed would be tried for longer than the removal
// time. So one that stands keeps that time itself, for any node of the view that may have failed. As in the
// promise, the clock stops while no majority of the computers can be heard.
#pragma once

#include "protocol/core/order/roster.hpp"

namespace kestrel::protocol::core {

class Lease : Planned {
 public:
  explicit Lease(const Plan& plan) : Planned(plan) {}

  void begin(Nanos at) {
    on_majority(at);
    on_beat(at);
  }
  // It can be heard, whatever it says.
  void on_majority(Nanos at) {
    if (at > runs_until()) paused_ += at - majority_at_ - plan_.timing.beat;
    majority_at_ = at;
    round_ = 0;
  }
  void on_computer(Seat seat, Nanos at) {
    if (std::popcount(round_ |= seat_bit(seat)) >= plan_.majority()) on_majority(at);
    heard_[seat] = running(at);
  }
  void on_beat(Nanos at) { beat_ = running(at); }

  // When the removal time may end. `view`: the last that is confirmed.
  [[nodiscard]] Nanos ends_at(NodeSet view, const Roster& roster) const {
    const Timing& timing = plan_.timing;
    const auto before = [&](int beats) { return beat_ - (beats + 1) * timing.beat; };
    Nanos failed = kNever;  // at the earliest
    for (Seat seat = 0; seat < plan_.seats(); ++seat) {
      const NodeId node = plan_.computers[seat];
      if (contains(view, node))
        failed = std::min(failed, std::max(heard_[seat], before(roster.silent(node))));
      view &= ~only(node);
    }
    // Of the others, only those that owe a life-sign. One with a slot in the musters has lately answered.
    for_each_node(view & (roster.called() | ~roster.view()), [&](NodeId node) {
      const int most = contains(plan_.musters.nodes, node) ? roster.slot() + 3 : kLapseBeats;
      failed = std::min(failed, before(std::min(roster.silent(node), most)));
    });
    const Nanos end = failed == kNever ? kNever : failed + paused_ + timing.lonely / kRemovalsToBeLonely;
    return end <= runs_until() + timing.hello ? end : kNever;
  }

 private:
  [[nodiscard]] Nanos runs_until() const { return majority_at_ + 2 * plan_.timing.beat + plan_.timing.hello; }
  [[nodiscard]] Nanos running(Nanos at) const { return std::min(at, runs_until()) - paused_; }

  SeatSet round_ = 0;  // heard since the last majority
  Nanos paused_{};
  Nanos majority_at_{};
  Nanos beat_{};                              // by its own clock
  std::array<Nanos, kMaxComputers> heard_{};  // likewise
};

}  // namespace kestrel::protocol::core
