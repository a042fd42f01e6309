#include "protocol/core/policy/hold_back.hpp"

namespace kestrel::protocol::core {

void HoldBack::extend(BusSet buses, Nanos from, Nanos length) {
  const Timing& timing = context_.timing;
  for (BusId index = 0; index < kBusCount; ++index) {
    Bus& bus = buses_[index];
    if (!has_bus(buses, index)) continue;
    // A round that never ends must not starve life-signs and joining, so a long hold is followed by a break.
    const bool resting =
        bus.until - bus.since >= timing.longest_hold && from - bus.until < timing.longest_hold;
    const bool stalled = from - committed_ > timing.round_period + timing.longest_hold / 2;
    if (bus.until < from && !(resting && stalled)) bus = {.since = from};
    bus.since = std::max(bus.since, committed_ - timing.hold);
    const Nanos limit = std::max({bus.until, bus.since + timing.longest_hold, urgent_until_});
    bus.until = std::clamp(from + length, bus.until, limit);
  }
  update();
}

// The first since a commit has two of the longest holds, whatever has used some up before it. Among slow
// frames an election takes several times as long, and none of them can be ordered until it is over.
void HoldBack::on_urgent_message() {
  if (urgent_until_ != kLongAgo) return;
  urgent_until_ = context_.now + 2 * context_.timing.longest_hold;
  for (Bus& bus : buses_) bus.since = context_.now;
}

Nanos HoldBack::least_until() const {
  const Timing& timing = context_.timing;
  const Nanos now = context_.now - timing.jitter;
  Nanos until = now + std::min(after_frame(), timing.longest_hold);
  for (const Bus& bus : buses_) {
    const bool resting =
        bus.until - bus.since >= timing.longest_hold && now - bus.until < timing.longest_hold;
    if (bus.until >= now || resting) until = std::min(until, bus.since + timing.longest_hold);
  }
  return until;
}

void HoldBack::release(BusSet buses, Nanos not_before) {
  const Nanos at = std::max(not_before, context_.now);
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (has_bus(buses, bus)) buses_[bus] = {context_.now, std::min(buses_[bus].until, at)};
  }
  update();
}

void HoldBack::on_timer() { update(); }

void HoldBack::update() {
  Nanos next = kNever;
  held_ = 0;
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (buses_[bus].until <= context_.now) continue;
    held_ |= bus_bit(bus);
    next = std::min(next, buses_[bus].until);
  }
  context_.timers.set(Timer::hold, next);
  transmitter_.hold(held_);
}

}  // namespace kestrel::protocol::core
