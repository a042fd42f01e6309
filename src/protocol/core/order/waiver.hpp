// When a cut is mended, every node behind it has a veto, and all those outrank the beats. Most can stop
// nothing, since the majority's log has no open frame of their sender's. So a computer that has that log
// *waives* them.
#pragma once

#include "protocol/core/bus/transmitter.hpp"
#include "protocol/core/order/chain.hpp"

namespace kestrel::protocol::core {

class Waiver {
 public:
  // It is sealed with a veto that has just passed, so a babbler's repeat waives nothing.
  [[nodiscard]] bool spares(NodeId node, const can::Frame& waiver) const {
    return !contains(named_by(waiver), node) &&
           std::ranges::any_of(vetoes_, [&](std::uint32_t veto) { return kWaiver.fits(waiver, veto); });
  }
  void on_objection(Nanos at) { objected_at_ = at; }
  void on_veto(const Timing& timing, const can::Event& event) {
    in_a_row_ = event.at < std::exchange(heard_at_, event.at) + timing.confirm ? in_a_row_ + 1 : 1;
    vetoes_ = {print_of(event.frame), vetoes_[0]};
  }
  // The last veto, if so many came in a row that they have held a round up.
  [[nodiscard]] Nanos held_up_until() const {
    return in_a_row_ >= kVetoesInHalfARound ? heard_at_ : kLongAgo;
  }
  // After that, at one computer that has a vote. A veto from where its own log is confirmed may be against
  // another log, which could yet get a majority.
  void answer(const Context& context, const Chain& chain, const can::Frame& veto,
              Transmitter& transmitter) const {
    // One that has missed the objection may have given the very frame that is to be vetoed.
    if (heard_at_ > objected_at_ + context.timing.stall) return;
    if (in_a_row_ % kVetoesToAWaiver != 0 || !chain.trusted() ||
        chain.any_length_ending(kVeto.value(veto).place) >= chain.confirmed())
      return;
    NodeSet senders = 0;
    for (Length length = chain.cleared() + 1; length <= chain.length(); ++length) {
      if (chain.sender_at(length) != kNoNode) senders |= only(chain.sender_at(length));
    }
    const std::uint32_t id = context.plan.id(Kind::vouch, context.seat);
    transmitter.want({Kind::vouch, 0}, kWaiver.frame(id, word_of(call_of(id, senders)), vetoes_[0]));
  }

 private:
  static constexpr unsigned kVetoesToAWaiver = 6;
  static constexpr unsigned kVetoesInHalfARound = 9;  // of Timing::confirm

  std::array<std::uint32_t, 2> vetoes_{};  // the last first
  unsigned in_a_row_ = 0;
  Nanos heard_at_ = kLongAgo;
  Nanos objected_at_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
