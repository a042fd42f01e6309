// What becomes of the frames that a gateway gave up while it did not see the log. Freestanding.
//
// It cannot see which of those were passed on, so they are *in doubt*. It forgets them only at the other
// gateway's word that the log accounts for them, and otherwise tells of them as lost.
//
// When a view pairs the two, one that has doubts reports its *absence*. If both do, only the one that went
// last knows where the log's readings stop, so it takes the frames from before the other's return. Each
// answers the other's absence with the *silences* in which it may have missed frames, and ends by reporting
// the rest as *covered*, once all that it has heard of that time is in the log.
#pragma once

#include "node/gateway_slot.hpp"

namespace kestrel::node {

class Absence {
 public:
  Absence(const vehicle::Vehicle& vehicle, SegmentId id, std::span<GatewaySlot> slots)
      : vehicle_(vehicle),
        segment_(vehicle.segments[id]),
        slots_(slots),
        went_last_(segment_.gateways.size() == 1) {}

  [[nodiscard]] Nanos joined_at() const { return joined_at_; }

  void on_start(Nanos now) { started_at_ = whole_from_ = went_at_ = now; }
  // It knows what has been passed on until `at`.
  void on_standing_down(Nanos at, bool paired) {
    whole_from_ = went_at_ = at;
    went_last_ = !paired;
  }
  // `junior`: the other gateway was a member before.
  void on_joining(Nanos log_time, bool junior, bool paired) {
    joined_at_ = log_time - 2 * vehicle_.hardware.jitter;
    alone_since_ = kNever;
    is_covered_ = junior;
    if (went_last_ && !paired) own_until_ = joined_at_;
  }
  // A view has brought the two together. Both date their reports from it.
  void on_pairing(Nanos log_time) {
    paired_at_ = log_time;
    own_.reset();
    others_.reset();
    has_asked_ = false;
  }
  void on_report(const SegmentReport& report, bool own, Nanos now);
  // `is_guessing`: it has yet to find out whether a full queue has cost frames.
  [[nodiscard]] Wish wish(const Standing& standing, bool is_guessing) const;
  // While it is a member. Call again at the time that it returns.
  Nanos act(const Standing& standing);

 private:
  struct Silence {
    std::uint16_t lane = 0;
    Stretch stretch{kLongAgo, kLongAgo};
  };

  [[nodiscard]] Nanos oldest_doubt() const {
    Nanos oldest = kNever;
    for (const GatewaySlot& slot : slots_) oldest = std::min(oldest, slot.in_doubt.oldest());
    return oldest;
  }
  [[nodiscard]] Nanos time_of(std::uint32_t age) const { return paired_at_ - SegmentReport::span_of(age); }
  [[nodiscard]] std::uint32_t age_of(Nanos at) const { return SegmentReport::age_of(paired_at_ - at); }
  // In these it says by how much its doubts are older than its absence.
  [[nodiscard]] Nanos step() const { return vehicle_.bound.removal / 4; }
  [[nodiscard]] Nanos others_return() const { return time_of(others_->until_age); }
  [[nodiscard]] std::optional<Silence> next_silence(Nanos now) const;
  [[nodiscard]] bool has_accounted_before(Nanos at) const;
  void on_others_silence(const SegmentReport& report);
  void own_those_before(Nanos at);
  Nanos await_outcomes(Nanos now, Nanos due);

  const vehicle::Vehicle& vehicle_;
  const vehicle::Segment& segment_;
  std::span<GatewaySlot> slots_;
  std::optional<SegmentReport> own_;  // absences that have been delivered, and not yet covered
  std::optional<SegmentReport> others_;
  Silence told_;  // the last of its answer
  Nanos started_at_{};
  Nanos went_at_{};
  Nanos whole_from_{};  // every frame from then until it joined is in doubt
  Nanos joined_at_ = kLongAgo;
  Nanos paired_at_{};
  Nanos answered_at_ = kLongAgo;
  Nanos alone_since_ = kNever;
  Nanos own_until_ = kLongAgo;  // the other gateway answers for no frame before that
  bool went_last_;              // the other was out already
  bool is_covered_ = false;     // unless the other has missed frames, or fails before it has told of them
  bool has_asked_ = false;      // since the pairing
};

inline void Absence::on_report(const SegmentReport& report, bool own, Nanos now) {
  using enum SegmentReport::Kind;
  if (report.kind == absence) {
    (own ? own_ : others_) = report;
    own ? void(has_asked_ = true) : void(told_ = {});
    if (!own_ || !others_) return;
    is_covered_ = true;
    if (own_->from_age <= others_->from_age) own_those_before(std::min(joined_at_, others_return()));
  } else if (own && others_) {
    answered_at_ = now;
    if (report.kind == silence) return void(told_ = next_silence(now).value_or(told_));
    // The other now forgets its own doubts, so a late refusal must make no new ones.
    if (!has_asked_) own_until_ = std::max(own_until_, others_return());
    others_.reset();
  } else if (!own && own_) {
    if (report.kind == silence) return on_others_silence(report);
    if (report.from_age != SegmentReport::kOldest)
      own_those_before(std::min(joined_at_, time_of(report.from_age)));
    for (GatewaySlot& slot : slots_) slot.in_doubt = {};
    whole_from_ = joined_at_;
    own_.reset();
  }
}

inline void Absence::on_others_silence(const SegmentReport& report) {
  GatewaySlot& slot = slots_[report.lane];
  const Stretch silence{time_of(report.from_age), report.until_age == 0 ? kNever : time_of(report.until_age)};
  const Nanos drift =
      (paired_at_ - silence.from) / 1'000'000 * (2 * static_cast<int>(vehicle_.hardware.clock_ppm) + 1);
  const Nanos error = 2 * vehicle_.hardware.jitter + drift + SegmentReport::grain_of(report.from_age);
  ReadingLane& readings = slot.readings;
  const Nanos oldest = slot.in_doubt.oldest();
  Stretch inside = readings.hearing.inside(silence, error);
  // Frames come in a bunch when a segment recovers. If it has the one at the end, it can count up to that.
  if (readings.heard_in({silence.until - error, silence.until + error}) != 0)
    inside.until = silence.until - error;
  // An open silence has lasted until the pairing at least.
  const bool is_unusual =
      std::min(silence.until, paired_at_) - silence.from > readings.hearing.longest_usual() + error;
  const std::uint32_t by_pace = readings.hearing.count_inside(silence, oldest, error, is_unusual);
  const std::uint32_t as_member = readings.heard_in({std::max(joined_at_, inside.from), inside.until});
  const std::uint32_t least =
      readings.heard_in({std::max(oldest, inside.from), std::min(joined_at_, inside.until)});
  const LossCount missed = slot.in_doubt.take(std::max(by_pace - std::min(by_pace, as_member), least));
  slot.of_silences += missed.count();
  readings.lost.add_own(missed);
}

inline void Absence::own_those_before(Nanos at) {
  own_until_ = std::max(own_until_, at);
  for (GatewaySlot& slot : slots_) {
    if (slot.in_doubt.count() == 0) slot.of_silences = 0;
    if (slot.in_doubt.oldest() >= own_until_) continue;
    ReadingLane& readings = slot.readings;
    const Nanos oldest = slot.in_doubt.oldest();
    std::uint32_t later = readings.heard_in({std::max(own_until_, whole_from_), joined_at_});
    later -= std::min(later, slot.of_silences);
    std::int64_t earlier = slot.in_doubt.count() - std::min(later, slot.in_doubt.count());
    // Those of a full queue have no times.
    if (own_until_ < joined_at_ && readings.thinned_at() < oldest) {
      const Nanos lateness = readings.hearing.longest_usual() - readings.hearing.period();
      earlier =
          std::min(earlier, std::max<std::int64_t>((own_until_ - oldest + lateness) / readings.gap() + 1,
                                                   readings.heard_in({oldest, own_until_})));
    }
    readings.lost.add_own(slot.in_doubt.take_before(own_until_, static_cast<std::uint32_t>(earlier)));
  }
}

inline std::optional<Absence::Silence> Absence::next_silence(Nanos now) const {
  const Nanos oldest = others_->lane == SegmentReport::kLastLane
                           ? kLongAgo
                           : time_of(others_->from_age) - others_->lane * step();
  for (std::uint16_t lane = told_.lane; lane < slots_.size(); ++lane) {
    if (segment_.mappings[lane].command) continue;
    const Nanos after = lane == told_.lane ? told_.stretch.from : kLongAgo;
    if (const auto found =
            slots_[lane].readings.hearing.silence_in({oldest, others_return()}, after, started_at_, now))
      return Silence{lane, *found};
  }
  return std::nullopt;
}

inline bool Absence::has_accounted_before(Nanos at) const {
  return std::ranges::none_of(slots_, [&](const GatewaySlot& slot) {
    const ReadingLane& readings = slot.readings;
    return std::min({readings.lost.oldest(), slot.unseen.since, slot.unseen_telling.oldest()}) < at ||
           (readings.due() != kNever && readings.count_before(at) != 0);
  });
}

inline Wish Absence::wish(const Standing& standing, bool is_guessing) const {
  using enum SegmentReport::Kind;
  if (!standing.paired) return {};
  if (const Nanos oldest = oldest_doubt(); !own_ && oldest != kNever) {
    const auto steps = std::clamp<Nanos::rep>((went_at_ - oldest) / step() + 1, 0, SegmentReport::kLastLane);
    return {{.kind = absence,
             .lane = static_cast<std::uint16_t>(steps),
             .from_age = age_of(went_at_),
             .until_age = age_of(joined_at_)},
            kLongAgo};
  }
  if (!others_) return {};
  // A stream that often skips has many of these, which must leave room for a hand-over.
  if (const std::optional<Silence> next = next_silence(standing.now)) {
    return {
        {.kind = silence,
         .lane = next->lane,
         .from_age = age_of(next->stretch.from),
         .until_age = age_of(next->stretch.until)},
        std::max(paired_at_, std::min(standing.rested_at, answered_at_ + 2 * vehicle_.report_gap(segment_)))};
  }
  if (is_guessing || !has_accounted_before(others_return())) return {};
  return {{.kind = covered, .from_age = age_of(started_at_)}, paired_at_};
}

// What it had under way counts as lost in the end, since an outcome can wait for a computer that never
// returns.
inline Nanos Absence::await_outcomes(Nanos now, Nanos due) {
  Nanos next = kNever;
  for (GatewaySlot& slot : slots_) {
    if (now >= due) {
      slot.give_up_unseen(slot.unseen.count);
      slot.take_back_unseen_gap();
    }
    if (slot.unseen.count != 0 || slot.unseen_telling.count() != 0) next = due;
  }
  return next;
}

inline Nanos Absence::act(const Standing& standing) {
  alone_since_ = standing.paired ? kNever : std::min(alone_since_, standing.now);
  const Nanos patience = kIntervalsForTheOther * vehicle_.hardware.report_interval();
  const Nanos next = await_outcomes(standing.now, joined_at_ + patience);
  own_those_before(own_until_);
  if (oldest_doubt() == kNever || (standing.paired && is_covered_)) return next;
  const Nanos due = standing.going ? standing.now : std::min(alone_since_ + patience, standing.last_call);
  if (due > standing.now) return std::min(next, due);
  own_those_before(standing.now);
  return next;
}

}  // namespace kestrel::node
