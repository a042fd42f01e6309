// Lost frames that the other gateway can count better than this one. Freestanding.
//
// Nothing shows whose frames a full receive queue has lost, so this gateway can only guess at each stream's
// share. The other has usually heard them, and passes them on or counts them exactly. So the guesses wait,
// and each frame that the log accounts for is taken off the controller's count. They become gaps only if some
// of that is left. Frames that this gateway has missed later explain nothing.
#pragma once

#include "node/gateway_slot.hpp"

namespace kestrel::node {

// A frame may wait for one of every stream.
inline Nanos longest_wait_on(const vehicle::Segment& segment) {
  return std::ssize(segment.mappings) * can::worst_bits(8, true) * segment.bit_time();
}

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
  [[nodiscard]] bool is_waiting() const { return waits_since_ != kNever; }
  // The other gateway has passed on a frame of that stream which this one has not heard.
  void on_reading(std::uint16_t lane, Nanos now) {
    if (slots_[lane].readings.passed_at() < full_.until) explain(lane, 1, now);
  }
  // It has counted so many.
  void on_gap(std::uint16_t lane, std::uint32_t count, Nanos now) {
    const std::uint32_t later = is_waiting() ? slots_[lane].readings.hearing.missed_after(full_) : 0;
    explain(lane, count - std::min(count, later), now);
  }
  // So many frames of any kind are accounted for.
  void on_frames(std::uint32_t count, Nanos now) {
    unexplained_ -= count;
    if (count != 0 && waits_since_ != kNever) waits_since_ = now;
  }
  // Call again at the time that it returns.
  Nanos act(const Standing& standing, bool member) {
    have_stopped_ = standing.run_ends != kNever;
    if (waits_since_ == kNever && standing.caught_up) unexplained_ = 0;
    if (waits_since_ == kNever || !standing.caught_up) return kNever;
    has_outlasted_ |= member && standing.sure;
    const Nanos due = std::min(waits_since_ + kIntervalsForTheOther * vehicle_.hardware.report_interval(),
                               standing.run_ends);
    if (unexplained_ > 0 && standing.paired && !standing.going && due > standing.now) return due;
    settle();
    return kNever;
  }
  // The log will show no more.
  void settle() {
    const std::int64_t most = is_counted_ || unexplained_ <= 0 ? unexplained_ : SegmentReport::kMostCounted;
    for (GatewaySlot& slot : slots_) {
      const auto count = std::min<std::int64_t>(std::exchange(slot.guessed, 0), most);
      if (count <= 0) continue;
      const LossCount guess = LossCount::unknown(static_cast<std::uint32_t>(count), full_.from);
      has_outlasted_ ? slot.readings.lost.add_own(guess) : slot.readings.lost.add(guess);
    }
    unexplained_ = 0;
    waits_since_ = kNever;
    is_counted_ = true;
    has_outlasted_ = false;
  }

 private:
  void explain(std::uint16_t lane, std::uint32_t count, Nanos now) {
    slots_[lane].guessed -= std::min(slots_[lane].guessed, count);
    on_frames(count, now);
  }
  [[nodiscard]] std::int64_t most_sent(std::uint16_t lane, Nanos until) const;
  void guess(std::uint32_t lost, Nanos arrived);
  void presume(std::uint32_t lost, Stretch full);

  const vehicle::Vehicle& vehicle_;
  const vehicle::Segment& segment_;
  std::span<GatewaySlot> slots_;
  Nanos lateness_;
  Nanos heard_at_ = kLongAgo;
  Stretch full_{kLongAgo, kLongAgo};  // its queue, from the first of the guesses that wait to the last
  Nanos waits_since_ = kNever;
  // After a stall the log's news come before the overrun's, so this may be negative until it has caught up.
  std::int64_t unexplained_ = 0;
  bool is_counted_ = true;      // otherwise the controller has said only that it has lost one at least
  bool have_stopped_ = false;   // the devices
  bool has_outlasted_ = false;  // its membership has outlasted the stall, which is thus no part of an absence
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
  const Nanos wait = longest_wait_on(segment_);  // of one frame, while the next had none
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
  if (has_heard && !have_stopped_) presume(lost, {heard_at_, arrived});
  unexplained_ += std::max(lost, std::uint32_t{1});
  is_counted_ &= lost != 0;
  full_ = {is_waiting() ? full_.from : has_heard ? heard_at_ : arrived, arrived};
  waits_since_ = arrived;
}

// If the stall has cost it its membership, the log cannot show which of those frames the other gateway has
// missed. That one's silences can, provided that the controller's count shows that no device has stopped.
inline void Guesses::presume(std::uint32_t lost, Stretch full) {
  std::int64_t least = 0;
  for (const GatewaySlot& slot : slots_)
    least += std::max<std::int64_t>(slot.readings.hearing.due_in(full), 1) - 1;
  if (lost != 0 && lost < least) return;
  for (GatewaySlot& slot : slots_) slot.readings.hearing.presume(full);
}

}  // namespace kestrel::node
