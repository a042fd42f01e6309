// When a gateway has heard the frames of one stream. Freestanding.
//
// A gateway cannot tell a dead link from an idle segment, but it knows where a frame would have fitted. So it
// keeps its last few *runs* of evenly spaced frames. Between two runs may be a *silence*, in which the other
// gateway can have heard more. Times are by the node's own clock.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>

#include "vehicle/vehicle.hpp"

namespace kestrel::node {

struct Stretch {
  Nanos from{};
  Nanos until{};
};

class Hearing {
 public:
  // Before it has heard anything. `wait`: the longest that a frame waits for the segment.
  void set_up(Nanos period, Nanos jitter, Nanos wait) {
    longest_usual_ = period + jitter + wait;
    period_ = period;
    jitter_ = jitter;
    leeway_ = std::clamp(period - jitter, period / 8, period / 2);
  }
  [[nodiscard]] Nanos period() const { return period_; }
  // Between two frames of a device that skips none.
  [[nodiscard]] Nanos longest_usual() const { return longest_usual_; }

  void hear(Nanos at) {
    if (size_ != 0 && goes_on(runs_[size_ - 1], at)) {
      runs_[size_ - 1].last = at;
      ++runs_[size_ - 1].count;
      return;
    }
    if (size_ == runs_.size()) merge();
    runs_[size_++] = {at, at, 1};
  }

  // The first silence that begins after `after` and reaches into that stretch. It has listened since `start`.
  [[nodiscard]] std::optional<Stretch> silence_in(Stretch stretch, Nanos after, Nanos start,
                                                  Nanos now) const {
    for (std::size_t next = 0; next <= size_; ++next) {
      Stretch quiet{next == 0 ? start : runs_[next - 1].last, next == size_ ? now : runs_[next].first};
      // A frame would have needed that much from each end that is a frame.
      const int ends = (next != 0 ? 1 : 0) + (next != size_ ? 1 : 0);
      const Nanos room = ends == 2 ? period_ + leeway_ : ends * (period_ - jitter_);
      if (quiet.until - quiet.from <= room) continue;
      if (next == 0) quiet.from -= period_ / 2;  // its controller may have started a little later
      if (quiet.from > after && quiet.from < stretch.until && quiet.until > stretch.from) return quiet;
    }
    return std::nullopt;
  }
  // Both gateways have heard the frames at the ends of a silence, whose times they know to within `error`.
  [[nodiscard]] Stretch inside(Stretch silence, Nanos error) const {
    const Nanos margin = std::max(error, period_ / 4);
    return {silence.from + margin, silence.until - margin};
  }
  // How many frames it has heard inside a silence of the other gateway's from `oldest` on, by their pace.
  // `is_unusual`: it is longer than longest_usual(), so that a rougher count can invent no loss.
  [[nodiscard]] std::uint32_t count_inside(Stretch silence, Nanos oldest, Nanos error,
                                           bool is_unusual) const {
    const Stretch within = inside(silence, error);
    const auto count_of = [&](const Run& run) -> std::uint32_t {
      if (run.count == 0 || run.last <= within.from || run.first >= within.until ||
          (is_unusual ? run.longest > longest_usual_ : is_pause(run.longest)))
        return 0;
      const Nanos half = run.count == 1 ? Nanos{0} : run.step() / 2;
      const std::uint32_t before = run.count_before(std::max(silence.from + half - error, oldest - half));
      return std::max(run.count_before(silence.until - half + error), before) - before;
    };
    std::uint32_t count = is_unusual ? count_of(presumed_) : 0;
    for (const Run& run : runs()) count += count_of(run);
    return count;
  }
  // How many frames its pace gives in that stretch, in which it has heard nothing. 0 if it has none to go by.
  [[nodiscard]] std::uint32_t due_in(Stretch stretch) const {
    if (size_ == 0) return 0;
    const Run& last = runs_[size_ - 1];
    if (stretch.from - last.last > longest_usual_ || (size_ > 1 && last.count < kSteadyPeriods)) return 0;
    return static_cast<std::uint32_t>(std::max(stretch.until - last.last, Nanos{0}) / period_);
  }
  // Its controller has had those. They count only inside the other's silences, and only for the last stretch.
  void presume(Stretch stretch) {
    if (const std::uint32_t count = due_in(stretch)) {
      const Nanos last = runs_[size_ - 1].last;
      presumed_ = {last + period_, last + count * period_, count};
    }
  }
  // It has heard at least so many in that stretch, as far as their pace shows.
  [[nodiscard]] std::uint32_t least_in(Stretch stretch) const {
    std::uint32_t count = 0;
    for (const Run& run : runs()) {
      const std::uint32_t before = run.count_before(stretch.from);
      const std::uint32_t inside = std::max(run.count_before(stretch.until), before) - before;
      count += inside == run.count ? inside : is_pause(run.longest) || inside == 0 ? 0 : inside - 1;
    }
    return count;
  }
  // How many frames it has missed after that stretch. It cannot say that of a stream that skipped before.
  [[nodiscard]] std::uint32_t missed_after(Stretch stretch) const {
    std::uint32_t missed = 0;
    for (std::size_t next = 1; next < size_; ++next) {
      const Stretch quiet{runs_[next - 1].last, runs_[next].first};
      const auto beats = static_cast<std::uint32_t>((quiet.until - quiet.from + period_ / 3) / period_);
      if (beats < 2) continue;
      if (quiet.until <= stretch.from && quiet.until > stretch.from - kSteadyPeriods * period_) return 0;
      const Nanos after = quiet.until - std::max(quiet.from, stretch.until);
      if (after > Nanos{0}) missed += std::min<std::uint32_t>(beats - 1, (after - period_ / 3) / period_);
    }
    return missed;
  }

 private:
  static constexpr int kMostChangeOfPace = 3;  // times, within a run
  static constexpr int kSteadyPeriods = 8;

  struct Run {
    Nanos first{};
    Nanos last{};
    std::uint32_t count = 0;
    Nanos longest{};  // of the waits between the runs that it stands for, if it has been merged

    [[nodiscard]] Nanos step() const { return (last - first) / (count - 1); }
    [[nodiscard]] std::uint32_t count_before(Nanos at) const {
      if (at <= first || at > last) return at <= first ? 0 : count;
      return std::min<std::uint32_t>((at - first - Nanos{1}) / std::max(step(), Nanos{1}) + 1, count - 1);
    }
  };

  [[nodiscard]] std::span<const Run> runs() const { return std::span(runs_).first(size_); }
  // A little less than a silence, so that this gateway's runs end wherever the other finds one.
  [[nodiscard]] bool is_pause(Nanos wait) const { return wait > period_ + leeway_ * 3 / 4; }
  [[nodiscard]] bool goes_on(const Run& run, Nanos at) const {
    const Nanos wait = at - run.last;
    if (is_pause(wait) || run.count == UINT32_MAX) return false;
    return run.count == 1 ||
           (wait <= kMostChangeOfPace * run.step() && run.step() <= kMostChangeOfPace * wait);
  }
  // The oldest two between which no frame need be missing, or else the oldest two.
  void merge() {
    const auto is_usual = [&](const Run& one, const Run& next) {
      return next.first - one.last <= longest_usual_;
    };
    auto older = std::ranges::adjacent_find(runs_, is_usual);
    if (older == runs_.end()) older = runs_.begin();
    Run& newer = older[1];
    newer = {older->first, newer.last, std::max(older->count + newer.count, newer.count),
             std::max({older->longest, newer.longest, newer.first - older->last})};
    std::copy(older + 1, runs_.end(), older);
    --size_;
  }

  std::array<Run, 16> runs_{};
  std::size_t size_ = 0;
  Run presumed_;
  Nanos period_{};
  Nanos longest_usual_{};
  Nanos jitter_{};
  Nanos leeway_{};  // a frame that comes later than its period and this may have had another before it
};

}  // namespace kestrel::node
