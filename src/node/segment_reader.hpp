// The readings of one segment, as either gateway keeps them. Freestanding.
//
// The log says which gateway is the *reader*. A standby that holds an overdue frame *asks* for that job, and
// the reader yields if it has nothing of that stream, once its own readings are delivered. Each gateway
// reports the frames that it gives up as a member, and Absence says which reports the others. Equal frames
// cannot be told apart, so the standby *audits* the reader's backlog of those, and gives up as many as it
// holds more.
#pragma once

#include "node/absence.hpp"
#include "node/guesses.hpp"

namespace kestrel::node {

class SegmentReader {
 public:
  static constexpr std::size_t frames_for(const vehicle::Vehicle& vehicle, const vehicle::Mapping& mapping) {
    const int frames = vehicle.waiting_readings(mapping);
    return frames > vehicle::kLeastWaitingReadings ? frames : 0;
  }

  SegmentReader(const vehicle::Vehicle& vehicle, SegmentId id, std::span<GatewaySlot> slots,
                std::span<ReadingLane::Frame> frames);

  void on_start(Nanos now) { absence_.on_start(now); }
  // Since when the other gateway has owed a reading, or kNever.
  [[nodiscard]] Nanos owed_since() const;

  // The log, in its order. `log_time` is when it last moved, which is the same at both gateways even if one
  // has stalled.

  // `junior`: the other gateway was a member before, and answers for that time.
  void on_joining(Nanos log_time, bool junior, bool paired, Basis basis);
  void on_pairing(Nanos log_time) { absence_.on_pairing(log_time); }
  void set_reader(bool reads);
  void stand_down(Nanos last_delivery, bool paired);
  void on_reading(Position position, std::uint16_t lane, const Entry& reading, bool own, Nanos now);
  void on_report(Position position, const SegmentReport& report, bool own, bool paired, Nanos log_time);
  // The other gateway has written so many commands that this one has not heard.
  void on_unheard_commands(std::uint32_t count, Nanos now) { guesses_.on_frames(count, now); }
  // After a stall the main buses' events come first. Now the frames up to its last delivery have come too.
  void on_caught_up(Nanos now);

  // Its own messages.

  [[nodiscard]] Wish wish(const Standing& standing) const;
  // Gives the report to submit for a wish, which may tell of more streams' gaps.
  SegmentReport take(const SegmentReport& wished, const Standing& standing, Nanos now);
  // `absent`: it has been out of the group since it submitted that.
  void on_refused(const SegmentReport& report, bool absent);
  // It has stood down while that was under way.
  void on_unseen(const SegmentReport& report) {
    report.for_each_gap(
        [&](std::uint16_t lane, std::uint32_t) { slots_[lane].unseen_telling = slots_[lane].telling; });
  }
  void on_unseen_accepted() {
    for (GatewaySlot& slot : slots_) slot.unseen_telling = {};
  }
  void on_reading_accepted(std::uint16_t lane, Serial n) { slots_[lane].on_outcome(n); }
  void on_reading_refused(std::uint16_t lane, Serial n);
  // It may or may not have been delivered.
  void on_reading_unknown(std::uint16_t lane, Serial n);
  // It is to yield as soon as it can.
  void shed() { gives_up_ = reads_; }

  void on_segment(const can::Event& event, Nanos arrived);
  // Submits those that are due. Call after any of the above, and again at the time that it returns.
  Nanos act(Host& host, const Standing& standing);

 private:
  // By so much the stack lets a message come early, and so the one before it late.
  static constexpr int kLatenessBits = 100;
  // Gaps that would take more of the reports' intervals than this, one by one, share their reports.
  static constexpr int kIntervalsForSingleGaps = 2;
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
  void on_others_gaps(const SegmentReport& report, Nanos now);
  void set_aside(GatewaySlot& slot);
  [[nodiscard]] Wish wish_for(std::uint16_t lane, const Standing& standing) const;
  [[nodiscard]] Wish gap_of(std::uint16_t lane, const Standing& standing) const;

  const vehicle::Vehicle& vehicle_;
  const vehicle::Segment& segment_;
  std::span<GatewaySlot> slots_;
  Nanos lateness_;  // of an alarm, unless the node has stalled
  Absence absence_;
  Guesses guesses_;
  std::array<Delivery, 64> unmatched_{};  // they wait for their frames
  std::size_t unmatched_count_ = 0;
  std::optional<Audit> audit_;
  std::optional<std::uint16_t> asked_;  // the lane for which the standby has asked to be the reader
  std::optional<std::uint16_t> told_;   // that of the other's last gap, until its frames have come
  Nanos submitted_at_ = kLongAgo;       // its last reading
  Basis basis_ = Basis::log;
  bool member_ = false;
  bool reads_ = false;
  bool gives_up_ = false;
};

inline SegmentReader::SegmentReader(const vehicle::Vehicle& vehicle, SegmentId id,
                                    std::span<GatewaySlot> slots, std::span<ReadingLane::Frame> frames)
    : vehicle_(vehicle),
      segment_(vehicle.segments[id]),
      slots_(slots),
      lateness_(kLatenessBits * vehicle.bit_time() +
                (vehicle.hardware.is_stock() ? vehicle.hardware.reaction : Nanos{0})),
      absence_(vehicle, id, slots),
      guesses_(vehicle, id, slots, lateness_) {
  // The device's crystal may be fast, and this one slow.
  const int two_drifts_ppm = static_cast<int>(2 * vehicle.hardware.clock_ppm) + 1;
  for (std::size_t lane = 0; const vehicle::Mapping& mapping : segment_.mappings) {
    const vehicle::Stream& stream = vehicle.streams[mapping.stream];
    const Nanos gap = stream.min_gap.value_or(stream.period);
    const std::size_t count = std::min(frames_for(vehicle, mapping), frames.size());
    slots_[lane].readings.hearing.set_up(stream.period, stream.jitter, longest_wait_on(segment_));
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

inline void SegmentReader::on_joining(Nanos log_time, bool junior, bool paired, Basis basis) {
  absence_.on_joining(log_time, junior, paired);
  guesses_.settle();
  basis_ = basis;
  member_ = true;
  for (GatewaySlot& slot : slots_) set_aside(slot);
}

// It has missed what the log says of those frames.
inline void SegmentReader::set_aside(GatewaySlot& slot) {
  slot.readings.lose_before(absence_.joined_at());
  slot.in_doubt.add(slot.readings.lost.take_all_but_own());
}

inline void SegmentReader::set_reader(bool reads) {
  reads_ = reads;
  gives_up_ = false;
  asked_.reset();
  audit_.reset();
}

inline void SegmentReader::stand_down(Nanos last_delivery, bool paired) {
  // Its last readings may yet be delivered, but none once it has been removed.
  const Nanos passed_until = std::clamp(submitted_at_, last_delivery, last_delivery + vehicle_.bound.removal);
  absence_.on_standing_down(passed_until, paired);
  member_ = false;
  set_reader(false);
  for (GatewaySlot& slot : slots_) slot.stand_down();
}

inline void SegmentReader::on_reading(Position position, std::uint16_t lane, const Entry& reading, bool own,
                                      Nanos now) {
  GatewaySlot& slot = slots_[lane];
  slot.delivered_at = position;
  if (asked_ == lane) asked_.reset();
  if (own) {
    slot.under_way.count = std::max(slot.under_way.count - 1, 0);
    if (const ReadingLane::Frame* oldest = slot.readings.taken(slot.under_way.count))
      slot.under_way.since = oldest->arrived;
    return;
  }
  if (unmatched_count_ == unmatched_.size()) match_deliveries(now);
  unmatched_[unmatched_count_++] = {reading.data, lane};
}

inline void SegmentReader::on_report(Position position, const SegmentReport& report, bool own, bool paired,
                                     Nanos log_time) {
  using enum SegmentReport::Kind;
  if (report.is_of_absences()) return absence_.on_report(report, own, log_time);
  GatewaySlot& slot = slots_[report.lane];
  const bool by_standby = own != reads_;
  if (!own) on_others_gaps(report, log_time);
  if (report.kind == ask && by_standby && (basis_ != Basis::log || slot.delivered_at <= report.through))
    asked_ = report.lane;
  if (report.kind == audit && by_standby) {
    // Of a frame that comes just then, the reader's count may have it and the standby's not.
    const Nanos until = log_time + (reads_ ? 2 : -2) * vehicle_.hardware.jitter;
    const auto delivered = static_cast<int>(std::ranges::count(unmatched(), report.lane, &Delivery::lane));
    const int held = reads_ ? slot.readings.size() - (slot.readings.newest_at() >= until ? 1 : 0)
                            : slot.readings.count_before(until);
    audit_ = {position, until, report.lane, held + slot.under_way.count - delivered};
    slot.readings.on_audited(0, until);
  }
  if (report.kind == backlog && audit_ && audit_->position == report.through) {
    if (!own && slot.readings.twins_since() <= audit_->until)
      slot.readings.on_audited(audit_->backlog - static_cast<int>(report.count), log_time);
    audit_.reset();
  }
  if (report.yields && !by_standby) set_reader(!(own && paired));
}

// A shared report has no room for sums, so nothing shows that it is of the frames that this one has lost.
inline void SegmentReader::on_others_gaps(const SegmentReport& report, Nanos now) {
  report.for_each_gap([&](std::uint16_t lane, std::uint32_t count) {
    guesses_.on_gap(lane, count, now);
    if (report.kind == SegmentReport::Kind::gaps) return;
    slots_[lane].readings.lost.on_accounted(report.sum);
    told_ = lane;
  });
}

inline void SegmentReader::match_deliveries(Nanos now) {
  for (const auto& [data, lane] : unmatched()) {
    GatewaySlot& slot = slots_[lane];
    if (slot.readings.on_delivery(data, now)) continue;
    guesses_.on_reading(lane, now);
    if (slot.has_refused) slot.lost_since = now;  // the other is passing those on
  }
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
  // A leaver has few reports left, and the view without it will hand the job over anyway.
  if (gives_up_ && std::ranges::all_of(slots_, [&](const GatewaySlot& slot) {
        return slot.under_way.count == 0 &&
               (!standing.going || basis_ != Basis::log || slot.readings.lost.count() == 0);
      }))
    return {{.kind = gap, .yields = true}, kLongAgo};
  Wish first = basis_ == Basis::log ? absence_.wish(standing, guesses_.is_waiting()) : Wish{};
  if (reads_ && audit_ && audit_->until < first.from) {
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
  if (!reads_) from = std::max({from, slot.lost_since + interval, slot.readings.thinned_at() + 2 * interval});
  if (slot.has_refused && standing.paired)
    from = std::max(from, slot.lost_since + (reads_ ? interval / 2 : kIntervalsForTheOther * interval));
  return {{.kind = SegmentReport::Kind::gap, .lane = lane, .count = lost.count(), .sum = lost.sum()},
          standing.going ? slot.lost_since : from};
}

inline SegmentReport SegmentReader::take(const SegmentReport& wished, const Standing& standing, Nanos now) {
  if (wished.kind != SegmentReport::Kind::gap || wished.count == 0) return wished;
  const auto due_count = [&](std::size_t lane) {
    const Wish wish = lane < slots_.size() ? gap_of(static_cast<std::uint16_t>(lane), standing) : Wish{};
    return wish.from <= now ? wish.report.count : 0;
  };
  const auto owed =
      std::ranges::count_if(slots_, [](const GatewaySlot& slot) { return slot.readings.lost.count() != 0; });
  SegmentReport report = wished;
  const bool are_many =
      owed * vehicle_.report_gap(segment_) > kIntervalsForSingleGaps * vehicle_.hardware.report_interval() &&
      owed > SegmentReport::kSharers;
  if (are_many || standing.going) {
    const std::size_t first = wished.lane - wished.lane % SegmentReport::kSharers;
    SegmentReport::Counts counts{};
    for (std::size_t lane = first; std::uint32_t & count : counts) count = due_count(lane++);
    if (std::ranges::count(counts, 0U) < SegmentReport::kSharers - 1)
      report = SegmentReport::sharing(static_cast<std::uint16_t>(first), counts);
  }
  report.for_each_gap([&](std::uint16_t lane, std::uint32_t count) {
    slots_[lane].telling = slots_[lane].readings.lost.take(count);
    if (report.kind == SegmentReport::Kind::gap || slots_[lane].readings.lost.count() == 0)
      slots_[lane].gap_at = now;
  });
  return report;
}

inline void SegmentReader::on_refused(const SegmentReport& report, bool absent) {
  report.for_each_gap([&](std::uint16_t lane, std::uint32_t) {
    GatewaySlot& slot = slots_[lane];
    absent ? slot.take_back_unseen_gap() : slot.readings.lost.add(slot.telling);
  });
}

inline void SegmentReader::on_reading_refused(std::uint16_t lane, Serial n) {
  GatewaySlot& slot = slots_[lane];
  if (slot.is_of_the_past(n) || slot.under_way.count == 0) return on_reading_unknown(lane, n);
  --slot.under_way.count;
  const ReadingLane::Frame* frame = slot.readings.taken(slot.next_serial - n);
  frame != nullptr ? slot.readings.lost.add(frame->data, frame->arrived)
                   : slot.readings.lost.add(LossCount::unknown(1, slot.under_way.since));
  slot.has_refused = true;
  slot.on_outcome(n);
}

inline void SegmentReader::on_reading_unknown(std::uint16_t lane, Serial n) {
  GatewaySlot& slot = slots_[lane];
  if (slot.is_of_the_past(n)) slot.give_up_unseen(1);
  slot.on_outcome(n);
}

inline void SegmentReader::on_segment(const can::Event& event, Nanos arrived) {
  guesses_.on_segment(event, arrived);
  for (std::uint16_t lane = 0; lane < slots_.size(); ++lane) {
    const vehicle::Mapping& mapping = segment_.mappings[lane];
    ReadingLane& readings = slots_[lane].readings;
    if (mapping.command) continue;
    const vehicle::Stream& stream = vehicle_.streams[mapping.stream];
    if (event.kind != can::EventKind::received || !stream.is_carried_by(event.frame)) continue;
    if (!mapping.counter.empty() && readings.drops_as_repeat(event.frame.data, arrived)) continue;
    readings.hear(event.frame.data, arrived);
    if (arrived < absence_.joined_at()) set_aside(slots_[lane]);
    if (audit_ && audit_->lane == lane && arrived < audit_->until) ++audit_->backlog;
  }
}

// One in each gap, so a device that babbles costs the group nothing.
inline Nanos SegmentReader::act(Host& host, const Standing& standing) {
  const Nanos now = host.own_time();
  const bool is_ready = reads_ && standing.caught_up;
  if (is_ready && asked_)
    gives_up_ |= slots_[*asked_].readings.size() == 0 && slots_[*asked_].under_way.count == 0;
  gives_up_ &= standing.paired;
  Nanos next = guesses_.act(standing, member_);
  if (member_ && basis_ == Basis::log) next = std::min(next, absence_.act(standing));
  for (std::size_t lane = 0; GatewaySlot & slot : slots_) {
    const StreamId stream = segment_.mappings[lane++].stream;
    ReadingLane& readings = slot.readings;
    // No silence shows which frames of a babble the other has missed, so no later absence may excuse these.
    if (member_ && standing.in_group && standing.sure && readings.thinned_at() >= readings.lost.oldest())
      readings.lost.own_all();
    // No later delivery has shown what became of those.
    const Nanos doubts_end = readings.doubted_since() + vehicle_.hardware.report_interval();
    doubts_end <= now ? readings.lose_doubted() : void(next = std::min(next, doubts_end));
    if (is_ready && !gives_up_) {
      readings.fit_until(standing.last_call, now);
      const bool is_last = now >= standing.last_call && readings.count_before(standing.last_call) != 0;
      if (is_last || (!standing.holds_back && readings.due() <= now)) {
        const can::Bytes data = readings.take(now, lateness_, vehicle_.hardware.deadline_recovery());
        const StreamId own = segment_.gateways[0] == host.self() ? stream : stream - 1;
        slot.next_serial = host.submit(own, std::span(data).first(vehicle_.streams[stream].bytes)) + 1;
        ++slot.open;
        if (slot.under_way.count++ == 0) slot.under_way.since = readings.passed_at();
        submitted_at_ = now;
      }
      next = std::min(next, std::max(readings.due(), standing.holds_back ? now + kLookAgain : kLongAgo));
    }
    slot.lost_since = readings.lost.count() == 0 ? kNever : std::min(slot.lost_since, now);
    slot.has_refused &= readings.lost.count() != 0;
    // The other gateway can do nothing about those while the log stands still.
    if (member_ && !standing.in_group && slot.lost_since != kNever) {
      slot.lost_since = now;
      next = std::min(next, now + vehicle_.bound.removal / 2);
    }
  }
  return next;
}

}  // namespace kestrel::node
