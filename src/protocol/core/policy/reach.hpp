// Which members each bus reaches, as far as this computer can prove it. A prompt frame may queue, but only
// for so long. If one bus carries it, and the other nothing of its sender's for that long before and after,
// the other does not join everybody.
#pragma once

#include <array>
#include <span>

#include "protocol/core/policy/lines.hpp"

namespace kestrel::protocol::core {

class Reach {
 public:
  Reach(const Context& context, const Tip& tip, Arena& arena)
      : context_(context), tip_(tip), members_(arena.take<Member>(context.plan.nodes)) {}

  // A frame of that node's, and not a relay. `prompt`: it should be on both buses soon.
  void on_frame(NodeId node, const can::Event& event, bool prompt);

  [[nodiscard]] Nanos heard(NodeId node) const { return std::ranges::max(members_[node].heard); }
  // Its own frames have got through there since then. Where repeats go unmarked, nothing shows that.
  [[nodiscard]] bool gets_through(NodeId node, BusId bus, Nanos since) const {
    return members_[node].heard[bus] > since && !bridged();
  }
  // The members that speak only on the other bus.
  [[nodiscard]] NodeSet absent_from(BusId bus) const { return absent_[bus] & tip_.view; }
  [[nodiscard]] bool anybody_outside() const { return tip_.view != all_nodes(context_.plan); }
  // Both buses are damaged, and some computer hears some member only through the others' repeats.
  [[nodiscard]] bool bridged() const;
  // Of those buses, the ones that are not cut. Never empty.
  [[nodiscard]] BusSet uncut(BusSet buses) const;

 private:
  struct Member {
    std::array<Nanos, kBusCount> heard{kLongAgo, kLongAgo};
    std::array<Nanos, kBusCount> missed{kNever, kNever};
  };

  [[nodiscard]] bool lacks_anybody(BusId bus) const;

  const Context& context_;
  const Tip& tip_;
  std::span<Member> members_;
  std::array<NodeSet, kBusCount> absent_{};
  Nanos bridged_at_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
