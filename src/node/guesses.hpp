// Lost frames that the other gateway can count better than this one. Freestanding.
//
// Nothing shows whose frames a full receive queue has lost, so this gateway can only guess at each stream's
// share. The other has usually heard them, and passes them on or counts them exactly. So the guesses wait,
// and each frame that the log accounts for is taken off the controller's count. They become gaps only if some
// of that is left. The frames of an absence for which the other answers wait likewise, in case it was deaf.
#pragma once

#include "node/gateway_slot.hpp"

namespace kestrel::node {

class Guesses {
 public:
  Guesses(const vehicle::Vehicle& vehicle, SegmentId id, std::span<GatewaySlot> slots, Nanos lateness)
      : vehicle_(vehicle), segment_(vehicle.segments[id]), slots_(slots), lateness_(lateness) {}

  // Before the lanes have heard it.
  void on_segment(const can::Event& event, Nanos arrived) {
    // An interface that is down has heard nothing.
    if (event.kind == can::EventKind::overrun && (frames_lost_in(event) != 0 || event.working != 0))
      guess(frames_lost_in(event), arrived);
    if (event.kind == can::EventKind::received || event.kind == can::EventKind::overrun) heard_at_ = arrived;
  }
  void add(std::uint16_t lane, std::uint32_t count, Nanos now) {
    slots_[lane].guessed += count;
    unexplained_ = std::max<std::int64_t>(unexplained_, 0) + count;
    if (count != 0) waits_since_ = now;
  }
  // The other gateway has passed on or counted so many frames of that stream, which this one has not heard.
  void on_readings(std::uint16_t lane, std::uint32_t count, Nanos now) {
    slots_[lane].guessed -= std::min(slots_[lane].guessed, count);
    on_frames(count, now);
  }
  // Likewise, of any kind.
  void on_frames(std::uint32_t count, Nanos now) {
    unexplained_ -= count;
    if (count != 0 && waits_since_ != kNever) waits_since_ = now;
  }
  // Call again at the time that it returns.
  Nanos act(Nanos now, const Standing& standing) {
    if (waits_since_ == kNever && standing.caught_up) unexplained_ = 0;
    if (waits_since_ == kNever || !standing.caught_up) return kNever;
    const Nanos due = std::min(waits_since_ + kIntervalsForTheOther * vehicle_.hardware.report_interval(),
                               standing.run_ends);
    if (unexplained_ > 0 && standing.paired && due > now) return due;
    settle();
    return kNever;
  }
  // The log will show no more.
  void settle() {
    const std::int64_t most = is_counted_ || unexplained_ <= 0 ? unexplained_ : SegmentReport::kMostCounted;
    for (GatewaySlot& slot : slots_) {
      const auto count = std::min<std::int64_t>(std::exchange(slot.guessed, 0), most);
      if (count > 0) slot.readings.lost.add_unknown(static_cast<std::uint32_t>(count));
    }
    unexplained_ = 0;
    waits_since_ = kNever;
    is_counted_ = true;
  }

 private:
  [[nodiscard]] std::int64_t most_sent(std::uint16_t lane, Nanos until) const;
  void guess(std::uint32_t lost, Nanos arrived);

  const vehicle::Vehicle& vehicle_;
  const vehicle::Segment& segment_;
  std::span<GatewaySlot> slots_;
  Nanos lateness_;
  Nanos heard_at_ = kLongAgo;
  Nanos waits_since_ = kNever;
  // After a stall the log's news come before the overrun's, so this may be negative until it has caught up.
  std::int64_t unexplained_ = 0;
  bool is_counted_ = true;  // otherwise the controller has said only that it has lost one at least
};

// Of one stream, since the last frame that it has heard of any: at the declared pace, or back to back if the
// device has just broken that.
inline std::int64_t Guesses::most_sent(std::uint16_t lane, Nanos until) const {
  const vehicle::Mapping& mapping = segment_.mappings[lane];
  const vehicle::Stream& stream = vehicle_.streams[mapping.stream];
  const ReadingLane& readings = slots_[lane].readings;
  if (mapping.command && segment_.gateways.size() == 1) return 0;  // its own frames take no room
  if (readings.thinned_at() >= heard_at_ - readings.gap())
    return (until - heard_at_) / (can::unstuffed_bits(stream.bytes) * segment_.bit_time()) + 1;
  // A frame may have waited for one of every stream, and the next for none.
  const Nanos wait = std::ssize(slots_) * can::worst_bits(8, true) * segment_.bit_time();
  const auto most_since = [&](Nanos since) -> std::int64_t {
    return ((until - since + stream.jitter + wait + lateness_) / readings.gap() + 1) * stream.burst;
  };
  if (readings.newest_at() == kLongAgo) return most_since(heard_at_);
  return std::min(most_since(heard_at_), most_since(readings.newest_at()) - 1);
}

// If the streams' paces explain the controller's count, each stream has lost no more than its pace allows. If
// not, a device has babbled, which starves the others, so any stream may have lost them all. `lost` is 0 if
// the controller cannot count.
inline void Guesses::guess(std::uint32_t lost, Nanos arrived) {
  const bool has_heard = heard_at_ != kLongAgo;
  std::int64_t explained = 0;
  for (std::uint16_t lane = 0; lane < slots_.size() && has_heard; ++lane)
    explained += most_sent(lane, arrived);
  for (std::uint16_t lane = 0; lane < slots_.size(); ++lane) {
    if (segment_.mappings[lane].command) continue;
    const std::int64_t most = has_heard && lost <= explained ? most_sent(lane, arrived) : lost;
    const std::int64_t count = lost == 0 ? most : std::min<std::int64_t>(most, lost);
    if (count > 0) slots_[lane].guessed += static_cast<std::uint32_t>(count);
  }
  unexplained_ += std::max(lost, std::uint32_t{1});
  is_counted_ &= lost != 0;
  waits_since_ = arrived;
}

}  // namespace kestrel::node
