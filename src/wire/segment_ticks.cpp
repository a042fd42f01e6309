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
  bool fast = chorus_.fast();
  for_each_node(members_ & ~chorus_.nodes(), [&](NodeId node) { fast |= taps_.controllers[node].fast(); });
  for_each_node(media_ != nullptr ? media_->gates.heads() & members_ : 0,
                [&](NodeId head) { fast |= media_->gates[head].fast(); });
  if (fast) return true;
  return std::ranges::any_of(misreads_, [this](const Misread& misread) {
    return misread.at <= cursor_ && misread.tick != Misread::kEveryTick;
  });
}

void Segment::run_early_ticks(BitResult& bit) {
  for (int tick = 0; tick < last_tick_; ++tick) {
    const NodeSet low = show_tick(tick);
    chorus_.tick(taps_, low);
    for_each_node(members_ & ~chorus_.nodes(), [&](NodeId node) {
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
  GateBank& bank = media_->gates;
  for_each_node(bank.heads() & members_, [&](NodeId head) {
    if (bank.shared(head).tick(contains(levels.sending, head), levels.dominant(head), now))
      shown |= bank.twins(head);
  });
  return shown;
}

}  // namespace kestrel::wire
