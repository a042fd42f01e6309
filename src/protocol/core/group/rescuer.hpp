// Gives messages that are not urgent a round of their own, if the next beat would confirm them too late.
//
// Only plans that may need it have such *rescues*. They are for bursts, and must add little to a bus that is
// overloaded. So they are at least a beat apart and take at most an eighth of the spare time, and a message
// that is late already gets none.
#pragma once

#include "protocol/core/plan.hpp"

namespace kestrel::protocol::core {

class Rescuer {
 public:
  // The log has taken a message that is on time until `due`. A vouch for a beat is due at `beat`. Returns
  // when to vouch for it, or kNever if it must wait for that.
  Nanos on_message(const Plan& plan, const StreamPlan& stream, Nanos at, Nanos due, Nanos beat) {
    const Timing& timing = plan.timing;
    if (due - at < std::max(stream.deadline / 2, timing.beat + timing.confirm))
      watches_until_ = std::max(watches_until_, at + stream.deadline / 2);
    const Nanos round = plan.majority() * timing.vouch;
    if (at > next_) {
      const Nanos affordable = round * (1000 * kSpareTimesRescues) / timing.spare_permille;
      earliest_ = std::exchange(next_, kNever) + std::max(timing.beat, affordable);
    }
    const Nanos by = std::max({due - timing.reaction - timing.frame - round, at, earliest_});
    if (by >= beat || by > due - round) return kNever;
    return next_ = std::min(next_, by);
  }
  // Messages have lately come with little time left, so a computer cannot sleep through the next.
  [[nodiscard]] bool watches(Nanos now) const { return now < watches_until_; }

 private:
  static constexpr int kSpareTimesRescues = 8;

  Nanos next_ = kNever;
  Nanos earliest_ = kLongAgo;
  Nanos watches_until_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
