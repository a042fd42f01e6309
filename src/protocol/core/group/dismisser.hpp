// When a computer sends a *dismissal*. That frame removes those whom the next beat would, just before it, so
// that the beat's own vouches confirm the view. It saves a round, and buys time only: if it does not go, the
// beat removes them.
//
// Only the first of the regulars sends it, since two would not always merge. It ranks below the life-signs,
// as a beat does, so it cannot pass a living member that is waiting for the bus.
#pragma once

#include "protocol/core/bus/transmitter.hpp"
#include "protocol/core/group/pacer.hpp"

namespace kestrel::protocol::core {

// Before a beat's time: a dismissal that is loaded any later may not begin before the tick.
constexpr Nanos last_notice(const Timing& timing) {
  return timing.frame + timing.reaction + timing.clock_error;
}

class Dismisser {
 public:
  Dismisser(const Context& context, const Machine& machine, const Line& line, const Pacer& pacer,
            Transmitter& transmitter)
      : context_(context), machine_(machine), line_(line), pacer_(pacer), transmitter_(transmitter) {}

  // `first`: it is that computer, and has a vote in a log that is moving. Returns when to call again.
  Nanos poll(bool first);
  // It will send one, unless the overdue are heard first.
  [[nodiscard]] bool watches() const { return watches_; }
  // By when to vouch for the view without those nodes, which a frame of that kind has just made.
  [[nodiscard]] Nanos vouch_by(Kind cause, NodeSet removed, Nanos at) const;

 private:
  const Context& context_;
  const Machine& machine_;
  const Line& line_;
  const Pacer& pacer_;
  Transmitter& transmitter_;
  bool watches_ = false;
};

}  // namespace kestrel::protocol::core
