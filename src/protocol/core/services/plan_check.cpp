#include "protocol/core/services/plan_check.hpp"

namespace kestrel::protocol::core {

void PlanCheck::look_at(const IdUse& use, const can::Frame& frame) {
  // Nodes outside a group send none of these, and a babbler only repeats itself.
  const bool of_a_group = !is_ours(use, frame) || use.kind == Kind::data || use.kind == Kind::commit ||
                          use.kind == Kind::life_sign;
  if (!of_a_group || std::exchange(last_, frame) == frame) return;
  const Timing& timing = context_.timing;
  const Nanos now = context_.now;
  busy_since_ = now - std::exchange(last_at_, now) > timing.exclusion / 2 ? now : std::min(busy_since_, now);
  if (now - busy_since_ < 4 * timing.exclusion) return;
  if (!std::exchange(reported_, true)) context_.ports.listener.on_wrong_plan();
  // It goes on greeting now and then, in case it is mistaken.
  const Nanos phase = (now - busy_since_) % timing.exclusion;
  if (phase > timing.retry) transmitter_.hush_until(now - phase + timing.exclusion);
}

}  // namespace kestrel::protocol::core
