// Which gateway answers for the frames that came while this one was out of the group. Freestanding.
//
// It has missed a stretch of the log, so it cannot see which of those frames were passed on. If the other
// gateway was a member throughout, that one answers for them. If both were out, only the one that went last
// knows where the log's readings stop. So a gateway that returns to a view with no elder says when it went
// and when it came back, the other replies in kind, and both draw the same conclusion from the two reports.
// It answers by itself only if the other does not come back in time.
#pragma once

#include "node/gateway_slot.hpp"

namespace kestrel::node {

class Absence {
 public:
  // When both were out.
  struct Vacancy {
    Nanos from{};
    Nanos until{};
  };

  Absence(const vehicle::Vehicle& vehicle, SegmentId id)
      : vehicle_(vehicle), went_last_(vehicle.segments[id].gateways.size() == 1) {}

  // It is to count those frames as lost.
  [[nodiscard]] bool answers() const { return state_ == State::answers; }
  // It may yet have to, even if it is out of the group once more.
  [[nodiscard]] bool is_open() const { return state_ == State::waits; }
  [[nodiscard]] Nanos joined_at() const { return joined_at_; }

  void on_start(Nanos now) { started_at_ = now; }
  // It knows what has been passed on until `at`.
  void on_standing_down(Nanos at, bool paired) {
    went_at_ = at;
    went_last_ = !paired;
    if (answers()) state_ = State::excused;
  }
  void on_joining(Nanos log_time, bool junior, bool paired) {
    joined_at_ = log_time - 2 * vehicle_.hardware.jitter;
    state_ = junior ? State::excused : went_last_ && !paired ? State::answers : State::waits;
    // What it did in an earlier life is unknown, so one that has only been cut off is preferred.
    if (went_at_ == kLongAgo && !paired) went_at_ = started_at_;
  }
  // A view has brought the two together. Both date their reports from it.
  void on_pairing(Nanos log_time) {
    paired_at_ = log_time;
    own_.reset();
    others_.reset();
  }

  // Gives the vacancy, once both have spoken.
  std::optional<Vacancy> on_report(const SegmentReport& report, bool own) {
    (own ? own_ : others_) = report;
    if (!own_ || !others_ || answers()) return std::nullopt;
    state_ = own_->went_us <= others_->went_us ? State::answers : State::excused;
    return Vacancy{std::max(went_at_, time_of(others_->went_us)),
                   std::min(joined_at_, time_of(others_->joined_us))};
  }
  [[nodiscard]] Wish wish(const Standing& standing, bool has_frames) const {
    if (!standing.paired || own_ || !(others_ || (is_open() && has_frames))) return {};
    return {
        {.kind = SegmentReport::Kind::absence, .went_us = age_of(went_at_), .joined_us = age_of(joined_at_)},
        kLongAgo};
  }
  // Call again at the time that it returns, if there are such frames.
  Nanos act(Nanos now, const Standing& standing) {
    if (!is_open()) return kNever;
    const Nanos patience = kIntervalsForTheOther * vehicle_.hardware.report_interval();
    const Nanos due =
        standing.going ? now : std::min(standing.paired ? kNever : joined_at_ + patience, standing.last_call);
    if (due <= now) state_ = State::answers;
    return is_open() ? due : kNever;
  }

 private:
  enum class State : std::uint8_t { excused, waits, answers };

  [[nodiscard]] Nanos time_of(std::uint32_t age_us) const {
    return paired_at_ - std::chrono::microseconds(age_us);
  }
  [[nodiscard]] std::uint32_t age_of(Nanos at) const {
    const Nanos age = paired_at_ - std::max(at, paired_at_ - std::chrono::microseconds(SegmentReport::kLow));
    return static_cast<std::uint32_t>(std::max(age, Nanos{0}) / std::chrono::microseconds(1));
  }

  const vehicle::Vehicle& vehicle_;
  std::optional<SegmentReport> own_;  // delivered since the two came together
  std::optional<SegmentReport> others_;
  Nanos started_at_{};
  Nanos went_at_ = kLongAgo;
  Nanos joined_at_ = kLongAgo;
  Nanos paired_at_{};
  State state_ = State::excused;
  bool went_last_;  // the other was out already
};

}  // namespace kestrel::node
