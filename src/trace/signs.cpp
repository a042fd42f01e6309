#include "trace/signs.hpp"

#include <utility>

#include "deploy/stock_timing.hpp"

namespace kestrel::trace {

// Computers that can be heard vouch in every beat. This is two beats, and any wait for a spare computer's
// turn.
Signs::Signs(const vehicle::Vehicle& vehicle, DecodeSink& sink)
    : bound_(vehicle.bound),
      longest_silence_(vehicle.hardware.is_stock()
                           ? 2 * deploy::stock_beat(vehicle) + deploy::adapters_of(vehicle).turn
                           : 5000 * vehicle.bit_time()),
      sink_(sink) {}

void Signs::on_frame(Nanos at, const Captured& seen, const deploy::FrameLabel& label) {
  if (label.node != kNoNode) {
    heard_at_[label.node] = at;
    heard_ |= only(label.node);
  }
  if (view_ == 0) return;  // the group's start is no fault
  errors_.insert(errors_.end(), std::min(seen.errors_before, bound_.omissions + 1), at);
  for (; std::ssize(errors_) > bound_.omissions; errors_.pop_front()) {
    if (at - errors_.front() < bound_.window) sink_.on_disturbance(errors_.front(), at);
  }
  if (label.purpose == can::Purpose::vote) {
    if (at - longest_silence_ > vouched_at_) sink_.on_disturbance(vouched_at_, at);
    vouched_at_ = at;
  }
  // A message may be scarce, or a member has babbled.
  if (label.name == "refill" || label.name == "rinse") sink_.on_disturbance(at, at);
}

void Signs::on_view(Nanos at, NodeSet members) {
  for_each_node(std::exchange(view_, members) & ~members & heard_,
                [&](NodeId node) { sink_.on_removal(at - heard_at_[node]); });
}

}  // namespace kestrel::trace
