// In a disturbed frame most controllers only listen, and read the same bits. Those share their decoders until
// their readings part or the frame's stuffed part ends. Each has its own back by then.
#pragma once

#include "wire/taps.hpp"

namespace kestrel::wire {

class Chorus {
 public:
  // They are in Phase::stuffed and send nothing. Their own decoders are out of date.
  [[nodiscard]] NodeSet nodes() const { return nodes_; }

  [[nodiscard]] bool fast() const { return nodes_ != 0 && voice_.fast(); }

  // One bit, which the `misled` read as the other level. Whoever is no longer among nodes() must read it
  // alone.
  void read(Taps& taps, bool level, NodeSet misled) {
    if (nodes_ == 0) return;
    const bool most_are_misled = 2 * std::popcount(nodes_ & misled) > std::popcount(nodes_);
    dismiss(taps, most_are_misled ? ~misled : misled);
    Controller next = voice_;
    next.read(level != most_are_misled);
    next.only_decodes() ? voice_.take_decoders(next) : dismiss(taps, nodes_);
  }
  // Likewise for Controller::tick, at which the `low` read dominant.
  void tick(Taps& taps, NodeSet low) {
    if (fast()) read(taps, kRecessive, low);
  }
  // After a controller has read that bit alone.
  void invite(NodeId node, const Controller& controller) {
    if (!controller.only_decodes()) return;
    if (nodes_ == 0) voice_ = controller;
    if (controller.decodes_like(voice_)) nodes_ |= only(node);
  }
  void dismiss(Taps& taps, NodeSet some) {
    for_each_node(nodes_ & some, [&](NodeId node) { taps.controllers[node].take_decoders(voice_); });
    nodes_ &= ~some;
  }

 private:
  NodeSet nodes_ = 0;
  Controller voice_;  // it stands for them all
};

}  // namespace kestrel::wire
