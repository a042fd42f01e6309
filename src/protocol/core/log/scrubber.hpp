// Paces a store's search for damage by time, since a quiet vehicle or a slow disk has few syncs.
//
// A damaged disk counts as lost only until the bus could have copied the log, so the search must get round
// sooner than that.
#pragma once

#include "protocol/core/context.hpp"

namespace kestrel::protocol::core {

class Scrubber {
 public:
  // It needs no timer, since a computer wakes for every beat or hello.
  void poll(const Context& context) {
    if (context.now < stepped_at_ + kStep) return;
    const Nanos passed = std::min(context.now - std::exchange(stepped_at_, context.now), kRecovery);
    const can::Framing framing = context.plan.framing;
    const Nanos frame = framing.least_bits(framing.max_bytes) * context.timing.bit;
    context.ports.store->scrub_on(kHaste * (framing.max_bytes + kBlockBytes) * passed / frame);
  }

 private:
  static constexpr Nanos kStep = std::chrono::milliseconds(10);
  static constexpr int kHaste = 2;
  // That an entry may add to its own bytes on a disk, if it is synced by itself.
  static constexpr int kBlockBytes = 44;

  Nanos stepped_at_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
