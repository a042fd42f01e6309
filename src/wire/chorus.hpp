// In a disturbed frame most controllers only listen, and read the same bits. Those share one decoder until
// their readings part or the frame's stuffed part ends. Each has its own back by then.
#pragma once

#include "wire/taps.hpp"

namespace kestrel::wire {

class Chorus {
 public:
  // They are in Phase::stuffed and send nothing. Their own decoders are out of date.
  [[nodiscard]] NodeSet nodes() const { return nodes_; }

  // One bit, which the `misled` read as the other level. Whoever is no longer among nodes() must read it
  // alone.
  void read(Taps& taps, bool level, NodeSet misled) {
    if (nodes_ == 0) return;
    const bool most_are_misled = 2 * std::popcount(nodes_ & misled) > std::popcount(nodes_);
    dismiss(taps, most_are_misled ? ~misled : misled);
    Decoder next = decoder_;
    if (!next.push(level != most_are_misled) || next.done()) return dismiss(taps, nodes_);
    decoder_ = next;
  }
  // After a controller has read that bit alone.
  void invite(NodeId node, const Controller& controller) {
    if (!controller.only_decodes()) return;
    if (nodes_ == 0) decoder_ = controller.decoder();
    if (controller.decoder() == decoder_) nodes_ |= only(node);
  }
  void dismiss(Taps& taps, NodeSet some) {
    for_each_node(nodes_ & some, [&](NodeId node) { taps.controllers[node].set_decoder(decoder_); });
    nodes_ &= ~some;
  }

 private:
  NodeSet nodes_ = 0;
  Decoder decoder_;
};

}  // namespace kestrel::wire
