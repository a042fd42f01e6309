// The readings of one segment, as either gateway keeps them. Freestanding.
//
// The log says which gateway is the *reader*. A standby that holds an overdue frame *asks* for that job, and
// the reader yields if it has nothing of that stream, once its own readings are delivered. Each gateway
// reports the frames that it gives up. Equal frames cannot be told apart, so the standby *audits* the
// reader's backlog of those, and gives up as many as it holds more.
#pragma once

#include "node/gateway_slot.hpp"

namespace kestrel::node {

class SegmentReader {
 public:
  static constexpr std::size_t frames_for(const vehicle::Vehicle& vehicle, const vehicle::Mapping& mapping) {
    const int frames = vehicle.waiting_readings(mapping);
    return frames > vehicle::kLeastWaitingReadings ? frames : 0;
  }

  SegmentReader(const vehicle::Vehicle& vehicle, SegmentId id, std::span<GatewaySlot> slots,
                std::span<ReadingLane::Frame> frames);

  // Since when the other gateway has owed a reading, or kNever.
  [[nodiscard]] Nanos owed_since() const;

  // The log, in its order. `log_time` is when it last moved, which is the same at both gateways even if one
  // has stalled.

  // `junior`: the other gateway was a member before, and answers for that time.
  void on_joining(Nanos log_time, bool junior, Basis basis);
  void set_reader(bool reads);
  void stand_down();
  void on_reading(Position position, std::uint16_t lane, const Entry& reading, bool own, Nanos now);
  void on_report(Position position, const SegmentReport& report, bool own, bool paired, Nanos log_time);
  // It was a member until now.
  void on_any_delivery();
  // After a stall the main buses' events come first. Now the frames up to its last delivery have come too.
  void on_caught_up(Nanos now);

  // Its own messages.

  [[nodiscard]] Wish wish(const Standing& standing) const;
  void on_submitted(const SegmentReport& report, Nanos now);
  void on_refused(const SegmentReport& report);
  void on_reading_refused(std::uint16_t lane, Serial n);
  // It is to yield as soon as it can.
  void shed() { gives_up_ = reads_; }

  void on_segment(const can::Event& event, Nanos arrived);
  // Submits those that are due. Call after any of the above, and again at the time that it returns.
  Nanos act(Host& host, const Standing& standing);

 private:
  // By so much the stack lets a message come early, and so the one before it late.
  static constexpr int kLatenessBits = 100;
  // Of the reports: it takes over within one, and may need two gaps to tell of all the refused frames.
  static constexpr int kIntervalsForAnHeir = 4;
  static constexpr Nanos kLookAgain = std::chrono::milliseconds(1);  // at what no event tells it of

  // A reading of the other gateway's.
  struct Delivery {
    can::Bytes data{};
    std::uint16_t lane = 0;
  };
  struct Audit {
    Position position = 0;
    Nanos until{};
    std::uint16_t lane = 0;
    int backlog = 0;  // this gateway's frames from before `until` that were not delivered before `position`
  };

  [[nodiscard]] std::span<const Delivery> unmatched() const {
    return std::span(unmatched_).first(unmatched_count_);
  }
  void match_deliveries(Nanos now);
  [[nodiscard]] std::int64_t most_sent(std::uint16_t lane, Nanos until) const;
  void on_overrun(std::uint32_t lost, Nanos arrived);
  [[nodiscard]] Wish wish_for(std::uint16_t lane, const Standing& standing) const;
  [[nodiscard]] Wish gap_of(std::uint16_t lane, const Standing& standing) const;

  const vehicle::Vehicle& vehicle_;
  const vehicle::Segment& segment_;
  std::span<GatewaySlot> slots_;
  Nanos lateness_;                        // of an alarm, unless the node has stalled
  std::array<Delivery, 64> unmatched_{};  // they wait for their frames
  std::size_t unmatched_count_ = 0;
  std::optional<Audit> audit_;
  std::optional<std::uint16_t> asked_;  // the lane for which the standby has asked to be the reader
  std::optional<std::uint16_t> told_;   // that of the other's last gap, until its frames have come
  Nanos joined_at_ = kLongAgo;
  Nanos heard_at_ = kLongAgo;
  Basis basis_ = Basis::log;
  bool junior_ = false;
  bool reads_ = false;
  bool gives_up_ = false;
};

inline SegmentReader::SegmentReader(const vehicle::Vehicle& vehicle, SegmentId id,
                                    std::span<GatewaySlot> slots, std::span<ReadingLane::Frame> frames)
    : vehicle_(vehicle),
      segment_(vehicle.segments[id]),
      slots_(slots),
      lateness_(kLatenessBits * vehicle.bit_time() +
                (vehicle.hardware.is_stock() ? vehicle.hardware.reaction : Nanos{0})) {
  // The device's crystal may be fast, and this one slow.
  const int two_drifts_ppm = static_cast<int>(2 * vehicle.hardware.clock_ppm) + 1;
  for (std::size_t lane = 0; const vehicle::Mapping& mapping : segment_.mappings) {
    const vehicle::Stream& stream = vehicle.streams[mapping.stream];
    const Nanos gap = stream.min_gap.value_or(stream.period);
    const std::size_t count = std::min(frames_for(vehicle, mapping), frames.size());
    slots_[lane++].readings.set_up(frames.first(count), gap - gap / 1000 * two_drifts_ppm / 1000);
    frames = frames.subspan(count);
  }
}

// Without views nothing else shows that the other gateway has failed, so a slow reading gets its deadline.
inline Nanos SegmentReader::owed_since() const {
  Nanos since = kNever;
  for (std::size_t lane = 0; lane < slots_.size() && !reads_; ++lane) {
    const Nanos deadline = vehicle_.deadline(vehicle_.streams[segment_.mappings[lane].stream]);
    since = std::min(since, slots_[lane].readings.due() + (basis_ == Basis::silence ? deadline : Nanos{0}));
  }
  return since;
}

inline void SegmentReader::on_joining(Nanos log_time, bool junior, Basis basis) {
  joined_at_ = log_time - 2 * vehicle_.hardware.jitter;
  junior_ = junior;
  basis_ = basis;
  for (GatewaySlot& slot : slots_) {
    slot.readings.drop_before(joined_at_, true);
    if (junior) slot.readings.lost = slot.lost_as_member;
  }
}

inline void SegmentReader::set_reader(bool reads) {
  reads_ = reads;
  gives_up_ = false;
  asked_.reset();
  audit_.reset();
}

// Whatever the outcomes of its last readings, it will miss their deliveries.
inline void SegmentReader::stand_down() {
  set_reader(false);
  for (GatewaySlot& slot : slots_) {
    slot.readings.lost.add_unknown(static_cast<std::uint32_t>(std::exchange(slot.under_way, 0)));
    slot.first_of_membership = slot.next_serial;
  }
}

inline void SegmentReader::on_reading(Position position, std::uint16_t lane, const Entry& reading, bool own,
                                      Nanos now) {
  GatewaySlot& slot = slots_[lane];
  slot.delivered_at = position;
  if (asked_ == lane) asked_.reset();
  if (own) return void(slot.under_way = std::max(slot.under_way - 1, 0));
  if (unmatched_count_ == unmatched_.size()) match_deliveries(now);
  unmatched_[unmatched_count_++] = {reading.data, lane};
}

inline void SegmentReader::on_report(Position position, const SegmentReport& report, bool own, bool paired,
                                     Nanos log_time) {
  using enum SegmentReport::Kind;
  GatewaySlot& slot = slots_[report.lane];
  const bool by_standby = own != reads_;
  if (report.kind == gap && !own) slot.readings.lost.on_accounted(report.sum);
  if (report.kind == gap && !own && report.count != 0) told_ = report.lane;
  if (report.kind == ask && by_standby && (basis_ != Basis::log || slot.delivered_at <= report.through))
    asked_ = report.lane;
  if (report.kind == audit && by_standby) {
    // Of a frame that comes just then, the reader's count may have it and the standby's not.
    const Nanos until = log_time + (reads_ ? 2 : -2) * vehicle_.hardware.jitter;
    const auto delivered = static_cast<int>(std::ranges::count(unmatched(), report.lane, &Delivery::lane));
    const int held = reads_ ? slot.readings.size() - (slot.readings.newest_at() >= until ? 1 : 0)
                            : slot.readings.count_before(until);
    audit_ = {position, until, report.lane, held + slot.under_way - delivered};
    slot.readings.on_audited(0, until);
  }
  if (report.kind == backlog && audit_ && audit_->position == report.through) {
    if (!own && slot.readings.twins_since() <= audit_->until)
      slot.readings.on_audited(audit_->backlog - static_cast<int>(report.count), log_time);
    audit_.reset();
  }
  if (report.yields && !by_standby) set_reader(!(own && paired));
}

inline void SegmentReader::on_any_delivery() {
  for (GatewaySlot& slot : slots_) slot.lost_as_member = slot.readings.lost;
}

inline void SegmentReader::match_deliveries(Nanos now) {
  for (const auto& [data, lane] : unmatched()) slots_[lane].readings.on_delivery(data, now);
  unmatched_count_ = 0;
}

inline void SegmentReader::on_caught_up(Nanos now) {
  match_deliveries(now);
  if (const auto lane = std::exchange(told_, std::nullopt))
    slots_[*lane].readings.drop_those_told(now - vehicle_.bound.removal / 2);
  for (GatewaySlot& slot : slots_) {
    if (reads_) slot.readings.take_over();
  }
}

inline Wish SegmentReader::wish(const Standing& standing) const {
  using enum SegmentReport::Kind;
  if (!standing.caught_up) return {};
  if (gives_up_ && std::ranges::all_of(slots_, [](const GatewaySlot& slot) { return slot.under_way == 0; }))
    return {{.kind = gap, .yields = true}, kLongAgo};
  Wish first;
  if (reads_ && audit_) {
    const auto count = static_cast<std::uint32_t>(std::max(audit_->backlog, 0));
    first = {{.kind = backlog, .through = audit_->position, .lane = audit_->lane, .count = count},
             audit_->until};
  }
  for (std::uint16_t lane = 0; lane < slots_.size(); ++lane)
    first = std::ranges::min({first, wish_for(lane, standing), gap_of(lane, standing)}, {}, &Wish::from);
  return first;
}

// The standby's, for the reader to answer.
inline Wish SegmentReader::wish_for(std::uint16_t lane, const Standing& standing) const {
  using enum SegmentReport::Kind;
  if (reads_ || asked_ || standing.holds_back || basis_ == Basis::silence) return {};
  const ReadingLane& readings = slots_[lane].readings;
  const Nanos ask_at = std::min(readings.due() + vehicle_.bound.removal / 2, kNever);
  const Nanos audit_at =
      basis_ != Basis::log || standing.going
          ? kNever
          : std::max(readings.twins_since(), readings.thinned_at()) + vehicle_.hardware.report_interval();
  return {{.kind = audit_at < ask_at ? audit : ask, .through = standing.seen, .lane = lane},
          std::min(ask_at, audit_at)};
}

// The standby lets the reader go first, whose report may account for the same frames. A refused frame is lost
// only if the other gateway cannot pass it on either, so that one first gets the time to take over and to
// try.
inline Wish SegmentReader::gap_of(std::uint16_t lane, const Standing& standing) const {
  const GatewaySlot& slot = slots_[lane];
  const LossCount& lost = slot.readings.lost;
  if (lost.count() == 0 || basis_ != Basis::log) return {};
  const Nanos interval = vehicle_.hardware.report_interval();
  Nanos from = std::max(slot.lost_since, slot.gap_at + interval);
  if (!reads_)
    from = std::max({from, slot.lost_since + interval / 2, slot.readings.thinned_at() + 2 * interval});
  if (slot.has_refused && standing.paired)
    from = std::max(from, slot.lost_since + (reads_ ? interval / 2 : kIntervalsForAnHeir * interval));
  return {{.kind = SegmentReport::Kind::gap, .lane = lane, .count = lost.count(), .sum = lost.sum()},
          standing.going ? slot.lost_since : from};
}

inline void SegmentReader::on_submitted(const SegmentReport& report, Nanos now) {
  if (report.kind != SegmentReport::Kind::gap || report.count == 0) return;
  GatewaySlot& slot = slots_[report.lane];
  slot.readings.lost.on_submitted();
  slot.lost_as_member = slot.readings.lost;
  slot.gap_at = now;
}

inline void SegmentReader::on_refused(const SegmentReport& report) {
  if (report.kind != SegmentReport::Kind::gap) return;
  slots_[report.lane].readings.lost.add(report.count, report.sum);
  slots_[report.lane].lost_as_member.add(report.count, report.sum);
}

inline void SegmentReader::on_reading_refused(std::uint16_t lane, Serial n) {
  GatewaySlot& slot = slots_[lane];
  if (static_cast<std::int32_t>(n - slot.first_of_membership) < 0 || slot.under_way == 0) return;
  --slot.under_way;
  n + 1 == slot.next_serial ? slot.readings.lost.add(slot.submitted) : slot.readings.lost.add_unknown(1);
  slot.has_refused = true;
}

// Of one stream, since the last frame that it has heard of any: at the declared pace, or back to back if the
// device has just broken that.
inline std::int64_t SegmentReader::most_sent(std::uint16_t lane, Nanos until) const {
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

// Nothing shows whose the lost frames were. If the streams' paces explain the controller's count, each stream
// has lost no more than its pace allows. If not, a device has babbled, which starves the others, so any
// stream may have lost them all. `lost` is 0 if the controller cannot count.
inline void SegmentReader::on_overrun(std::uint32_t lost, Nanos arrived) {
  const bool has_heard = heard_at_ != kLongAgo;
  std::int64_t explained = 0;
  for (std::uint16_t lane = 0; lane < slots_.size() && has_heard; ++lane)
    explained += most_sent(lane, arrived);
  for (std::uint16_t lane = 0; lane < slots_.size(); ++lane) {
    if (segment_.mappings[lane].command) continue;
    const std::int64_t most = has_heard && lost <= explained ? most_sent(lane, arrived) : lost;
    const std::int64_t count = lost == 0 ? most : std::min<std::int64_t>(most, lost);
    if (count > 0) slots_[lane].readings.lost.add_unknown(static_cast<std::uint32_t>(count));
  }
}

inline void SegmentReader::on_segment(const can::Event& event, Nanos arrived) {
  // An interface that is down has heard nothing.
  if (event.kind == can::EventKind::overrun && (frames_lost_in(event) != 0 || event.working != 0))
    on_overrun(frames_lost_in(event), arrived);
  for (std::uint16_t lane = 0; lane < slots_.size(); ++lane) {
    const vehicle::Mapping& mapping = segment_.mappings[lane];
    ReadingLane& readings = slots_[lane].readings;
    if (mapping.command) continue;
    const vehicle::Stream& stream = vehicle_.streams[mapping.stream];
    if (event.kind != can::EventKind::received || !stream.is_carried_by(event.frame)) continue;
    // With a counter, only a retransmission is the same as the frame before it.
    if (readings.has_just_had(event.frame.data) && !mapping.counter.empty()) continue;
    readings.hear(event.frame.data, arrived);
    if (arrived < joined_at_) readings.drop_before(joined_at_, !junior_);
    if (audit_ && audit_->lane == lane && arrived < audit_->until) ++audit_->backlog;
  }
  if (event.kind == can::EventKind::received || event.kind == can::EventKind::overrun) heard_at_ = arrived;
}

// One in each gap, so a device that babbles costs the group nothing.
inline Nanos SegmentReader::act(Host& host, const Standing& standing) {
  const Nanos now = host.own_time();
  const bool is_ready = reads_ && standing.caught_up;
  if (is_ready && asked_) gives_up_ |= slots_[*asked_].readings.size() == 0 && slots_[*asked_].under_way == 0;
  gives_up_ &= standing.paired;
  Nanos next = kNever;
  for (std::size_t lane = 0; GatewaySlot & slot : slots_) {
    const StreamId stream = segment_.mappings[lane++].stream;
    ReadingLane& readings = slot.readings;
    // No later delivery has shown what became of those.
    const Nanos doubts_end = readings.doubted_since() + vehicle_.hardware.report_interval();
    doubts_end <= now ? readings.lose_doubted() : void(next = std::min(next, doubts_end));
    if (is_ready && !gives_up_) {
      readings.fit_until(standing.last_call, now);
      const bool is_last = now >= standing.last_call && readings.count_before(standing.last_call) != 0;
      if (is_last || (!standing.holds_back && readings.due() <= now)) {
        slot.submitted = readings.take(now, lateness_, vehicle_.hardware.deadline_recovery());
        const StreamId own = segment_.gateways[0] == host.self() ? stream : stream - 1;
        slot.next_serial =
            host.submit(own, std::span(slot.submitted).first(vehicle_.streams[stream].bytes)) + 1;
        ++slot.under_way;
      }
      next = std::min(next, std::max(readings.due(), standing.holds_back ? now + kLookAgain : kLongAgo));
    }
    slot.lost_since = readings.lost.count() == 0 ? kNever : std::min(slot.lost_since, now);
    slot.has_refused &= readings.lost.count() != 0;
  }
  return next;
}

}  // namespace kestrel::node
