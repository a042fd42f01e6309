// Whether a frame can be so old that its stamp has come round.
//
// A sender takes the stamp off a frame that waits so long, and a babbler, which cannot, is removed by the
// beats or found out by Repeaters. But neither happens while the log stands still.
#pragma once

#include "protocol/core/order/claims.hpp"

namespace kestrel::protocol::core {

// After which the beats have removed a member.
constexpr Nanos longest_silence(const Plan& plan) { return (plan.quiet_beats + 2) * plan.timing.beat; }

class Standstills {
 public:
  // The log has moved at `at`, for the first time since `last`.
  void on_progress(const Plan& plan, Nanos last, Nanos at) {
    if (at < last + plan.timing.stall) return;
    if (last >= ended_ + longest_silence(plan)) began_ = last;
    ended_ = at;
  }
  [[nodiscard]] bool may_have_wrapped(const Plan& plan, const StreamPlan& stream, Nanos last,
                                      Nanos at) const {
    const Nanos since = at < ended_ + longest_silence(plan) ? began_ : last;
    return at >= since + plan.timing.stall && at - since + longest_silence(plan) >= 2 * stamp_lasts(stream);
  }
  // The log stands still, or is working off what that held up.
  [[nodiscard]] bool is_recent(const Plan& plan, Nanos last, Nanos at) const {
    return at >= last + plan.timing.stall || at < ended_ + longest_silence(plan) / 2;
  }

 private:
  // Those with too little between them to remove a babbler count as one.
  Nanos began_ = kLongAgo;
  Nanos ended_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
