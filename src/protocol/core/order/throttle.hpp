// Holds a sporadic stream to its mean rate while it keeps breaking its least gap.
//
// The plan has room for its mean, and for short runs at the least gap. A class that surged at that gap could
// take the whole bus. But a stream that keeps its gap is owed every message, however fast its mean. So it is
// throttled only for as long as an excess has certainly cost it its deadlines.
#pragma once

#include "protocol/core/plan.hpp"

namespace kestrel::protocol::core {

class Throttle {
 public:
  // Of every submit, refused or not. Returns whether that one is too many.
  bool on_submit(const Intake& intake, const Policy& policy, Nanos at) {
    drained_at_ = std::max(drained_at_, at) + intake.gap;
    if (drained_at_ > at + intake.depth) {
      // An old excess may have filled this meter. It is emptied, so one has come since it last overflowed.
      drained_at_ = at + intake.gap;
      until_ = std::exchange(overflowed_at_, at) + policy.relief_after;
    }
    if (at >= until_) return false;
    if (spaced_at_ + intake.gap > at + intake.depth) return true;
    spaced_at_ = std::max(spaced_at_, at) + intake.gap + intake.gap / kSlackParts * intake.slack;
    return false;
  }

 private:
  Nanos drained_at_ = kLongAgo;
  Nanos overflowed_at_ = kLongAgo;
  Nanos until_ = kLongAgo;
  Nanos spaced_at_ = kLongAgo;  // as `drained_at_`, at the mean rate
};

}  // namespace kestrel::protocol::core
