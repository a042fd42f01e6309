// A bit time that is divided into ticks, since some node is in the data phase of an FD frame.
//
// Such a node reads a bit at every tick. The others hold their level, and sample at the last tick, which is
// Segment::step() as ever. What happens at an earlier tick is reported at the end of the bit time.
#include <algorithm>

#include "wire/segment.hpp"

namespace kestrel::wire {

// Otherwise all its ticks are alike, and the last can stand for them.
bool Segment::divided() const {
  if (context_.config.every_bit) return true;
  for (NodeSet rest = members_; rest != 0; rest &= rest - 1) {
    const NodeId node = first_node(rest);
    if (taps_.controllers[node].fast() || (media_ != nullptr && media_->gates[node].fast())) return true;
  }
  return std::ranges::any_of(misreads_, [this](const Misread& misread) {
    return misread.at <= cursor_ && misread.tick != Misread::kEveryTick;
  });
}

void Segment::run_early_ticks(BitResult& bit) {
  for (int tick = 0; tick < last_tick_; ++tick) {
    const NodeSet low = show_tick(tick);
    for_each_node(members_, [&](NodeId node) {
      Controller& controller = taps_.controllers[node];
      const can::ErrorState before = controller.state();
      const Outcome outcome = controller.tick(!contains(low, node));
      if (outcome == Outcome::nothing) return;
      if (controller.state() != before) bit.changed |= only(node);
      note_outcome(bit, node, outcome);
    });
  }
}

// Returns the nodes whose controllers read dominant.
NodeSet Segment::show_tick(int tick) {
  if (media_ == nullptr) return (bus_level() == kDominant ? members_ : 0) ^ take_misreads(tick);
  const BitTime now = cursor_ / bit_time_;
  const Levels levels = drive_media(now, tick);
  NodeSet shown = 0;
  for_each_node(members_, [&](NodeId node) {
    if (media_->gates.own(node).tick(contains(levels.sending, node), levels.dominant(node), now))
      shown |= only(node);
  });
  return shown;
}

}  // namespace kestrel::wire
