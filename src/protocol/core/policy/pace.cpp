#include "protocol/core/policy/pace.hpp"

#include "can/bits.hpp"

namespace kestrel::protocol::core {

void Pace::restart() {
  for (Bus& bus : buses_) {
    bus.spare = context_.timing.lag;
    bus.steps = bus.omissions = 0;
  }
  due_ = kLongAgo;
  dropped_ = 0;
}

// Urgent frames follow a slow one, and each other, without the pause that comes before a reply.
void Pace::on_release(Nanos submitted) {
  const Timing& timing = context_.timing;
  if (due_ == kLongAgo) due_ = submitted + timing.reaction + timing.frame;
  due_ -= timing.reaction - can::kIntermissionBits * timing.bit;
}

void Pace::on_step(const can::Event& event) {
  Bus& bus = buses_[event.bus];
  const bool again = bus.last == Last::rejected && bus.frame == event.frame;
  if (!again && ++bus.steps > buses_[other_bus(event.bus)].steps)
    due_ = std::max(due_ + context_.timing.reaction + (event.at - event.started), event.at);
  on_other_frame(event);
  bus.last = Last::step;
}

void Pace::on_slow_frame(const can::Event& event) {
  // One slips in while the nodes react to a round's first frame.
  Bus& bus = buses_[event.bus];
  if (bus.steps == 1 && bus.last == Last::step) bus.spare += context_.timing.frame;
  on_other_frame(event);
}

void Pace::on_other_frame(const can::Event& event) {
  Bus& bus = buses_[event.bus];
  bus.last = bus.last == Last::rejected && bus.frame == event.frame ? Last::step : Last::other;
  bus.frame = event.frame;
  bus.ended = event.at;
}

void Pace::on_error(const can::Event& event) {
  Bus& bus = buses_[event.bus];
  const bool same_frame = bus.last > Last::other && event.at - bus.ended < 2 * context_.timing.error_frame;
  bus.ended = event.at;
  if (same_frame) {
    bus.last = Last::error;
  } else {
    count_omission(event.bus, Last::error);
  }
}

void Pace::on_repair(BusId bus) {
  buses_[bus].spare += 2 * context_.timing.frame;
  repaired_ = buses_[bus].ended;
}

void Pace::count_omission(BusId bus, Last last) {
  buses_[bus].last = last;
  const bool in_round = due_ != kLongAgo;
  if (in_round && ++buses_[bus].omissions > context_.plan.omissions) drop(bus);
}

// A node that has accepted a frame gets no event for another's error flag, but its line shows it.
BusSet Pace::look() {
  BusSet rejected = 0;
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (buses_[bus].last > Last::other) continue;
    const can::Activity line = context_.ports.controllers.activity(bus);
    if (!line.busy || line.since != buses_[bus].ended) continue;
    count_omission(bus, Last::rejected);
    rejected |= bus_bit(bus);
  }
  return rejected;
}

void Pace::on_silence() {
  for (Bus& bus : buses_) bus.spare -= due_ == kLongAgo ? Nanos{0} : std::max(bus.ended - due_, Nanos{0});
  due_ = std::max(due_, context_.now);
}

BusSet Pace::heeded() const {
  const BusSet buses = lines_.watched() & ~dropped_;
  return (buses & lines_.trusted()) != 0 ? buses : lines_.trusted();
}

Nanos Pace::limit(BusId index) const {
  const Bus& bus = buses_[index];
  const Bus& other = buses_[other_bus(index)];
  const bool behind = bus.steps < other.steps;
  if (!behind && other.last == Last::error) return kNever;
  if (due_ == kLongAgo || (!behind && bus.last == Last::step)) return kNever;
  // If it is not behind, the frame that failed was a step that the other bus has not shown.
  const bool unknown = !behind && bus.last == Last::error;
  return due_ + bus.spare + (unknown ? context_.timing.frame + context_.timing.reaction : Nanos{0});
}

Nanos Pace::stuck_at(BusId bus, const can::Activity& line) const {
  const Timing& timing = context_.timing;
  const bool in_error = buses_[bus].last == Last::error && line.since <= buses_[bus].ended;
  const Nanos from = in_error ? buses_[bus].ended : line.since + timing.frame + timing.error_frame;
  return from + timing.error_frame;
}

}  // namespace kestrel::protocol::core
