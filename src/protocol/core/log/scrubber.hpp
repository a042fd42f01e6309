// Paces a store's search for damage by time, since a quiet vehicle or a slow disk has few syncs.
//
// A damaged disk counts as lost only until the bus could have copied the log, so the search must get round
// sooner than that.
#pragma once

#include "protocol/core/context.hpp"

namespace kestrel::protocol::core {

class Scrubber {
 public:
  explicit Scrubber(const Context& context) : context_(context) {
    const can::Framing framing = context.plan.framing;
    const Nanos frame = framing.least_bits(framing.max_bytes) * context.timing.bit;
    step_bytes_ = static_cast<std::size_t>(kHaste * (framing.max_bytes + kBlockBytes) *
                                           context_.policy.scrub_step / frame);
  }

  // It needs no timer, since a computer wakes for every beat or hello.
  void poll() {
    if (context_.now < due_at_) return;
    std::size_t bytes = 0;
    for (due_at_ = std::max(due_at_, context_.now - context_.policy.rejoin); due_at_ <= context_.now;
         due_at_ += context_.policy.scrub_step)
      bytes += step_bytes_;
    context_.ports.store->scrub_on(bytes);
  }

 private:
  static constexpr int kHaste = 2;
  // That an entry may add to its own bytes on a disk, if it is synced by itself.
  static constexpr int kBlockBytes = 44;

  const Context& context_;
  std::size_t step_bytes_;
  Nanos due_at_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
